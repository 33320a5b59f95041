# BG4: a file of over 4 TiB was sent before it was refused

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

`keel cp` of a sparse file was still reading after 40 s.

## Cause

The size was checked only when the save was signed.

## Fix

A listing refuses such a file. The client's upload refuses a known size before it sends anything, and a stream once it passes the limit.

## Cost

None.

## Tests

`a_file_over_the_limit_is_refused_before_it_is_read`, in `cli/tests/cluster/sync/passes.rs`. No test sends a stream of 4 TiB.

# RD2: if a cut-off site's secondary crashes, its users can read nothing

**State:** open

## How it showed

A model found it. A site with a secondary and no member was cut off, and the secondary was killed and started again. `keel cat --max-stale 1h` then exited with 5 for as long as the cut lasted, though no file had changed. After a SIGTERM it works. It breaks P177 and P21.

## Cause

`Mirror::poll_following` in `reads/src/mirror.rs` skips a checkpoint while the root is unchanged. So the stored header is that of the last change, and is below the floor of everyone who has read since. Only a clean stop stores the newest.

## Fix

None has been tried. A secondary should store its header when it is cut off, and take the certificate of a reader's floor if it holds that root.

## Tests

`audit/bugs/RD2.sh`, which is expected to fail.

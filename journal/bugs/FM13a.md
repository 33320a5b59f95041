# FM13a: a file that was put back after a `grep` replaced a colleague's version with no copy

**State:** fixed

**Found by:** a model, fixing FM13.

## How it showed

Una copied `f` out, and Bob saved it. `grep -r` read his version, and she copied hers back.

## Cause

A process that had never read the file was judged by the mount's last read.

## Fix

It is judged by the first read since the last overwrite. [The rule](../the-basis-of-an-overwrite.md) says how `sort f > t; mv t f` and `n=$(cat f); echo ... > f` are told from that. An `open` with no read, as by `rsync` or through `O_RDWR`, no longer gains from pages that `grep` has left in the kernel.

A process that itself reads the colleague's version and then writes other bytes leaves no copy. `rsync` does so over SSH. No file system can tell that from an editor's save.

## Cost

Whoever looks at two versions of a file, and then overwrites it from an unrelated process, leaves one copy.

## Tests

`a_file_that_is_copied_out_and_put_back_keeps_a_version_that_only_another_program_has_read` in `mount/src/tests/overwrites.rs`, with a planted bug. `an_overwrite_leaves_a_copy_unless_its_own_author_has_read_the_colleagues_version` in `cli/tests/cluster/mounted.rs`.

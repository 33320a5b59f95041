# FT12: an editor that made a file and then started `grep` replaced a colleague's version

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

An editor wrote `notes`, and a colleague saved it. The editor ran `grep -r` and saved again. There was no copy and no notice, and `keel unmount` exited with 0.

## Cause

Since [FM22](FM22.md), a child's read voided its ancestors' last write, so that `n=$(cat f); echo $((n + 1)) > f` would leave no copy. The editor was then judged by the only read, which was `grep`'s.

## Fix

A child's read counts for no ancestor, and that case of [the rule](../the-basis-of-an-overwrite.md) is deleted.

Believing a child whose output is a pipe to its parent was weighed, but an editor reads `grep`'s output in just that way. Believing only `cat` fails too: in `cat f | wc`, the shell has that pipe for a moment.

## Cost

A shell that has written `f`, and after a colleague's save runs `n=$(cat f); echo ... > f`, leaves a spare copy. That widens [FM23](FM23.md). It leaves none under `flock`, or with `read n < f`.

## Tests

`a_childs_read_does_not_stand_for_the_process_that_wrote_an_older_version` in `mount/src/tests/overwrites.rs`, with a planted bug. It replaces FM22's test, half of which demanded no copy for these very calls. So did `a_process_that_read_an_earlier_version_leaves_a_copy_whoever_has_read_the_later`, which now demands none under a lock, and one without.

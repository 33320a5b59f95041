# KR51: another user's link led out of a mount, if its way changed while it was followed

**State:** fixed

**Found by:** a model, reviewing the mount.

## How it showed

`theirs -> d/own` was judged harmless. Before the kernel looked `d` up, a colleague made that a link to `.`, and `own` was the user's link to her home folder.

## Cause

A link was judged once, when it was read. The user's own links were never judged.

## Fix

The kernel keeps no names, so the mount sees each step of a thread's walk. From another's link to the end of its target, every link on the way is judged with the names that remain (`volume/links.rs`).

## Cost

A lookup in a table for each name. It missed programs outside the mount's namespace of processes, which was [FM26](FM26.md).

## Tests

`anothers_link_does_not_lead_out_if_its_way_changes_while_it_is_followed` in `mount/src/tests/links.rs`, with a planted bug, and the test after it.

## What else was weighed

Giving the kernel the resolved target would change what `readlink` says, and its names could still be swapped. Refusing one's own links for some time after another's was read would break `ls -l`, and a slow server could outlast any time.

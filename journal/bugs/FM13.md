# FM13: `rsync`, or another program's read, let an unread version be replaced

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

`rsync` put an edited file back over a colleague's later version, with no copy. An open editor did the same after a `grep -r`.

## Cause

[WN1](WN1.md)'s fix counted each `open` as a read, and any program's read for all.

## Fix

Another's version counts as read only at a real read. It has a new inode, so the kernel's cache cannot hide the first.

The mount also notes which version each process last opened to read. One that overwrites a later version leaves a copy, whoever else has read that.

A process that has not read the file is still judged by the mount's last read. So a copy that is taken out, and put back after a `grep`, is not covered, and nor is an editor that saves through `O_RDWR` after one. Demanding that the writer itself has read was weighed: `sort f > t; mv t f`, or `n=$(cat f); echo $((n+1)) > f` under a lock, makes the same calls, and would leave a copy at each turn.

## Cost

Each `open` and rename in a mount that can write reads `/proc`, since the kernel names only the thread.

## Tests

`neither_a_mere_open_nor_another_programs_read_lets_an_editor_replace_a_version` in `mount/src/tests/conflicts.rs`, with planted bugs.

# FM22: a file that a shell put back left no copy after a `grep`

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

`cp f /tmp/x`, a colleague's save, `grep -r x .`, and then `cat /tmp/x > f` in dash replaced that save silently. So did four other forms in which the shell opens the file or holds a lock.

## Cause

`grep` was the shell's child, so its read counted for the shell, above the older version that `cp` had read.

## Fix

A child's read only voids the shell's own last write. The shell is then judged like any writer that never read the file: by the oldest version that was read here since the last overwrite.

## Cost

`n=$(cat f); echo $((n + 1)) > f` leaves a spare copy if some program had read an older version since the last overwrite. Those are the same calls. It widens [FM23](FM23.md).

## Tests

`a_childs_read_stands_for_a_shell_only_if_no_older_version_was_read_since_the_last_overwrite` in `mount/src/tests/overwrites.rs`, with a planted bug.

Two cases of `an_overwrite_leaves_a_copy_unless_its_own_author_has_read_the_colleagues_version` had demanded no copy for these very calls. Each now demands one, and none if the older version was not read.

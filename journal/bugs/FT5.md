# FT5: two sites that took turns got conflicts' copies

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

Two sites committed to one Git repository in turn, or each wrote a file under `flock`. Each turn left a copy, and `keel unmount` exited with 4.

## Cause

Git reads back the message that it has written, and since [FM14](FM14.md) that counted against every later writer. Since [WN1a](WN1a.md), a shell's last write counted against its next, even under a lock.

## Fix

By [the new rule](../the-basis-of-an-overwrite.md), a process that has taken a lock across sites does not go on from what it wrote before that.

At first, what a file's own writers read back counted only for them, which mended Git's case. That was undone: a program that writes a file and copies it out makes the same calls, and putting that back replaced a colleague's save silently.

So the calls alone cannot tell Git's case, and the mount knows Git as it knows SQLite. Git's manual says that the next commit overwrites `COMMIT_EDITMSG`, and the next fetch `FETCH_HEAD`. When the program `git` writes either in a `.git` folder, other programs' reads do not count against it. An old version of its own still does, and every other writer of those files is judged as before.

The report's third case keeps its copy: a shell does `read x < f`, a colleague saves, and then come `cat f` and `echo 3 > f`. Those are the very calls of [FM13](FM13.md)'s editor and `grep`, where the copy is all that saves the colleague's bytes.

## Cost

A file that some other program has once read here, and that is then overwritten unread, still leaves a copy of each colleague's save, even under a lock. A file that is copied out once and put back twice makes the same calls.

## Tests

`a_file_that_its_own_writer_copied_out_keeps_a_later_version_when_it_is_put_back` and `a_writer_leaves_no_copy_only_if_it_has_itself_taken_a_lock_since_and_never_read_the_file` in `mount/src/tests/overwrites.rs`, and `git_leaves_no_copy_of_another_sites_last_message_and_any_other_program_does` in `cli/tests/cluster/mounted.rs`, with planted bugs.

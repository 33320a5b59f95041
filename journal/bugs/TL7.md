# TL7: a rename onto a named pipe that failed had already removed the pipe

**State:** fixed. A model found it, and no release had it.

## How it showed

While the quota refused a large file, `mv a pipe` failed with `EDQUOT`. `a` was still there, and the pipe was gone. With a file that fitted, the rename succeeded.

## Cause

`rename_here` removed the pipe before it knew whether Keel had to be asked.

## Fix

The pipe was made to lose its name where any other target does, once the rename has applied. Then pipes were [refused again](PU13.md), since they broke P101, and that code went.

## Tests

`a_pipe_is_replaced_only_by_a_rename_that_succeeds` went with the pipes. `a_pipe_or_a_socket_is_refused_since_keel_could_not_save_it` stands in its place.

# NC4: in Python, a `close` during an exception saves only at the end of the file's block

**State:** open. No rule can keep both promises.

## Two programs that look alike

| | a sound one | a failing one |
|---|---|---|
| 1 | enters the file's `with`, and writes all | enters it, and writes a part through a wrapper |
| 2 | meets an exception | meets an exception |
| 3 | calls `close` in its handler | has `close` called by the wrapper's `except: close(); raise` |
| 4 | expects the file in Keel (P113) | lets the exception leave the block, and expects nothing saved (P254) |

Up to the return of `close`, Keel sees the same calls and the same exception. So it saves for both, for neither, or raises in both.
To save puts a part on top of a good version, and to raise replaces the program's own exception. To wait for the block's end loses nothing, and is what it does.

## A second reader agrees

Two more rules were weighed. **Save at `close`, and put the earlier version back if the exception leaves the block:** readers see the part meanwhile, a kill leaves it for good, and a project without history has nothing to put back.
**Put the save off only until the program's next call of Keel:** a failing program's `finally` makes calls too, and a sound one may tell another process by a pipe. Both only move the guess.

## Test

`test_a_close_in_a_handler_inside_the_files_block_has_saved_when_it_returns`, which is expected to fail.

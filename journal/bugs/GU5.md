# GU5: `keel cp -` could save an empty file, and exit with 0

**State:** fixed. A model found it.

A folder of the destination's name came and went while the pipe was read. The ring refused the save, and `cp` started again, with standard input at its end. It showed in 5 of 40 tries. The code assumed that the second try must fail, since standard input cannot be copied into a folder.

A copy from a stream now never starts again: it names what is in the way, and exits with 4. A fresh read before each copy of standard input would also have cured it, at the cost of a round trip.

Test: `a_copy_does_not_start_again_once_it_has_read_a_stream`. It leaves the folder in place, so that it needs no race, and tells a second try by its exit code.

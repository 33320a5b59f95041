# K51: in a private project, more than f liars could show one file under another's name

**State:** fixed

## How it showed

In a test, servers copied a secret file's version to another path, and a member read its bytes there.

## Cause

An envelope was tied to its content, and not to its path, so that a ring could move a file by itself.

## Fix

A version has a second label: a hash of its envelope and its path, keyed with the envelope's key. Every read checks it. A move carries the new one, which its author makes only after checking the old, and a ring refuses a move of such a version without it. Putting the path into the envelope would have made each move carry up to 4 KiB for a file.

## Cost

44 bytes a version, and 33 for each file of a move. Moving a private file now always reads it first, and a file that does not open cannot be moved, only deleted. The envelope's random bytes went from 32 to 16, to leave the limit on metadata as it was. Private files of earlier builds do not open. Servers can still show a version at a path where it once was.

## Tests

`servers_cannot_show_one_file_under_the_name_of_another` in `client/tests/core`. `cli/tests/cluster/private_projects.rs` reads a file that was moved. The planted bug is `private-version-opens-at-any-path`.

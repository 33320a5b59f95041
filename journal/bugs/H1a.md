# H1a: a recovery never ends if the only survivor does not know the spares

**State:** open

## How it showed

Spares were added, and three of the catalog's four members were then lost. The fourth restarted with the `founding.keel` that it had been installed with. `keel admin recover` seated the spares, and then waited for them without end.
Their logs said that the survivor `refused the connection: the server's directory does not list` them. With a current file in place first, the recovery completed.

## Cause

A server takes links only from servers in its directory. That starts as `founding.keel`, and follows the catalog only once the server's copy is current (`follow_layout` in `reads/src/read_server.rs`). A member's copy is current once it
has heard from enough members (rule R1), and in the new epoch those are the servers that it refuses. A recovery order names their keys, but changes no directory.

A server comes to have such a file in these ways:

- The file was put back from a backup, or a tool that installs servers copied the first one over it.
- The server could not write the file, which is only an error in its log ([K4](K4.md)), or it died just before.
- The server was down or cut off while the spares were added. Then its copy of the catalog lacks them too. `add` introduces servers ([H1](H1.md)) only if the catalog does not list them.

## Workaround

Stop the survivor, copy `founding.keel` from a spare's folder into its own, start it, and run `recover` again.

## Tests

In `cli/tests/cluster/operations.rs`, both expected to fail: `a_survivor_with_an_old_file_learns_of_the_spares_from_its_copy_of_the_catalog` and `a_survivor_that_was_down_while_the_spares_were_added_is_recovered_onto_them`.

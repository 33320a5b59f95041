# H1a: a recovery does not finish if the only survivor does not know the spares

**State:** narrowed

## How it showed

Spares were added, and three of the catalog's four members were then lost. The fourth restarted with the `founding.keel` that it had been installed with. `keel admin recover` seated the spares, and then went on waiting for them.
Their logs said that the survivor `refused the connection: the server's directory does not list` them. With a current file in place first, the recovery completed.

## Cause

A server takes links only from servers in its directory. That starts as `founding.keel`, and followed the catalog only once the server's copy was current (`follow_layout` in `reads/src/read_server.rs`). A member's copy is current once it
has heard from enough members (rule R1), and in the new epoch those are the servers that it refuses. A recovery order names their keys, but changes no directory.

A server comes to have such a file in these ways:

- The file was put back from a backup, or a tool that installs servers copied the first one over it.
- The server could not write the file, which is only an error in its log ([K4](K4.md)), or it died just before.
- The server was down or cut off while the spares were added. Then its copy of the catalog lacks them too. `add` introduces servers ([H1](H1.md)) only if the catalog does not list them.

## Fix

A member whose copy of the catalog is not current yet takes the layout from it all the same, if it is newer than the file and lists a server that the file lacks (`find_servers` in `reads/src/layout.rs`). The state is certified, and
the result is the file that the server would have written from it. The copy still answers no read. This mends the first two ways, if the copy on disk has the spares.

## What is left

The third way, and an old file beside a copy that is as old or is lost. Nothing on the survivor's disk then lists the spares. `recover` would have to hand it the catalog's proof of the layout, which takes a new message. That was not tried.

Stop the survivor, copy `founding.keel` from a spare's folder into its own, start it, and run `recover` again.

## Cost

While it catches up, a member of the catalog lists the layout once for each new state, as it does afterwards. No format changes.

## Tests

In `cli/tests/cluster/operations.rs`: `a_survivor_with_an_old_file_learns_of_the_spares_from_its_copy_of_the_catalog`, with the planted bug `survivor-ignores-its-copy-of-the-catalog`.
`a_survivor_that_was_down_while_the_spares_were_added_is_recovered_onto_them` is expected to fail. It gives the recovery 30 s.

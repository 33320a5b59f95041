# KH1a: a recovery does not finish if the only survivor does not know the spares

**State:** fixed

`recover` introduces the servers that a survivor does not know. See [chains that do not grow](../chains-that-do-not-grow.md). The rest of this entry is from before that.

## How it showed

Spares were added, and three of the catalog's four members were then lost. The fourth restarted with the `founding.keel` that it had been installed with. `keel admin recover` seated the spares, and then went on waiting for them.
Their logs said that the survivor `refused the connection: the server's directory does not list` them. With a current file in place first, the recovery completed.

## Cause

A server takes links only from servers in its directory. That starts as `founding.keel`, and followed the catalog only once the server's copy was current (`follow_layout` in `reads/src/read_server.rs`). A member's copy is current once it
has heard from enough members (rule R1), and in the new epoch those are the servers that it refuses. A recovery order names their keys, but changes no directory.

A server comes to have such a file in these ways:

- The file was put back from a backup, or a tool that installs servers copied the first one over it.
- The server could not write the file, which is only an error in its log ([K4](K4.md)), or it died just before.
- The server was down or cut off while the spares were added. Then its copy of the catalog lacks them too. `add` introduces servers ([KH1](KH1.md)) only if the catalog does not list them.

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

## Attack on the fix

A model that did not write the fix tried to break it, and found no bug that it causes.

**Run**, once each, with a process for each server and no load. The last three were throwaway tests.

- The fix's own test passes.
- A lone member has its first file, and a copy in which one of three spares was removed. It lists the other two, and not the removed one. In 6 s it answers no read, is not healthy, and does not write the file again.
  Killed and started with the others, it opens the file that it wrote, and a saved file reads back.
- A copy from before a removal, beside a file from after it, leaves that file unchanged.
- That old copy beside the first file **does list the removed server**, which the first file did not. The member learns of the removal once the others are back. A whole folder of that age would list it too.

**Only read.**

- `Directory::adopt` takes nothing older than the file, so neither servers nor administrators go back. The state is final and certified, and `current` and R1 are untouched.
- `find_servers` changes none of the fields by which `Layout::read` and the search for revocations tell what is new.
- The layout is listed once for each change of root. A missing node ends the search without a panic, and the same root is not searched again, even once it is mended.
- Records that a recovery later drops stay in the directory, as they do on any server that was current when they were saved. A member can now also get them from a state that it never served.
- `Mirror::unserved` also holds for a server that is no member, in its first poll, before it has a parent. It then takes the layout from its own checkpoint, under the same checks.

**Not tried:** a damaged disk, a forked catalog, a change of administrators, or load.

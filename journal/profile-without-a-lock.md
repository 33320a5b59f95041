# A profile has no lock

**Decided:** a writer adds a file that merges those it has read, and then removes those. This holds. The code is `client/src/profile/shelf.rs`.

## The problem

Every answer rewrote the whole `memory` file under `flock`. Some cluster file systems have no `flock`, and there even `keel ls` failed. A paused holder needed leases, doubling timeouts and fencing, in 245 lines.

## Options

| option | why not |
|---|---|
| Keep the fencing, and queue by `mkdir` | It keeps every timer. |
| Numbered generations, claimed by `link` | Some file systems have no hard links, and a paused writer can claim a number that has been cleared away. |
| Last writer wins for all but the floors | A paused writer could take back a keyring, or bring back retired administrators. |
| **The merge of all files** | Chosen. It needs only `rename`. |

Floors, the catalog's records, and trust each have their own files. An answer so rewrites only the floors, with the same two syncs as before. That was not timed.

## Details that were wrong at first

- A reader may see a file before its name is synced. A writer removes files only after its sync, so a file that is alone is durable, unless it is the very first. So the first writer puts an empty file before its own.
- `founding.keel` has a fixed name, so two writers can leave the older. A copy is kept among the merged files, and is verified only if it differs.
- The readers of formats 3 and 4 were both deleted. But the archive of 0.1.0 has profiles of format 4, which 0.1 left so until they were next used. That reader is back.

A listing that races with a writer must show the old file or the new. On a local file system a small folder is listed in one call. NFS was not tried.

## A profile that cannot be written

A read that cannot record its floor could later go backward. Falling back to another folder would hide that from whoever mounts the profile elsewhere. So the command fails, and says why and what to do.

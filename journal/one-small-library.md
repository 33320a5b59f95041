# One small library

**Decided:** programs use a new crate, `keel`, of about 25 calls, built on `client`. It holds. The code is in `keel/src/`, `client/src/handle/start.rs` and `client/src/handle/content/indexes.rs`.

## The problem

The client had 130 public methods, and its front example was unsafe in three ways. It looked a name up without the check that the name had not changed hands, so it saved
into a stranger's project. Floors outlived the program only if the caller remembered to store them. And a conflict or a missing file was `Ok`.
There was no open file: each range walked the tree from its root, so reading the same 4 KiB of a 200 MB file again took three requests in turn. A mount and a Python package need all of that mended once.

## Options

| question | options | chosen |
|---|---|---|
| Where the small interface lives | Shrink `client`; or a crate on top of it | On top. The administrators' jobs, the lab and the simulator need the raw operations, and a user must not see them. |
| The unsafe lookup | Delete `Client::project`; or check at the moment of the save | Check at the save. Deleting one method leaves `look_up_project` and a typed id, and 50 tests would have changed for no gain. Staging now refuses the present holder of a name that means another project to this user, however the id was found. |
| What the cache holds | Whole chunks by hash; or blocks of a file by offset | Blocks of 128 KiB, named by the content's root. Chunks are cut by content and reach 1 MiB, so a read of 4 KiB would fetch 250 times that. Blocks give up sharing between two versions of a file, which a reader that stays at one version seldom needs. |
| Reading ahead | A window of its own that doubles; or the existing download behind a pipe | The download. Its window already starts small, follows the path, and keeps a slow link from timing out. A second controller would have had to learn the same. The price is two more copies of each byte, and up to one window of memory outside the cache. |
| One fresh round for a job (Q6) | A new `Recency` in the core; or a clone of the user that remembers ranges | The clone. The client's own transactions use `Fresh` to learn whether something has changed *since*, and must never be relaxed. A separate handle cannot be confused with theirs, and the core needs no change, since the floor already carries the proof. |

Q6 remembers key ranges and not rings. A split gives the upper keys a new ring, and the old header still covers them, since floors carry on into both halves.

## What needed care

- **A cancelled `write`.** If the future is dropped halfway, an unknown part of the buffer is in the upload, and a later `commit` would save a file with a hole in it. So `write` takes the upload out of the writer,
  and puts it back only at its end. Reading ahead does the same with its pipe, and a listing with its place.
- **A slice keeps its whole buffer alive.** Caching slices of one large fetch would have let the cache count 128 KiB and hold 32 MiB. Blocks are copied.
- **An empty listing under Q6** is a plain read, so it needs the proof that the project still exists, as other plain listings do.

## Not done

Nothing here was timed. The client still verifies under one lock, so one `Keel` verifies on one core. `rename` moves no folder.

# A sync with little to do

**Decided:** a sync of 1,000 names or more that ends with no error leaves a *bookmark*: the feed's cursor, and the names where Keel and the record differ. The next one lists and judges only what has changed.
**Status:** holds between a disk and Keel. A first sync, one with many changes, and a watch still hold whole listings. **Code:** `sync/src/pair/{shortcut,survey}.rs`, `record/bookmark.rs`.

## The problem

An unchanged sync of a million files took 41 s and 3.6 GB. It held both listings, the record and a plan for each name.

## The options

| option | verdict |
|---|---|
| Merge three sorted streams, and drop what agrees | It bounds memory, but Keel's listing alone takes 6 s for a million. Not built. |
| One digest of the whole folder | One changed file costs the whole sync. Not built. |
| The record in a database | A new format and a migration, for lookups that one pass over the file serves. Not built. |
| **Two 64-bit hashes for each name, the feed, and a watch's round** | Built. The record keeps its format. |

The record is read as a stream into a sorted table. Eight threads walk the disk, and look each entry up. What differs, what the disk lacks and what the feed names is the scope. Only that is looked up in Keel, read from the record and judged.
The hashes have a new key in each run. Two of five million names collide once in a million runs, which can hide one delete from that run.

**It lists everything** if there is no bookmark, the record was written since, the direction has changed, a ring has been recovered, or over a twentieth of the names or 20,000 have changed. So a lasting conflict makes each sync a whole one.

A download asks the feed again after its lookups, since they may show a marker that is later than the first answer.

## Figures

None yet.

## Next steps

1. A first sync needs its changes sorted by time on disk, and then plans of 10,000. `Parts` gives the streams, and `pass.rs` the cuts. The report must stop keeping a line for each file.
2. A watch can keep `Digests` and look up each round's names by `View::Looked`, in place of `Followed`'s map. Its record then needs lookups on disk.
3. Put a failed name among the bookmark's others, so that an error costs only that name.
4. The mount and fsspec's calls were not touched. Nor does `sync` use only the library yet: see [one door](one-door.md#what-is-left).

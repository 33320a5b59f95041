# A sync with little to do

**Decided:** a sync of 1,000 names or more that ends with no error leaves a *bookmark*: the feed's cursor, and the names where Keel and the record differ. The next one lists and judges only what has changed.
**Status:** holds between a disk and Keel. A first sync, and one with many changes, now [go in steps](a-sync-in-steps.md). A watch still holds whole listings. **Code:** `sync/src/pair/{shortcut,survey}.rs`, `record/bookmark.rs`.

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

A million forged files, downloaded to XFS in memory, with a development build on eight cores of a busy machine. `sync` took 2.6 and 2.8 s, and 74 MB at most. `find`, in turns with it, took 7.6, 4.7 and 3.6 s.
Without its bookmark the same sync took 21 s and 142 MB.

## A small sync's round trips

The bookmark's cursor took a fresh read of its own, so a `sync` of ten files went from 3.9 round trips to 4.8, by the study's `acts.sh`. It made three fresh reads in a row: for a file in the folder's way, for the cursor, and for the listing.
The cursor's read raises the floor of each ring, so the listing is now a plain one. The look for a file in the way runs beside it. A trace of the reads shows that each saves one round trip. It now takes 3.0.

## Next steps

1. A first sync [is done](a-sync-in-steps.md).
2. A watch can keep `Digests` and look up each round's names by `View::Looked`, in place of `Followed`'s map. Its record then needs lookups on disk.
3. Put a failed name among the bookmark's others, so that an error costs only that name.
4. The mount and fsspec's calls were not touched. Nor does `sync` use only the library yet: see [one door](one-door.md#what-is-left).

# What a quota counts

**Decided:** names and metadata count (rule W19), and an old version does not count the start that it shares with the next (rule W20). It holds.
The code is `proof/src/files/records.rs`, `proof/src/content/common_start.rs`, `execution/src/overlaps.rs` and `client/src/handle/content/growth.rs`.

## Names and metadata

A megabyte of names fitted in a quota of 100 bytes ([K30](bugs/K30.md)).

| option | verdict |
|---|---|
| Add each version's record to its size | A file of exactly the quota no longer fits. Not built. |
| Count the greater of the two | The same for small files, and a delete would need room. Not built. |
| A second limit, on the number of records | It needs credit of its own between rings. Not built. |
| One more sum in the ledger, of which the first 64 KiB are free | Chosen. Credit, holds and recounts go by differences of `Ledger::bytes`, and did not change. |

A name is charged once, when it is first saved, and that pays for its delete. It is never refunded, since it is never dropped. Otherwise making and deleting files would fill the disks. So a million deleted names of 30 bytes use 158 MB of a quota for good.
Versions of ruleset 0 count only their content, so an upgrade changes no project's use. Counting them by a background pass would have put rings in debt that rule W14 says cannot be.

The free part is not linear, which costs two small errors. After a split, the second ring's free part became credit only at a recount, until [CO26](bugs/CO26.md). And if a project's names fall below 64 KiB in the seconds in which the halves shed, they gain up to that much.
Carrying a debt through the split would close the second, for one more field in every ledger.

## A growing file

A file of 1 GB that is saved every 10 s counted 360 GB an hour. Execution cannot read chunks, so somebody must tell it what two versions share.

| option | verdict |
|---|---|
| The client's word | No quota would hold. |
| Members sign the shared bytes in their receipts | They may know different latest versions, and each would walk a second tree. Not built. |
| A second request, after the save | The save itself would need room for two copies. Not built. |
| The save carries both trees' indexes on the way to their first difference | Chosen. At most 15 kB for each level, checked against two roots that the ring has anyway. |

The discount belongs to the old version, since old versions go first. The latest counts in full. Erasure, rollback and snapshots can drop a successor first, so each discount names its successor, and passes on when that goes.

Any shared chunks could be counted once, and not only a shared start. But then a predecessor can only take over all that the dropped version counted. A pinned version would inherit each later version's last chunk, until it counted in full.
Starts compose exactly, as the shorter of two. The price is that a file whose header is rewritten as it grows, such as HDF5, gets no discount.

The notes are in a section of their own, and not in the version. So a version never changes, and verifiers of certificates need nothing new. A project without such notes pays one comparison for each save.

With real servers, six versions of a file that grew from 21 to 25 MB count under 31 MB, in a plain and in a private project. They counted 140 MB.
Each save costs its last chunk again, which is up to 1 MiB. A file that is saved every 10 s so costs some 5 GB a day, until `--keep-versions` or `--keep-for` drops those.

The client reads the latest version and its indexes while it waits for receipts. Under a quota it waits for them. Without one it does not, so no save is slower, and the figure is now and then too high.

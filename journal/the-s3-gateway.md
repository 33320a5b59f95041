# The S3 gateway

**Decided:** the gateway keeps no state and no rules. Each S3 write is one *call* to the ring, which checks the right, applies it
once and remembers its effect (`crates/proof/src/files/call.rs`, `crates/execution/src/{calls,rollback,uploads}.rs`). The first gateway kept
these rules by convention. The sections marked *superseded* describe it, and [a later one](#the-ring-keeps-the-rules) says why it went.
**Status:** holds, but for the sections marked superseded.

What it does is in [docs/use/s3.md](../docs/use/s3.md). The options below were weighed by reasoning, except where they have figures.

## s3s 0.14 behind a filter

Later releases need a newer Rust than ours. 0.14 obeys `x-amz-` headers that are not signed, so a presigned PUT can
be turned into a copy of any object. `--ignore-rust-version` would have had to be typed by everyone who builds
Keel. So `front/signed.rs` refuses such headers first, and with them Signature Version 2 and forms, which leaves less
of s3s to trust. Reading its source showed two more things to guard: it takes a chunked body that stops between two
chunks for a whole one, and it holds a chunk in memory however large it is. Each has a test. Whatever else the later
releases fixed, we lack.

## No state in the gateway (partly superseded)

Parts could have been remembered in the gateway, with their chunks held by the members' leases. That saves an update
for each part. But a part that was answered with 200 would be lost with the process, or with the lease. So uploads, parts
and the state of versioning are hidden files of the project. The price falls on pyarrow, which uploads even a tiny file in
parts: five updates, one after another, where a PUT has one.

Completing an upload makes new indexes over the parts' chunks. Grafting the parts' trees as they are would need no
reads, but each copy of a copy would be deeper, and depth is bounded.

## Versioning is a view (superseded)

S3 can delete its newest version, and the one before becomes current. Keel's latest version only moves forward, and
every promise about reads rests on that. Teaching the ring S3's rules would have put three states and null versions
into every member's execution. Instead the ring gained two small things, a delete that carries metadata and a listing that
shows deleted files, and the gateway works S3's versions out from the history (`bucket/stack.rs`). Deleting a version
adds one that hides it and restates the top. A model of S3's rules checks this.

Erasing a version that is not on top directly, with no restatement, looks simpler. It races with a delete of the top, which
may have just chosen that version to bring back.

The delete with metadata nearly opened a hole. The catalog's records *are* metadata, and its rule let an enrolled user delete
any path that held no record. They could have enrolled anyone. It was seen before it landed: the test is now `a_call_cannot_smuggle_a_record_in`.

## What a PUT must know about versioning (superseded)

Its reply has a version id only if the bucket is versioned. The first gateway (`191c5c7`) made a fresh read of the state
beside each save, on the guess that a read is quicker than a save and so free. It was not.

| median PUT of 4 KiB on `keel demo`, two runs each, load average 40 to 60 | library | gateway | added |
|---|---|---|---|
| a fresh read beside each save | 5.38, 6.72 ms | 7.39, 10.06 ms | 2.0, 3.3 ms |
| a change takes effect 1.5 s after it is saved (`8967a73`) | 4.87, 4.97 ms | 5.26, 5.35 ms | 0.4, 0.4 ms |

The likely reason is that the fresh read meets the save's own prepared header, and then waits for it to reach the secondary.
With notice, what was read at one header is right for the next 1.5 s of the ring's time. That also closed a race in which
the reply and a later listing could disagree about a version's id.

## Retries (superseded)

A table of answered calls in the gateway would forget at a restart, and be unknown to the next gateway. So a hash of the
SDK's id for the call is saved in the version, and a retry looks for it in the history. Only a write that has no outcome yet
is kept in memory, so that its retry can settle that one first.

## What only the real tools showed

- **The aws command hung for 60 s, and then failed with `'ETag'`.** It sends `Expect: 100-continue` even for an empty file. hyper
  answers that with the final response alone, and the command's connection then keeps the old status line for its next
  response. It hit one run of two, since the connection must be reused. The gateway now closes such a connection.
- **s3fs raised `OSError` where programs expect `FileExistsError`.** It looks for a `<Condition>` element in the 412, which s3s
  cannot write. `front/quirks.rs` adds it.

## The ring keeps the rules

Trying the gateway as an attacker would showed seven faults with one cause. The ring knew nothing of S3's rules, so any other
writer, a retry or a crash could break them.

| the convention | how it broke |
|---|---|
| A label on a version hid another version. | `keel cp` copied the label to another file, and a later delete erased a version that nobody had deleted. |
| Deleting a version saved one more. | With `--keep-versions 2`, deleting the newest of three evicted the oldest. |
| Versioning was a hidden file. | Any writer could remove it. Deleting `null` then erased every version. |
| A retry looked for its token in the history. | A delete that found nothing left no token. Attempts that raced through two gateways both applied: 27 times in 611. |
| The gateway remembered a write that was in doubt. | Once that request had expired, the gateway answered 503 to its retries for ever. |
| Completing an upload was a save and many deletes. | A second attempt saw some parts gone, and said `InvalidPart`. A completion and an abort both succeeded. |
| Parts were hidden files, at the end of the project. | After a split they were in another ring than the object, so completing downloaded all of it. |

Our wrong guess was that S3's rules would weigh on every member's execution, and a view in the gateway would be smaller. The rules
come to 8 bytes in a version of an unversioned project. The gateway's source went from 3,641 lines to 3,267, and hidden files are gone
from Keel. The whole grew, though: the ring's side is new code. No timings were taken, and the options below were weighed by reasoning.

### A call's token

| option | why not |
|---|---|
| Have every attempt sign the same request, so that the ring's outcomes do the work | The expiry and a resolved ETag differ between attempts, and outcomes are kept for minutes. |
| Keep tokens in the file's history | Retention drops them, and a call that makes no version leaves none. |
| A table by token, and a queue by expiry to prune it | Two inserts for each call. |
| **A table by half hour and token** (chosen) | A lookup tries three keys, and a half hour is forgotten in one removal. An effect is kept for 60 to 90 minutes. |

The table is the ring's and not the project's, like the outcomes, so both halves of a split have it and nothing needs dividing.
It counts against no quota: its size is bounded by the rate of calls.

Some attempts fail in the gateway, as when an ETag does not match, and the cause may be the first attempt's success. A read of the
table would settle that. But a first attempt that was delayed could then apply after its retry had been told 412. So a retry that
fails sends `Cancel`, which gets the first effect or else spends the token. A completion at first had one token, made from its
parts. S3 lets a client try those again, so that token could not be spent, and a delayed completion could apply after a 412. Now it has the
SDK's token like any call, and the one from its parts is an *alias*, which only a success spends.

### Removing the latest version

| option | why not |
|---|---|
| Make the old version the latest again, under its old number | A reader who saw version 3 would then get version 2. Reads would go backward, and a stale condition on 2 would hold again. |
| Move the old version out of the history, under a new number | The collector walks the latest versions first and the history second. It could miss the one that moved, and free its chunks. |
| Save a copy as an ordinary version | It takes quota, and pushes another version past the limit by count. |
| **A restoration** (chosen) | It takes the next number and stands for the old version, which stays where it is. The next save drops it. |

So a rollback does use a number, and it is the limit by count that changed: each version notes how many numbers went to
rollbacks, and the limit leaves those out. The gateway names the version that is to be current, and the ring checks that the latest is
unchanged and that the named one is still kept. Versions between the two can only vanish, so that check is enough. For the ring
to find the version itself, it would have to walk past any number of replaced `null` versions.

A version's age runs from the next version that is kept. If that is a replaced `null` version, a version that was restored and then
replaced again expired as if it had never been restored, which could be at once. So the save that replaces a restoration notes its time in
the old version. Having the sweep skip `null` versions needs no new field, but in a suspended bucket it can put expiry off for ever.

### Uploads

An upload and its parts are filed under the path of the file that they will become, so no split can part them from it. Ending an
upload of 10,000 parts must not hold up a batch, so the map learnt to remove a range for the price of its two ends.

The test of that found an older bug. A secondary replays several blocks without hashing in between. When a removal left the root with
one child, the tree went on shrinking through every node that was still open, including those that an earlier block had opened. A member,
which hashes each block, stopped sooner, and the two found different roots. Now only nodes of the present block count
(`a_run_of_batches_ends_in_the_same_root_whether_or_not_each_is_hashed`).

## A second reading, and a model

A model that had written none of the above read it as an attacker, and then wrote the model test (`crates/s3/tests/model/`).
The reading found these.

| what was wrong | now |
|---|---|
| Any writer could add to, complete or abort another's upload. An ETag is only a label, so a writer could put other bytes under it, and the author would save them in their own name. | Only the author may, and an owner may abort. |
| Uploads and empty parts never expire, and counted for nothing against a quota. | A quota limits their number. Charging bytes for each would have made `keel project show` disagree with the sizes of the files. |
| A call weighed the same as a save, though a token and an upload are more changes to the map. | They add to its weight, by reasoning from the weight of a move. Nothing was timed. |
| Deleting the version `null` of an unversioned bucket was a read of the state and then a delete. If versioning began in between, it made a marker. | The ring refuses that delete, and the gateway removes the version. |
| The token of a part's copy came from the bytes that it read. If the source changed between two attempts, both applied. | It comes from the request. |
| The retry of a part got `NoSuchUpload` if the upload had ended since the first attempt. | It asks the ring first. |
| `DeleteBucket` checked the project that the gateway remembered under the name, and removed the one that the catalog had. | It checks the one that it removes. |
| If a removal stopped after its commit and the name was used again, a gateway that remembered the old project said that the new one's objects were absent. | Creating a project first finishes the removal. |
| Creating one bucket at two sites told one of them `BucketAlreadyExists`, which means another user's. | `OperationAborted`, and a creation that was cut short keeps its home. |

On the gateway as it was before these fixes, one run of the model failed. Its first five reports were the part's copy, the delete of `null`
(three times), and a bucket that was deleted while it had a delete marker, because its versions were checked before the freeze.
After the fixes, nine runs of 45 s passed: 34,140 calls, of which 6,124 were retried and 669 had no known outcome.

The checker splits the record by key, and searches for an order with Lowe's just-in-time algorithm. A write whose answer was lost
stays open for ever, so each would double the search. Two things prevent that: an explanation that has only used more such writes than
another is dropped, and such a write may take only a version id that some answer showed. That was not enough: a run of 120 s had not been checked 160 s later.
The search kept both orders of racing writes until the last listing, and tried unknown steps on uploads beside every write. It now takes that
listing's order as given, and tries an unknown step only beside calls on which it bears. A bucket's versioning is a step on each of
its keys, since the rings of a split project get a change one after another.

Where S3 promises no atomicity, the model asks for none: a copy reads and then writes, a completion looks at the parts and then writes, and
each entry of a listing is a read of its own. So a part that is replaced during a completion may be answered with 200 and not be in the object.

### What is still unbounded

A quota counts content. An empty file or a delete marker takes up to about 5 KiB of the ring's state with its path and metadata, and counts for nothing.
Tokens are limited only by time: 90 minutes of a writer's share of the ring. Refusing them at the quota would also refuse the deletes that make room.

# The S3 gateway

What it does is in [docs/s3.md](../docs/s3.md). The options below were weighed by reasoning, except where they have figures.

## s3s 0.14 behind a filter

Later releases need a newer Rust than ours. 0.14 obeys `x-amz-` headers that are not signed, so a presigned PUT can
be turned into a copy of any object. `--ignore-rust-version` would have had to be typed by everyone who builds
Keel. So `front/signed.rs` refuses such headers first, and with them Signature Version 2 and forms, which leaves less
of s3s to trust. Reading its source showed two more things to guard: it takes a chunked body that stops between two
chunks for a whole one, and it holds a chunk in memory however large it is. Each has a test. Whatever else the later
releases fixed, we lack.

## No state in the gateway

Parts could have been remembered in the gateway, with their chunks held by the members' leases. That saves an update
for each part. But a part that was answered with 200 would be lost with the process, or with the lease. So uploads, parts
and the state of versioning are hidden files of the project. The price falls on pyarrow, which uploads even a tiny file in
parts: five updates, one after another, where a PUT has one.

Completing an upload makes new indexes over the parts' chunks. Grafting the parts' trees as they are would need no
reads, but each copy of a copy would be deeper, and depth is bounded.

## Versioning is a view

S3 can delete its newest version, and the one before becomes current. Keel's latest version only moves forward, and
every promise about reads rests on that. Teaching the ring S3's rules would have put three states and null versions
into every member's execution. Instead the ring gained two small things, a delete that carries metadata and a listing that
shows deleted files, and the gateway works S3's versions out from the history (`bucket/stack.rs`). Deleting a version
adds one that hides it and restates the top. A model of S3's rules checks this.

Erasing a version that is not on top directly, with no restatement, looks simpler. It races with a delete of the top, which
may have just chosen that version to bring back.

The delete with metadata nearly opened a hole. The catalog's records *are* metadata, and its rule let an enrolled user delete
any path that held no record. They could have enrolled anyone. It was seen before it landed: `a_mark_cannot_smuggle_a_record_in`.

## What a PUT must know about versioning

Its reply has a version id only if the bucket is versioned. The first gateway (`191c5c7`) made a fresh read of the state
beside each save, on the guess that a read is quicker than a save and so free. It was not.

| median PUT of 4 KiB on `keel demo`, two runs each, load average 40 to 60 | library | gateway | added |
|---|---|---|---|
| a fresh read beside each save | 5.38, 6.72 ms | 7.39, 10.06 ms | 2.0, 3.3 ms |
| a change takes effect 1.5 s after it is saved (`8967a73`) | 4.87, 4.97 ms | 5.26, 5.35 ms | 0.4, 0.4 ms |

The likely reason is that the fresh read meets the save's own prepared head, and then waits for it to reach the secondary.
With notice, what was read at one head is right for the next 1.5 s of the ring's time. That also closed a race in which
the reply and a later listing could disagree about a version's id.

## Retries

A table of answered calls in the gateway would forget at a restart, and be unknown to the next gateway. So a hash of the
SDK's id for the call is saved in the version, and a retry looks for it in the history. Only a write that has no outcome yet
is kept in memory, so that its retry can settle that one first.

## What only the real tools showed

- **The aws command hung for 60 s, and then failed with `'ETag'`.** It sends `Expect: 100-continue` even for an empty file. hyper
  answers that with the final response alone, and the command's connection then keeps the old status line for its next
  response. It hit one run of two, since the connection must be reused. The gateway now closes such a connection.
- **s3fs raised `OSError` where programs expect `FileExistsError`.** It looks for a `<Condition>` element in the 412, which s3s
  cannot write. `front/quirks.rs` adds it.

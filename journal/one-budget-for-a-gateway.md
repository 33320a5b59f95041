# One budget for a gateway

**Decided:** the library, the command and both gateways stand on one layer, `keel::raw`. Uploads wait for a gateway's memory, and downloads never do.
**Status:** holds. **Code:** `keel/src/{raw,read_ahead}.rs`, `http/src/budget.rs`, `s3/src/bucket/reading.rs`.

## What was written more than once

| | copies | now |
|---|---|---|
| connecting, with patience and freshness | 3 | `Handle::new` |
| loading and storing floors around a call | 3 | `Handle::remembering` |
| a download behind a pipe | 3 | `ReadAhead` |
| staging a stream with its MD5 | 3 | `Handle::stage` |
| whether a folder exists | 4 | `first_in` |
| dividing a move into steps | 2 | `Handle::steps` |
| finding a site that joined later | 2 | `directory_with_site` |

The copies had drifted. `keel mv` took an empty page of deleted files for "no folder". The library returned "not found" even if it could not record that answer, where the gateways failed.

The plan was to put the callers on `Project` itself. They print certificates and ages, and S3 needs calls, stacks of versions and parts. That would have doubled the library's twenty methods for no user's gain.
So they still call the client for those, through the handle's user.

## The budget

Eight unfinished `aws-chunked` uploads took 479 MiB, and each of 1,000 connections could hold a few MiB more ([K33](bugs/K33.md)).

| option | verdict |
|---|---|
| one semaphore for every transfer | Not built. A program that opens 200 objects and reads them in turn would wait for itself, and strangers' slow downloads would stop a public gateway. |
| the same, and cut off who stalls | Not built. That program would fail instead. |
| one pool for uploads and their large chunks | It can deadlock: all hold a small share, and wait for a large one. A chunk's size is not known at the start. So the budget has parts, which are taken in one order. |
| cut unsigned chunks small before the S3 library sees them | Not built. It is another parser, and signed chunks would still need a share. |
| a download without a place goes on a block at a time (kept) | It holds 128 KiB, and waits for nobody. It costs a round trip to the nearest server for each block. |

A download that runs ahead gives up its place after 5 s without a reader. A slow reader would then have a whole window fetched again for every block, so the next 4 MiB come singly.

S3 has no open file, so the gateway keeps each object's last `Reader`, and so sees ranges that come in order. Such a run can stop at any time with no close. A download therefore goes only 16 times as far as its reader has come.

The cache's blocks are named by user too. In a private project they are decrypted, and two users of one gateway need not have the same keys.

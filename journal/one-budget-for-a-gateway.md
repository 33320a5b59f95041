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

## What each part gains

The growth of a development build's peak, with that one part turned off, and in the worse of two runs with it on:

| load | part | off | on |
|---|---|---|---|
| 300 uploads of 3 MiB at once | shares for uploads | 957 MiB | 204 MiB |
| 400 downloads that stall | 32 places to run ahead | 476 MiB | at most 203 MiB |
| 8 unfinished chunks of 48 MiB, the whole process | shares for large chunks | 422 MiB | under 160 MiB |

A connection's buffers went from 400 KiB to 128. On the simulated wide area, three PUTs of 256 MiB took 1.7 to 2.5 s before, in a release build, and 1.7 to 2.6 s after, in a development build. GETs took 0.50 to 0.64 s, and 0.55 to 0.64 s.

The mount reads through the same code. It saved 512 MiB in 4.1 s, where `keel cp` took 3.8 to 3.9, and read them in 1.3 to 1.6 s, where `keel cat` took 1.0 to 1.1. That gap in reading is as it was.

## The parts of the budget

| for | all users | when it is used up |
|---|---|---|
| uploads and copies | 384 MiB | The next one waits. |
| XML, and large `aws-chunked` bodies | 192 MiB | The next one waits. |
| answers of up to 2 MiB | 128 MiB | The next one is streamed. |
| downloads that read ahead | 32 at once | The next one is slower. One that stalls gives up its place. |
| a cache of verified blocks | 64 MiB | Old blocks go. |

One user gets at most half of each of the first three.

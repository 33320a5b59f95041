# Pushing every chunk

**Decided:** chunks are pushed down the tree while that is quicker than the chain. The request for receipts follows the last chunk, and a window outlives its file.
**Status:** holds. It revises "Push one chunk, pull many" in [Moving large files](moving-large-files.md). **Code:** `client/src/core/content/`, `client/src/handle/content/upload.rs`, `chunks/src/pushes.rs`.

A save of 1.0 MB took 2.6 round trips, and one of 1.1 MB 5.6. One PUT moved 47 MB/s, and half that with twice the delays, so windows were the limit.
A pulled chunk needs an offer, a request and the chunk, and then the chain's length. Receipts took one more round trip. Every file began with a window of 2 MiB.

Figures are from single runs of development builds, on one machine with a load average of 20 to 140. Round trips are counted by doubling the lab's delays.
Saves are from Boston, 92 ms from its quorum, with f = 2.

| | before | after |
|---|---|---|
| round trips to save 1.1, 4, 16 and 64 MB | 5.6, 8.9, 12.5, 21.6 | 2.6, 2.7, 2.7, 3.7 |
| round trips for a cold read of 4, 16 and 64 MB | 2.5, 3.4, 5.2 | 2.0, 1.9, 3.3 |
| one PUT of 400 MB, MB/s | 47 | 260; 206 to 232 in three runs under more load |
| ten of 8 MB at once; 32 of 16 MB | 51; 68 | 234; 273 |

The runs after the change had a high priority, and the one before did not. Without it, at a load average of 180, one PUT moved 53 MB/s, and 11 with twice the delays.

## What each part gains

| part | gain | how we know |
|---|---|---|
| the push | a chunk reaches a quorum in 97 ms, against 209 | simulator, one chunk at a time, with the push turned off and on |
| receipts behind the last chunk | with the push, 4 MB sent at once takes 227 ms against 445. So this part is about 106 | simulator |
| a window that is kept | 16 MB needs one flight of chunks, against four | arithmetic |
| widening by the rate | 2 MiB becomes 15 after one round trip of 100 ms, against 4 | unit test |
| MD5 on another thread | 206 to 232 MB/s, against 162 to 175 | three PUTs of 400 MB each |

## Which chunks to push

| option | |
|---|---|
| files of up to 16 MiB | A stream's size is not known. And `aws s3 cp` sends a terabyte as parts of 8 MiB, so all of it would take the tree, which once halved the rate on a limited link. |
| a fixed allowance of pushed bytes, beside the chain | Pulls yield to a queue and pushes do not. So on a full link the pushes would starve the chain. Not built. |
| the chain alone, with a wider window | By arithmetic, 60 MiB gives 165 MB/s for 400 MB. A chain that visits the quorum first gives 210, and crosses an ocean once more. Not built. |
| freeing a chunk once f+1 members have it | Two liars and one power cut would then fail an upload from a pipe. Not built. |
| push while the tree is the quicker (kept) | The client knows what an idle chain would take. A pushed chunk that takes longer narrows the `PushWindow`. Bytes on either route count against it, so an upload that fills a link goes wholly by the chain. |

The cost is a burst. A client's first pushes can queue on a member's link for some hundreds of ms, and votes share that link. A member outside the quorum no longer sets its own pace either, while the
quorum is prompt. We did not measure small saves beside uploads on limited links.

## A push is an early answer

Our first design had a member wait 800 ms for a push before it asked, as for a file of one chunk. Each faulty relay would then cost 800 ms more than before, and a slow link would carry chunks twice.
Now the member asks at once, as it always did, with `Expect`. A source that has pushed the chunk only acknowledges the request. So every timer and fallback is the old one.

Seconds for 32 saves of 4 MB in the simulator, beside one or two faulty members:

| | pulled | pushed |
|---|---|---|
| liars | 34 | 33 |
| silent | 86 | 55 |
| mangled messages | 84 | 51 |

A tree has more leaves than a chain, so a faulty member is less often on the way to the quorum.

## What failed

- **An early request for receipts can fail while the chunks are still being retried.** Behind a lying entry, a quorum said that it could not get the content. So that request is only a first try. It is made again if it fails, or if any chunk needed a second round.
- **A corrupt push counted as the answer,** and cost 2 s of silence. The receiver now asks plainly after one.
- **An entry that denied the bytes which it had just been sent cost 5 s.** That was so before too. Other random draws exposed it.
- **A test passed by luck.** `receipts_that_were_too_slow_are_quicker_the_next_time` had a lease shorter than its first round. With the push turned off it failed on 5 of 30 seeds.
- **A wide window then found the processor.** One task read the body, took its MD5 and cut its chunks. MD5 is a quarter of the gateway's time. Another fifth is page faults and `madvise`, since a gateway returns freed memory at once. We left that, for its bound on memory.
- **A task of its own for MD5 gained little:** 177 to 186 MB/s. We suspect that the runtime ran both tasks on one thread. Each large piece now goes to a blocking thread.
- **48 MiB in flight was too much.** A download then took 59 of its 60 MiB. The window is 42.
- Chunks that the ring already has show nothing of the link. Counting them would have let a resumed upload widen the next file's window on a slow one.

## The design in short

A primary pads each new connection for batches, so that a new leader does not wait for slow start (`net/src/padding.rs`).

The members push an upload's chunks down a tree, which takes one round trip. Once a client has so much under way that the tree is the slower, they pull along a chain, in which each member sends a chunk once (`client/src/core/content/`, `chunks/`).

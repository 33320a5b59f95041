# Abridged answers, and what else a read costs

**Decided:** a read names the certificate and the nodes of the map that its client holds, and the answer leaves them out. The followers of an idle ring ask once in 8 s.
**Status:** holds. It supersedes the header that a link has seen, in [work that fills the machine](work-that-fills-the-machine.md). **Code:** `client/src/core/read/proof_cache.rs`, `reads/src/serve/recent.rs`, `reads/src/follow/parent.rs`.

## A read sent twice its content

An answer to a read of 4,096 bytes took 7.9 kB: about 1 kB of certificate and 2.8 kB of nodes. The bar was 5.5 kB for a client that has read before.

| option | |
|---|---|
| Nodes of 8 entries in place of 16 | Proofs are 30% smaller, [as measured earlier](the-merkle-map.md). That is not enough, and the disk has twice the nodes. |
| The server mirrors each client's cache, as HPACK does | It needs no bytes in the request. But it is state for each of 12,000 links, and a dropped reply puts the two out of step. Not built. |
| The client names what it holds | It adds 16 bytes a node to the request, and the server remembers nothing. Kept. |

The client walks its cached nodes from the root under which it last read the project, and names those on the way to the file. It keeps them until the read ends, so
eviction cannot spoil an answer. The verifier takes a held node only where a verified parent has its full hash, and a program still gets the whole proof as evidence.
The cache keeps a copy of each node: a reply's nodes share one buffer, so at first a cached leaf kept a whole proof in memory and counted only as itself.
Only reads of one version are abridged. A scan could visit a held node any number of times, and a fresh read is rare.

`one-cache.toml`, one run each, in bytes for a read:

| files in the project | sent by the secondary | by the client |
|---|---|---|
| 2,000, before | 7,920 | 200 |
| 2,000, which the client's cache of 1 to 2 MiB can hold | 4,120 | 300 |
| 20,000, read evenly, so that most leaves are sent | 5,070 | 300 |

**It saved no processor time that we could measure.** The client hashes less, but spends 6% of its time on the walk. At 25,000 reads a second a read now costs the secondary 22 µs and the lab's client 54 µs, where
an earlier study on a busy machine found 24 and 60. In a project that is being saved to, the upper nodes change with every header, so less is left out.

## The processor time is still spread thin

We set out to halve what secondaries and clients cost at peak, and **did not**: on one idle machine, at 44f9df8, they took 7.0 and 8.7 cores, as before. These are shares of `perf record -g` on `one-cache.toml`:

| the secondary | % | the lab's client | % |
|---|---|---|---|
| system calls | 17 | system calls, mostly to sleep and wake | 27 |
| the proof | 11 | verifying the answer and its content | 11 |
| admission and the mailbox | 11 | the walk of cached nodes | 6 |
| encoding and queueing the reply | 9 | hashing and comparing the content again, for the history | 4 |
| the reader's pass, right and sponsor | 10 | writing the history | 3 |

At that price the peak's 60,000 reads are 1.3 of the secondaries' 7 cores. In a profile of `peak.toml --load 0.12`, on a starved machine, replaying pushes took 9%, their certificates 7%, and polling the rings 11%.
Nothing is a bottleneck, so we tuned nothing. Halving it would take fewer secondaries that replay each ring, or fewer pushes, and both cost readers time.

## An idle ring's followers

Twice a second, each follower of each ring renewed its seat and asked a witness for its newest header: six messages a second, beside one push. But an idle ring certifies an empty block each second, so a
parent that hides a save must stop passing those on. While the last push was empty and is under 1.5 s old, a follower now asks once in 8 s, which leaves 1.4 messages a second.

The price: the first save after a quiet spell can be hidden for up to 1 s longer, and a follower that dies then keeps its seat for up to 10 s in place of 2.

With this change, "current after" in `cargo xtask sim caches "members: Pause"` rose from 1,260 to 2,280 ms, and we suspected the idle rule. But that trial's ring is never idle. The idle catalog's
followers send less, which changes the seed's later draws. In seed 0 every follower has a working parent after 1.1 s. One then moves back up to a nearer member, twice, and after
each move trails by 214 to 239 ms for up to three surveys, where the bar is 200. The last such survey is at 2,280 ms.

## The design in short

An answer leaves out the certificate and the nodes that the client says it still holds. A user's floors are in her profile, which commands and gateways share without a lock, so they never go backward on each other (`client/src/floor_store.rs`).

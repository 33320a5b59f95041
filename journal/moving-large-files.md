# Moving large files

**Decided:** the client sends each chunk once, and the members relay it along a chain. A member narrows its window when its small messages run late.
**Status:** holds for links that are full. Otherwise see [Pushing every chunk](pushing-every-chunk.md). **Code:** `client/src/core/content/`, `chunks/`.

A large file has to reach seven members on three continents, from a client with one uplink, past members that may
drop or alter it. Up to "Over real TCP", every figure is from one 32-core machine with one disk, with the lab's built-in delay, which
has no bandwidth limit and no TCP slow start. The kernel had no netem. The machine was busy with other work
throughout (load average 100 to 400), and each figure is one run. Byte counts and medians are usable; p99s are not.

## Members relay; the client sends once

We built both, with f = 2. The loser is "Try having the client send large content to every member" (04379f0).

| | members relay | client sends to all |
|---|---|---|
| copies that leave the client | 1 | 7 |
| copies from Boston that cross an ocean | 2 | 4 |
| 256 MiB from Boston: time, client's CPU, client's memory | 3.3 s, 1.2 s, 165 MiB | 3.1 s, 2.3 s, 215 MiB |

The copies follow from the design. For the relay, a simulator test counts them, and on real sockets each of the six
other members received 256 MiB of a 256 MiB file. The two times are those of the one disk that all members shared.

What a 1 MB save from its home costs over a small one (medians of 7 to 20 saves, in ms):

| | Bergen | Boston | Hamburg | Lisbon | Miami | Seattle | Singapore | Tokyo |
|---|---|---|---|---|---|---|---|---|
| members relay | 147 | 124 | 136 | 138 | 161 | 165 | 178 | 172 |
| client sends to all | 140 | 110 | 129 | 129 | 130 | 155 | 167 | 166 |
| the bar: two round trips to the quorum | 252 | 184 | 232 | 220 | 232 | 280 | 300 | 300 |

Sending to all is 6 to 31 ms quicker where bandwidth is free. On a 100 Mbit/s uplink its four more copies for a
quorum would take 320 ms, and a large file five to seven times as long. So members relay, and the client sends a
one-chunk file to each member only when the relay is late.

The client plans the way, since it is the one who learns which members hold uploads up. A plain spanning tree
crosses each ocean once, but on paper it sends Singapore's bytes to Europe through Tokyo, Seattle and Boston.
Charging each hop half the delay before it keeps the single crossing and drops such detours.

## Push one chunk, pull many

Pulling has flow control for nothing, and working around a bad relay is then the same code as filling in and mending.
But it costs a second round trip, which a 1 MB save cannot spare. So a file of one chunk is pushed, with its claim for
receipts sent alongside, and anything that the push misses is pulled. The client keeps each chunk until 2f+1 members
say that they hold it: a pipe cannot be read twice, and the first member may be lying.

## Chunks

Boundaries depend on the content (256 KiB to 1 MiB), and so do the ends of index chunks. In the tests, one more line in
a file makes at most 2 MiB of new chunks, and one more chunk in a terabyte makes under 20 new indexes. An index lists at
most 192 children. With 256, the two edges of a range in a tree of four levels could need 70 KiB of index.

## What we got wrong

- **Secondaries fetched large chunks twice.** They hedged after 80 ms, as for a small read, while a hundred chunks stood
  in a queue. A cold read of 256 MiB brought 349 to 420 MiB to the secondary. With time allowed for the queue it is 256 (ec1edf4).
- **A lane of its own was not enough.** Chunks and the small messages that ask for them shared the chunks part's memory, and
  those messages share a connection with proposals. So a slow disk could have stopped the reading of proposals. We found
  it by reading, and gave bulk messages memory of their own (3579667).

## Over real TCP

The built-in delay hid most of what follows. To see it we joined eight network namespaces by a throwaway delay line on TUN devices,
with the real round trips, an uplink of 250 MB/s at each site and 100 ms of buffer. We call that the model. It ran on the same
crowded machine, so its figures are rough. Those from separate machines are in [Earlier figures](earlier-figures.md#large-files).

### A chain for many chunks, a tree for one

The tree had Boston send three copies up one link. In the model, a save ran at 30 and 34% of eight plain streams. So the chunks of
a longer file now go down a chain, in which each member sends once (f973585; its parent has the tree).

| 1 GB from Boston, f = 2, in the model | MB/s |
|---|---|
| tree | 61 |
| chain, as first written | 24, 69 and 15 |
| chain, once its faults were mended (ee6d284) | 127 |

In the run at 15, the chain crawled from one stall on. Reading the code gave two causes. A member that shunned its source waited for another instead, which might be
waiting for it; and a source that had only been held up stayed shunned for 20 s. The machine's load differed between these runs too.

The chain has costs. A chunk takes longer to reach a quorum, so the window grew from 60 to 80 MiB. It fits because each chunk now has a
buffer of its own size: the client's peak fell from 205 to 173 MiB. And a member that is slow, but never silent, slows all behind it
([below](#going-round-a-slow-member)). We have not compared the two shapes on separate machines.

### A connection of their own does not keep votes from waiting

`ss` showed the round trip from Boston to Seattle rise from 68 to 170 ms during an upload, with over a tenth of the bytes sent twice. Eight
BBR streams to each member filled the uplink's buffer, and votes share that buffer. A member now echoes each request for a chunk on the small
messages' lane, and the side that asks narrows its window when the echoes run 15 ms late (dfc21b2).

| worst p99 excess of small saves, quiet + `big-files.toml` | tree, no echoes | chain and echoes |
|---|---|---|
| in the model | 466, at a load average of 70 | 70, at 35; over 1,200 in two runs at 100 to 160 |
| on separate machines | 197 | 219 |

So it is not shown to help on those machines, where the tunnels are short of CPU rather than of bandwidth. It may cost there: a save ran at
55% of plain TCP with the echoes ignored, and at 40 and 43% with them.
Those were single runs, and the cold read, which the echoes do not touch, differed as much between them. So we compared the two again with nothing else
changed, with Boston behind a link of 1 Gbit/s that adds a real 70 ms. The figures include those 70.

| worst site's p99 excess | echoes heeded | ignored |
|---|---|---|
| `big-files.toml`, two runs each | 152, 190 | 257, 151 |
| one upload of 1.5 GB | 130, and it took 20.6 s | 152, and it took 21.6 s |

Files of 50 MB end before the window matters. In a long upload it halves the delay (the p99 of saves homed in Boston was 34 ms over their
quickest, against 69), and cost nothing. We keep it for that, on the strength of one pair of runs.

Our next guess was the first hop, where the client hands a whole window to the member next door in one burst. "Spread an upload's window
over time" gave 212 on separate machines, so we took it out again. (The 70 above was measured with it.) The worst home and site are both
Boston, whose plain reads are slow too, and the bare echo is up to 376 ms late. That pointed at the link between its two machines ([below](#the-queue-is-on-the-first-hop)).

We had first suspected the disk. On one machine it does matter: a save ran at 32 MB/s on the shared disk and at 73 in memory.

### The queue is on the first hop

We then took the causes one at a time, on one machine, with 12 to 20 s of quiet + `big-files.toml`.

| | worst p99 excess |
|---|---|
| folders in memory | 19 |
| folders on the one disk (quiet alone: 22) | 36; 102 at a load average of 170 |
| in memory, with Boston's primary behind a link of 1 Gbit/s | 119, 125 |
| the same, with small send buffers within a site (8a4f6b0) | 72, 64 |

So no thread of a server or of the lab holds saves up, and the disk adds little. One narrow link does, and it gives the pattern of the separate machines:
Boston is the worst site and the worst home, the others are under 60, and the bare echo runs late too. A client hands its window to the primary next door
over eight connections, each with megabytes of send buffer, and the primary's caches draw on it the same way. Votes wait behind all that.
Spreading the window over time could not help, since the window is sized for the whole chain and not for that link.

Bulk connections within a site now have a send buffer of 128 KiB, so about 1 MiB can queue. The large saves took as long as before.
A user may name a site and sit far from it, so this applies only if a dial took under 4 ms. A cache's replies to its readers are not limited.

That link was a `tbf` on a veth pair. We then ran one build on the separate machines with and without the limit, for 22 s each, while every machine
timed its own syncs, its timers and UDP echoes.

| | without | with |
|---|---|---|
| worst p99 excess | 154 | 69 |
| UDP echoes lost between Boston's two machines, of about 2,000 | 48 | 3 |
| TCP segments sent again by those two | 2,479 | 419 |
| p99 of a sync on Boston's primary | 5 ms | 5 ms |
| the slowest large save | 4.8 s | 4.2 s |

The slow saves were Boston's, at the moments when its machines sent most. So there the first hop's queue overflows as well, and a lost packet costs
a save a retransmission. The whole workload, 60 s, then gave 97, which is only just within the bar. What is left is still in Boston.

### Going round a slow member

A new attack, `slow_relay`, passes chunks on late and is otherwise prompt. Seconds to `keel cp` 600 MB from Boston, with f = 2, where 3.9 is healthy:

| slow member | before | with detours (01fed7f) |
|---|---|---|
| Miami, by 500 ms | 35.9 | 6.2 |
| Miami, by 1 s | 16.3 | 12.8 |
| Miami, by 1.6 s, which already looked like silence | 8.1 | 9.4 |
| Miami and Hamburg, by 1 s | over 40 | 17.2 |
| Boston, the entry, by 1 s | over 40 | 9.9 |

The client hears when each member has a chunk, so it knows where chunks wait. But some hop is always the slowest, and a rule that just blamed it would
take a slow network apart hop by hop. So a detour is an experiment: up to f hops are avoided, and if the rate has not doubled they are let back in.
A member can still hold an upload to about 55 MB/s unnoticed, by keeping each chunk's passage under 1.5 s.

### Uploads to disks that are far behind

With syncs of 500 ms a member writes 8 MB/s. We started 50 `keel cp` of 12 MB at once, and 41 failed though every member was working.

We first blamed the client for sending late chunks again, and made it wait while a chunk still spread (e5a7bab). It sent a sixth less in one run.
But with 30 uploads, two to four failed where none had before, so we took it out.

There were two other causes. A lane freed its queue only after all 64 MiB of it, so the chunks part stood still for seconds and its fellows
took it for silent (7286162). And a chunk had 60 s, however long the queue was. Now the client goes on while each attempt gets
further than the last (8a65568). All 50 were saved, in 118 s; the disks alone need 75.

The lab sets its own deadline, and large saves still miss it when the whole run is held to two cores. So do the small ones.

### Downloads dropped each other's replies

Eight `keel cat` of 600 MB from one secondary took 15 to 20 s, where one took about a second. Each asks for a window of chunks, the secondary has
64 MiB for all replies, and a reply that found no room was dropped, to be asked for again seconds later. Now room is reserved before the request is
let in, so downloads wait for each other: 3.7 s (6045690). Answering "busy" would not have worked, since that reply needs room too.

### The warm read

A gigabyte cost the secondary 1.5 s of CPU, half on its one network thread and half on the reads part's.

| what | share of the secondary's CPU | what we did |
|---|---|---|
| TLS and the socket, on one thread | about half | the further stripes of bulk links have threads of their own (0b19103) |
| hashing what the cache had read | 14% | a checksum, since the reader checks the hash anyway (6c0b032) |
| zeroing the buffer to read into | 9% | it is not zeroed |
| copying the chunk into a frame | 9% | the frame points at it (6045690) |

More threads made the client touch more fresh pages, a fifth of its CPU, so its window stays at 8 MiB while chunks come within 25 ms (f7b2b9f).
The best rate rose from 991 to 1,537 MB/s, which is 48% of a loopback stream. The reads part's thread still copies each chunk out of the page cache,
at about 2 GB/s, so 60% of loopback needs reads off that thread. Several runs were far slower, at 15 to 18%. Besides the load, we suspect that a
cache drops writes when its disk is behind, and a "warm" read then goes abroad for them.

A later profile showed one cause of such runs. Beyond 128 MB/s the secondary said that it was crowded, and the client moved its only user to the site's other secondary,
whose cache was cold. That secondary ended with two thirds of a 500 MB file, which it had fetched during the "warm" read. One user's bytes no longer count as a crowd
(`reads/src/follow/demand.rs`). In one run after that, only the first secondary held the file, and the read ran at 37% of a loopback stream, against 13% before.
Both runs were on a crowded machine.

### Reads off the reads part's thread, and many bytes at once

A chunk over 128 KiB is now read and checked on one of four [prefetching threads](a-map-larger-than-memory.md), so small reads do not wait for it. We expected that to lift the warm read
too. It ran at 1,141 MB/s on an idle machine, which is 41% of a loopback stream, and we have no run of the older code on that machine. In a profile, the client spent 1.4 s of CPU on a gigabyte. A quarter of that is
copying, and a sixth is hashing, which it does under the one lock of its core. We changed neither.

A member filled in at most 16 large saves in each tick of 20 ms, which is 800 a second. With the sizes that file servers see, the peak has 700. It now takes on 128, which share the same steps.
[Earlier figures](earlier-figures.md#many-bytes) has the runs.

## The rest of the promise, with the real command

One run on a file of 200 MB, with f = 1. `strace` counted the bytes on the client's sockets.

| | |
|---|---|
| an upload killed after 120 MB, and run again | no file meanwhile; 81 MB sent |
| one line appended; one byte changed; a copy in the project | 1.3 MB, 0.9 MB and 13 kB sent |
| ranges of 1 byte, 100 kB and 10 MB | 14 kB, 115 kB and 10.03 MB received |
| a download killed after 102 MB, and run again | nothing under the final name meanwhile; 99 MB received |
| a cache and a pack damaged in four places each | read back whole |
| a source that grows, or is deleted | "it changed while it was being read", and no version |
| `cp -r` of three files of 300 MB | 177 MiB; 271 before its transfers shared one window (b9a8161) |
| every disk 94% full | "out of disk space", for a small save too (7da4c16); reads and deletes go on |

## An upload whose ring moves

**Decided:** a server that has left a ring hands the chunks of unfinished uploads to the members before it deletes them (`chunks/src/handoff.rs`).

A joiner copies what versions name, and an upload has no version until its end. So when all of a ring's members were replaced during an upload, its first
chunks went with them, and the upload failed at the very end.

| option | |
|---|---|
| the client sends them again | A pipe cannot be read twice. Not built. |
| the client watches for handovers, and has the new members fetch | It races the leavers' deletion, and a client that waits for its input would have to poll. Not built. |
| joiners list the members' leases, and copy those too | Every member scans its disk for every joiner, and a liar's list needs f+1 to agree. Not built. |
| leavers keep them until the lease ends | That is two days, and a drained server is switched off. Not built. |
| leavers hand them off (kept) | The leaver scans its disk anyway, and speaks only of what it holds. |

The leaver waits for a quorum, and gives up after 60 s without progress. Meanwhile members may fetch from it. A leaver that is switched off or restarted
before its scan has reached a chunk hands nothing off; one holder among the leavers is enough. Such an upload fails with a true error, and nothing saved is lost.

**What failed:** this passed in the simulator and not with real servers, which handed off only 36 MiB of about 38. The real store listed a chunk only once it was indexed, and it
indexes every 32 MiB. The simulated disk listed everything. Now the store does too. It cannot discard a chunk that is not indexed, so a leaver kept that tail.
Now leaving a ring has the store index everything, and the leaver scans again 5 s later if chunks stayed. We did not have the store remember refused discards, since a late one could meet a new write of the same chunk.

## An upload beside a liar

A save of 5 MB had taken 16 s beside a liar, which looked like the 5 s and then 10 s that a chunk may take to move. In the simulator it took 8.0 s with a
lying entry member, against 1.9 s. The entry said that it held a chunk. About a second later the others said that they could not get it, and the client waited out
the 5 s all the same. It now counts those refusals, and the save takes 4.7 s. A later round also no longer sets all members searching before anyone
has the chunk. We expected that to speed up a save beside a silent entry, and it did not: that is 7.7 s, of which 2 s go on members finding out for themselves.
We did not reproduce the 16 s. An entry that takes a chunk and then says nothing still costs the 5 s once, since it looks like a slow uplink.

# Moving large files

A large file has to reach seven members on three continents, from a client with one uplink, past members that may
drop or alter it. Every figure here is from one 32-core machine with one disk, with the lab's built-in delay, which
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
- **A lane of its own was not enough.** Chunks and the small messages that ask for them shared the depot's memory, and
  those messages share a connection with proposals. So a slow disk could have stopped the reading of proposals. We found
  it by reading, and gave bulk messages memory of their own (3579667).

## Where it stands

Under `keel-lab up --site boston`, with `keel cp` and `keel cat`:

| | |
|---|---|
| saving 1 GiB | 8.0 s: 135 MB/s, or 940 MB/s for the seven members on a disk that took 850 from `dd` |
| reading it cold in Singapore | 3.3 s: 330 MB/s |
| reading it warm at home | 1.3 s: 845 MB/s, a third of one plain TCP stream on loopback (2,560), where the bar is 60% |
| on a member's disk | 1,025 MiB |
| 10 GiB in from a pipe, and out again | client 180 and 119 MiB; in a like upload the largest server stayed at 268 MiB |

The 10 GiB were one GiB ten times, for want of disk: all of it was cut, offered and read back, but one GiB was stored.
In a profile of a short warm read, the client's largest cost (42%) was the kernel zeroing fresh pages; hashing was 10%.

**Small saves beside large files are not shown to meet their bar** of 100 ms. Four 30 s runs of `quiet.toml` with
`big-files.toml` kept every promise, and gave a worst p99 excess of 1,015, 258, 1,135 and 1,928 ms, with 3, 0, 22 and 13
leaders replaced. In the second the bare echo ran 15 ms late at p99, and in the others 100 ms or more. So the machine
explains much, but probably not all: in the second run saves slowed from 15 s on while plain reads did not, which points at
the disk. In the third, a probe's syncs went from 1 ms to 25 to 55 when the kernel began to write out 12 GB of dirty
pages, some of them the secondaries' caches. Syncing the caches every 4 MiB did not help (1,470 ms, on a machine as busy),
and was not kept. It needs a quiet machine, and then members with disks of their own.

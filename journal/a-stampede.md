# A stampede

**Decided:** all clients together have one share of a server's network threads. While an account's queue stands, its newest read goes first, and stale reads are dropped. Connections are accepted no faster than handshakes end.
**Status:** holds, but a ring that is short of cores still takes over 10 s to recover. **Code:** `machine/src/inbound/turns.rs`, `machine/src/backlog.rs`, `net/src/accept/handshakes.rs`.

## The collapse was not the reads'

With 1,200 separate clients, and cores 20% above the need, a ring never recovered from a pause of 2 s (`cargo xtask sim trials "on slow cores"`). We expected to find hedged reads on the primaries.
A count of each server's time by kind of message showed reads at under 1%. After the pause, 11,000 messages of clients stood unread at the leader. The network's threads read for each account in turn, so a
vote got one turn in 1,200, and the leader was replaced. Each successor met the same crowd.

The real server had the same flaw in a milder form: each sponsor had four turns, and nothing bounded the sponsors. Now all clients together have eight turns of 0.5 ms.

| one seed | saves a second, of 1,640 | unanswered | p99 excess, s | leaders replaced |
|---|---|---|---|---|
| before | 510 | 23,458 | 20.7 | 8 |
| one share for all clients | 1,617 | 0 | 5.3 | 1 |

That ended the collapse, but did not meet the bar of 10 s. The rest was the policy on saves: waiting saves were offered again 10,000 times a second, which took 40% of the leader's network threads.
And a backlog of 3,200 saves, with room for 300 more a second, takes 10.7 s to clear however little is wasted.

With the leader paced by what TCP delivers, three seeds replace no leader, but none recovers in the trial's 15 s, and one leaves 69 saves unanswered.

Under that backlog the leader's network threads are the limit. Clients' saves wait unread, so the members name them, and the leader asks each member that does: about two forwarded copies of each save.
We tried three changes, with one seed each, and committed none. None recovered within 10 s. The trial's load is 1,640 saves a second.

| | saves a second | p99 excess, s |
|---|---|---|
| as it is, over 31 s | 1,624 | 6.3 |
| a leader that works hard asks for nothing | 1,348 | 14.0 |
| it asks for 100 requests a second, and beyond that says "busy" | 1,542 | 15.0 |
| as it is, over 21 s, on later code | 1,548 | 3.4 |
| it asks one member for each request, and members name requests at most every 10 ms | 1,618 | 2.6 |

We had guessed that the forwarded copies were waste. They are how saves get past the unread backlog, and only the second copy is waste. The last row is worth building, but
a lying member could name each request first and never send it, so the leader must ask the others too unless its hard work excuses it.

Real processes, at 44f9df8, with 2,000 separate clients and the whole cluster on one idle machine, one run each:

| `peak.toml` and `stampede.toml` | cores: given, used | recovery | leaders replaced |
|---|---|---|---|
| `--load 0.4` | 32, 24 | 8.3 s | 0 |
| `--load 0.25` | 14, 13 | none. It was overloaded before the pause too | 19 |

## Stale reads

A server that works through a long queue oldest first answers only reads whose clients have asked elsewhere. So once an account's oldest read has waited 40 ms, its newest goes first.
A read names its patience, 1 s at first and doubling with each late server, and is dropped after that.

- The patience is a length of time, counted from the read's arrival. A time of day would count the wait in the socket too, but a client's clock may be off by most of a minute.
- A dropped read gets no reply. "Busy" would send it on to another server at once, where silence leaves it to the doubling waits that [bound a read](bounding-a-read.md).

**A fixed share for a primary's reads gained nothing.** When a whole cluster is short of cores, reads leave the secondaries for the primaries. `peak.toml` on 10 cores answered 41,000 reads a second, and
only 450 saves of 5,000. So we made the thread that serves reads rest for seven eighths of the time while it and the ring's thread both had a backlog (the commit "Try giving a busy primary's reads an eighth of
their thread"). In two pairs of runs side by side, at `--load 0.35` on six cores of a crowded machine, it answered 243 and 192 saves a second, against 279 and 209 without. We removed it. Those runs starve the
clients too, so separate machines may tell another story. What bounds a primary's reads today is that they have one thread, and a part of the clients' turns on the network.

## 12,000 handshakes

A server keeps 1,024 handshakes, and the oldest makes way for a new one, so that silent connections keep nobody out. Clients redial a server that is down two or three times a second. So after a restart,
each new connection displaced a handshake before it could end. Other members' handshakes were among them.

We started one server on loopback, under 12,000 dialling clients in one process. The machine was crowded, and each is one run unless it says otherwise.

| | clients connected |
|---|---|
| before, two runs | 380 and 218, after 30 s |
| a handshake is not displaced in its first 400 ms | 3,093 after 30 s |
| after each 32 new connections, the handshakes' thread first does the work that it has | all after 9 s |
| both (kept) | all after 8 s |

The 400 ms are for the wide area, which this trial lacks: a fast server starts 1,024 handshakes in less than one long round trip. That is reasoned, and not measured.

**Leaving the crowd in the kernel's queue was a mistake.** With 1,024 places kept for 400 ms each, the server accepted 2,560 connections a second, and a stranger who opened more kept the queue full. Now
no connection waits for a place. Connections that have sent nothing have places of their own, with no protection. One byte would defeat that, so addresses share the places too, and a connection
that can displace none is closed. Here 40 clients dial once each, on loopback, while a stranger opens 8,300 connections a second. The machine was crowded, and there were two runs before and one after.

| the stranger's connections | before: clients answered | their median wait, ms | after: answered | median, ms |
|---|---|---|---|---|
| say nothing | 30, 30 | 2,602, 2,364 | 40 | 1 |
| send one byte, from another address | 28, 28 | 1,615, 1,614 | 40 | 2 |
| send one byte, from the clients' own address | 24, 29 | 1,610, 1,622 | 14 | 3 |

In the last row more first tries fail than before, but at once, so the client can dial again sooner. A crowd of 8,000 clients was connected after 7.5 s, against 5.4 and 6.4 s before.
A stranger who keeps the handshakes' thread busy with real handshakes still fills the kernel's queue.

## Copies from separate clients

With 12,000 separate clients a save's content was sent about 1.3 times the least. That matches two witnesses for every save: 9 copies, where 7 is the least. One late save gave a client f witnesses for 60 s,
and a client's first save over a new connection is often late. Now the first late save only changes the witness, and a second brings in f of them (`client/src/core/save/witnesses.rs`).

**The gain is reasoned, and not yet measured.** The simulator's trials have no handshakes, and their clients save too often: 1.15 times the least with no fault and 1.27 with a pause, both before and after.
A leader gains at most one more late save from each client in a minute. The searching leader's p99 excess stayed at 237 ms.

At first the second late save had to *begin* after the change of witness. A busy client then went without its nearest witness just when the leader failed. In `links: home degraded`
the p99 excess of five seeds had been 764 to 925 ms, and became 823 to 1,688 ms. We found the cause by switching each of that day's changes off in turn, and did not trace how it acts.
Now any second late save counts, and those seeds take 686 to 824 ms.

## Which mechanisms are missed

We switched each off in turn, and ran the tests of the client's core and of the reads part, and ten rows of `cargo xtask sim caches` with one seed. The figures are p99 waits of reads, in ms.

| switched off | a test fails | the trials |
|---|---|---|
| tokens for early hedges | yes | three rows miss, at up to 1,050 |
| probation for a parent that trails a little | yes | two rows miss: its child never catches up |
| leaving a parent that skips pushes | yes | one row misses |
| moving to a spare secondary | yes | members serve 87% of reads in place of 7% |
| hurrying a push | yes | 21 in place of 8, with no fault |
| pulling content while a read is held | yes | 49 in place of 43 at the site without a member |
| probes of a silent server | yes | 117 in place of 43 in one row |
| setting a token aside; not waiting for a poor server without one | no | 115 and 116 in place of 43 in one row |
| holding reads at a busy server; carrying a doubled wait over | yes | no clear change: the trials have no busy server |
| a second opinion before a copy; more patience after each move | yes | no change |
| a slack that follows the answers | no | no clear change. Saves and fresh reads need it for slow signers |
| forgiving a secondary that the member overtook | no | no clear change |

We deleted none. The last is the only one that nothing here misses, but it answers [a collapse on real machines](sharing-one-machines-cores.md) that these trials cannot show, and we have not yet timed the peak without it.

The windows of copies and of clients' transfers had one rule, and are now one type (`machine/src/flow/window.rs`). The chunks part's window goes by echoes on another lane, and stays apart.

# Mending the measure

Before the server's loop was redesigned, the lab had to stop being part of what it measured. All figures here are from a machine of
32 cores that was compiling other things, with the run at high priority. They steered the work, and are no benchmark. Waits are
median/p99 in ms.

The first two changes are also one commit on top of `59e05953`: `740aee4a`, on the branch `old-measure`. Ratios are taken against that,
so that the lab's gain is not counted as Keel's.

## The delay line

**The problem.** A frame's delay began when the server read it. A server that reads on a tick would wait for its tick twice: to read
the frame, and to find it due. Each frame also woke the network's thread, then a thread of alarms, and then the network's thread again.
A reply to another site did the same on its way out.

| option | verdict |
|---|---|
| The sender holds a frame until it is due | Not built. It moves the extra wake-up to the sender, once for each peer, and a killed server loses what it had sent. |
| A relay in the lab's process | Not built. Servers would wake exactly once, but the load's cores would copy all traffic, and one process would need every socket twice. |
| A stamp before each frame | Not built. A sender that is slow to write a large frame would hide that time in the delay. |
| **A stamp after each frame, taken at the write** | Built. |

Three more things save the wake-ups. A socket's `SO_RCVLOWAT` is raised while its line holds a frame, since nothing behind that frame
can be due sooner. The timer is a descriptor among the sockets, with no rounding to half milliseconds. Clients hold their own replies.
I did not time these three apart.

`peak.toml` at load 0.05, in three alternate pairs. The first pair has the stamps alone, and the others the load's new timer too.

| | `59e05953` | mended |
|---|---|---|
| a save's excess | 6.0/14.1, 7.9/16.2, 7.7/19.7 | 3.8/10.3, 4.9/10.4, 5.7/12.4 |
| the echo's median lateness | 1.5, 1.7, 1.5 | 0.6, 0.8, 0.8 |
| runs of the primaries' threads, thousands a second | 105, 96, 89 | 82, 69, 64 |
| servers' cores | 8.1, 8.4, 9.8 | 6.1, 8.6, 9.8 |

After the first pair I believed that a quarter of the cores was saved. The next two did not bear that out.

**What remains.**

- A frame that finds its line empty still wakes a server twice. That is most heartbeats.
- Limited links and runs with cut-offs are stamped, and not hushed. Their queues need frames in the order of sending, and a late read
  would shift a cut-off. Servers still hold the replies there.
- Floods send raw bytes, which need not be whole frames, so they have no stamps. Nor do several machines, which share no clock.
- A kernel may acknowledge unread bytes 40 ms late, which BBR and the leader's pacer would take for a queue. So stamped connections
  between sites use Reno, and give the pacer no samples. I reasoned this, and did not see it happen. Loopback's TCP said nothing of the
  emulated link anyway. `--wan packets` is unchanged, and is the way to test the pacer.

My first build answered no save: the dialer did not read the stamp that follows the welcome.

## The load's threads

Two things serialised a site's load. Each of its five labs had one thread, on a client that verifies every reply under one lock. And one
thread of alarms woke the labs of all sites.

More threads on one client would wait for that lock. Splitting a user between clients would weaken the check that a user never reads
backward. So a busy lab's users are divided between clients that share checked certificates. `one-ring.toml` has only eight users, so a
client that is still busy gets a second thread for its connections. The counts follow from the workload's rates, and the peak keeps its
40 clients.

| cores | before | after |
|---|---|---|
| the busiest thread, for a user alone in a lab with 7,500 saves a second | 0.57 | 0.42 |
| the busiest thread, `one-ring.toml` at 15,000 a second | 0.36 | 0.27 |
| all of the load in that run | 1.7 | 2.2 |
| the thread of alarms in that run | 0.10 | 0.03 |

At 60,000 saves a second each user has 7,500, and three labs had two users on one thread. The price is a little more processor at
middling loads, since fewer saves share a wake-up. At load 0.05 the load's median lateness fell from 0.4 or 0.5 ms to 0.1.

No build could yet carry 60,000 saves a second or twice the peak, so neither was run. At half the peak the busiest thread took 0.18 of
a core, the schedule 0.04 and the history 0.01. So no thread should pass a half at twice the peak. But all of the load took 5.9 cores,
and twice the peak may need up to 24. That is the client library's work, which threads do not lessen.

## Where a save's time goes

Probes in the server's mailboxes and threads would have died with them. So `--stages` wraps the consensus machine, and notes its inputs
and actions. The price is that a hop is one stage: from one machine's action to the next machine's input.

Means of the middle half, from a development build before the new loop. Every save could be followed.

| | peak, load 0.05 | one ring, 7,500 a second |
|---|---|---|
| the lab, the client, and the answer | 1.6 | 2.1 |
| waiting for a block | 0.3 | 1.5 |
| two executions | 0.6 | 3.3 |
| three hops | 2.1 | 2.8 |
| two syncs, and waiting for them | 1.2 | 2.5 |
| signing, and the certificate | 0.3 | 0.8 |
| all; the report's median excess | 6.1; 6.0 | 12.9; 12.9 |

The tracer hashes each request twice at the leader, and writes a line for each vote. The machine was too noisy to show whether that
matters, so it is behind a flag.

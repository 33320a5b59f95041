# Links, lanes and threads

**Decided:** framed TCP with TLS, with one connection each for votes, batches and bulk content, and a thread for each part of a primary.
**Status:** the lanes hold. [TCP or QUIC](tcp-or-quic.md) revisits the transport, [who pays for a message](who-pays-for-a-message.md) replaces the mailbox's order, and [one loop](one-loop.md) replaces the threads. **Code:** `net/`, `machine/src/inbound/queue.rs`.

A save waits for three one-way delays and for whatever our own code adds. So a vote must never wait
behind something larger or less urgent, in a socket, in a queue or on a thread; and a fault must cost no
more time than it lasts. The figures here come from one 32-core machine that was busy with other work (load
average 25 to 60), one run each. Their medians are usable; their p99s are mostly the machine's.

## Links

Framed TCP with rustls. In a trial before any code, a call cost 6 to 8 µs of CPU that way, 14 to 15 with h2
and 22 to 25 with QUIC. QUIC's streams would have given us lanes for nothing; we use a connection for each
lane instead (votes, batches, bulk).

A server sends only on connections that it dialled. Two servers that talk both ways hold twice the sockets,
and in return there is no tie to break when both dial at once, and "down" is one side's own knowledge. Links
are dialled on first use and closed when idle, so their number follows whom a server talks to, not the size
of the cluster. Dialling costs two round trips, which a new leader's first proposal cannot afford, so members
that exchange heartbeats keep their batch lane open too.

### After a partition

TCP doubles its wait after each loss, so a link stays silent long after the network is back. We give up on a
peer that has acknowledged nothing for 4 s (`TCP_USER_TIMEOUT`), and dial afresh. Seconds of silence beyond
the cut, at 100 echoes a second:

| the cut lasts | 2 s | 3.6 s | 7 s | 10 s | 15 s |
|---|---|---|---|---|---|
| TCP left alone | 1.2 | 2.9 | 6.1 | 3.1 | 11.4 |
| with the timeout | 1.2 | 0.7 | 0.1 | 0.0 | 0.2 |

The price is that a cut of over about 3 s loses messages (from 424 to 1,328 of 3,200 here, against none).
Every protocol above must bear loss anyway. The small figures are partly luck: a dial repeats its SYN after 1 s
and starts again after 1.8 s, so up to about 1.3 s is to be expected. The first row is the same code without
`set_tcp_user_timeout`. To repeat it, as root:

```sh
cargo build --release -p keel-net --example echo
unshare -n sh -c 'ip link set lo up; sysctl -qw net.ipv4.conf.lo.disable_policy=0 net.ipv4.conf.lo.disable_xfrm=0
  (sleep 3; ip xfrm policy add src 0/0 dst 0/0 dir in action block; sleep 7; ip xfrm policy flush) &
  target/release/examples/echo 100 0 32'
```

Linux applies the same timeout to a peer that is alive but has not read for 4 s. So a paused or badly
overloaded peer is dropped and dialled again too, and loses what was queued for it.

### Socket buffers

On stock settings the first megabyte over a new 150 ms connection took 1.5 s, and a larger first receive
buffer was what mended it. But setting a size turns the kernel's own tuning off, and many kernels cap the
size at 208 KiB, which would hold that link to a few MB/s for ever. So we try the size on a spare socket,
and set it only if 4 MiB is granted. Our kernel has no netem, so the gain has not been measured on Keel.

## The lab's delay

The accepting side delays both directions, so the plain `keel` command feels a wide area without holding any
code to set one up. A new connection pays two round trips, as it would for TCP and TLS: leaving that out
would have hidden the cost of dialling lazily.

Tokio's timer counts in milliseconds and rounds up. We set it against a thread that wakes sleepers in ticks of
250 µs. How late a 30 ms round trip was at the median (`cargo run --release -p keel-net --example echo -- RATE 15 4`):

| | 200 echoes/s | 100,000 echoes/s | CPU at 100,000/s, load included |
|---|---|---|---|
| `tokio::time::sleep_until` | 2.4 ms | 1.6 ms | 5.9 s |
| our thread | 0.7 ms | 0.7 ms | 7.2 s |

A save from another site crosses four links, so tokio's timer would have put 3 to 5 ms on a budget of 12. We
keep the thread. The loser is one line, in `sleep_until` in `crates/net/src/clock.rs`.
The tick has since become 500 µs: see [the servers' CPU](the-servers-cpu.md).

## Threads and queues

Each part (consensus, reads, chunks) has one thread, so a slow read of the disk for one never holds up a vote. (A secondary's
reads part [now shares its network's](work-that-fills-the-machine.md).) Users'
signatures, at about 45 µs each the largest cost of a save, are checked on the network's threads; the ring
then finds the result in the verifier's memory. Votes are not checked ahead, since the ring needs only 2f+1.

One queue for each part would put a vote behind every request that came before it. So a mailbox has three:
the server's own completions, then other servers, then at most 128 messages of clients in each run. Within
the last two, connections take turns, and one with 2 MiB waiting is not read. Nothing is dropped on the way in.

We guessed that an idle server's cost was mostly tokio's workers waking each other. With one network thread in
place of four, an idle primary of the demo fell only from 5.4% of a core to 4.8%. The rest is the protocol's own
traffic: about twelve rings that each certify a heartbeat a second, and ten heartbeats a second to each of seven
peers. So we kept four threads, and the goal of 3% is missed. An idle secondary takes 1.8% and 30 MiB.

## Stopping

A server has no orderly shutdown: a crash must be safe anyway, so it is the only path and every test takes it.
A failed sync, or a panic anywhere but in one connection's task, ends the process.

The demo ties its servers to itself with pipes. Each exits when its standard input closes, and a small shell
removes the temporary folder once the demo and all the servers have let go of another pipe. That holds after
`kill -9`, which no signal handler could.

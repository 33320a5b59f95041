# When a client stops waiting

**Decided:** a client finds a save late by what the network costs, and a read goes down a fixed list of servers.
**Status:** the list holds. The rules for saves are superseded by [a leader on a full link](a-leader-on-a-full-link.md), and the waits of reads by [bounding a read](bounding-a-read.md). **Code:** `client/src/core/save/update.rs`, `client/src/core/read/hedged_request.rs`.

**The problem.** A client normally talks to one server: the leader for a save, its site's secondary for a read.
Either may be dead, slow on purpose, or merely busy. Turning to the others too late lets a liar set the pace.
Turning too early multiplies the load just when the cluster can least carry it.

## Saves

A save is late after what the configured round trips make it cost, plus a slack of 100 to 350 ms that follows the
quicker answers. A late save goes to every member. So, for a while, does every save to that leader: otherwise
it could hurry just the requests that others are timing.

**First rule: one late save makes the client wary of that ring for 10 s** (7c01e94). It was right for a slow leader
and wrong for a slow machine. On an overloaded machine every ring was late at once, so every save travelled seven
times, was forwarded, and was answered seven times, all of which is more load. We noticed it in the bytes: at half of
`peak.toml`, primaries sent 687 MB/s, hedged reads included, while 13 MB/s of small files were being saved.

**Second rule: suspect a leader only of a delay that f other leaders do not share** (668bb11). At most f lie, so the
(f+1)-th worst delay is one that an honest leader has too. It widens the slack, up to 2 s, and makes nobody suspect.
Only the wait *after* the other members were told counts towards it. Otherwise a client that is cut off from three
leaders would feed its own slack back into itself.

Both ran side by side, one run each, on 32 cores that other work kept at a load average of about 300:

| MB/s sent, first rule → second | clients | primaries | median excess of saves, ms |
|---|---|---|---|
| `quiet.toml` | 27.3 → 11.0 | 71.4 → 47.1 | 1,356 → 737 |
| with `slow-signer.toml` | 24.2 → 11.0 | 57.9 → 46.8 | 930 → 717 |
| with `slow-leader.toml` | 15.8 → 7.6 | 46.5 → 36.6 | 434 → 368 |

The waits there are mostly the machine's own, and show only that the second rule is no worse under overload. Its
price is that a slow leader can hide in twice the delay that honest ones show. A client of f leaders or fewer
keeps the first rule.

On a calmer machine, `quiet.toml` with `slow-leader.toml` had a p99 excess of 88 to 181 ms in most 5 s windows of two
runs. It was 634 and 670 ms in the window in which the attack began, and 495 and 560 ms in one later window of each.
Those later spikes are not explained yet; the lapse of suspicion is one candidate.

Considered and not built: showing the members only a sample of saves. The leader sees which ones were forwarded to
it, and would hurry exactly those.

## Reads

A read goes down a fixed list: the site's followers of the ring, its member, a spare secondary, then other sites,
nearest first. A late server stays asked, and the first good answer wins.

- Our first thought was to put the spare before the member, to shield the member. But a spare starts to copy a ring when it is
  asked often, so every hiccup would have set off a copy.
- The slack is learnt from answers, so a secondary that answers just in time can walk it up to the cap. The cap for
  plain reads was 400 ms and is now 120. It doubles for each server that one read has found late.
- A server is passed over after four misses, not one, and then probed with a single read. They once had to be
  [in a row](reading-past-bad-caches.md).
- Hedges have a budget: see [what the load costs](what-the-load-costs.md).

## Three holes found by rereading, not by a test

- A denial carried no freshness, so a liar could answer a fresh read by replaying a denial from before the share.
- "2f+1 say it is invalid" counted any server's word, so three lying secondaries could end a save as unknown.
- After a recovery that lost a header, the ring reaches the same height again with other contents, and a floor of
  heights alone would accept it. The client now compares its floor with where the recovery went on from.

Each has a test in `crates/client/tests/core/`.

## What a client costs

| | |
|---|---|
| a verified 4 KiB read, TLS included, its certificate seen before, 16 at once (`examples/read_cost.rs`) | 19 µs of processor time |
| the same, one at a time, with a sleep and a wake-up for each | 58 µs |
| `keel cp -r` of 10,000 files of 4 KiB over the lab's delays, at a load average of 130 | 4.0 s up, 2.7 s down |

The core has no task of its own. Whoever has an input takes its lock, so an answer is verified on the thread that
read it. We built no version with a channel to compare.

A `keel cat` first took 46 ms of processor time, and we guessed at the checks on the founding document. The profile
showed the TLS library gathering CPU jitter for its seed. Seeded from the kernel alone, it takes 8 ms.

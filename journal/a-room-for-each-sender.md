# A room for each sender

**Decided:** a member stops reading whoever fills her *room* in a ring's pool. That replaces refusing and blaming those who ignore [the rate](one-fair-rate.md).
The rate allows for measured delay unless far more is sent than the rings carry, and a gateway earns what it sends.
**Code:** `consensus/src/rate/{room,connection}.rs`, `machine/src/inbound/queue.rs`, `client/src/core/save/ramp.rs`.

Real runs are `lab/stress/stress.py` in a release build without LTO, on 8 cores of a busy machine. Simulated ones use the driver in [the patch](a-room-for-each-sender.patch),
which applies to cf968556 and has a switch for most variants below. **Each figure is one run of one seed,** unless several are given. A small change moves a simulated p99 by a quarter.

## Why bystanders' saves failed beside a flood

The flooder had ten connections to each server, and each was forgiven 2,048 refusals, after 1.5 s. Until then every save of hers cost a signature check, and the cores were full.
So everyone was late, and everyone got a rate. A rate is a sponsor's share divided among her users, which for 50 users is about one save a second each.
A user who saves at random times then loses the second of two saves that are close together, though her sponsor is far under the share.

| option | verdict |
|---|---|
| Blame sooner | A member cannot know what the others have told the client, so no verdict is sure. A wrong one would cost a gateway 10 s. |
| Refuse before the signature is checked | It still costs a read and a reply, at the flooder's pace. |
| Stop reading when the *author* holds too much | Her next save would stop a gateway that others share. |
| **Stop reading when the connection's account has brought too much** | Chosen. It needs no verdict: her saves wait in her own sockets, which is all that an honest copy suffers. |

A room starts at 512 saves, which is more than a leader's first window, and grows by what was settled in the last 0.8 s. So it never slows a copy on an idle ring.
That alone does little for others, since the leaders' windows keep the cores full. So a room that holds most of its pool shrinks while bystanders are 25 ms later than usual, to 32 saves at least.

| `flood-saves` | median excess, ms | worst p99 |
|---|---|---|
| before | 681 | over 1% failed |
| rooms, with lateness counted from what the members allow a block | 219 | 574 |
| counted from what was usual on the server, with 40 ms tolerated | 72 | 189 |
| from what was usual in each ring, with 25 ms | 32, 19 | 184, 80 |

The first row had less of its cores than the others. In the third the flooder still got 10,000 saves a second certified.

What went wrong on the way:

- **What members allow a block is no baseline.** It includes the delay that the flood causes, and the farthest member.
- **A connection with no known user had no room.** Strangers may use a fifth of a core, which is thousands of saves a second. Every account has one now.
- **A full room makes its own stamps late,** and the rate counted that backlog twice. A burst on an idle ring then had a p99 excess of 1.2 s, where its test allows 1.
- **A ring that stands still** would fill a gateway's room, and stop its saves to all other rings. Such a ring has no rooms.

What is left: a flood that is bound by *reading* never fills the pool, so its room does not shrink. On the simulator's slow processors it adds 0.3 s, and fails nobody.
Two sponsors who each hold under half of a pool keep their rooms.

## Why a ring that carried its load refused saves

A step from idle is a surge, so a rate began. It should then have ended, and three things kept it on a noisy machine:

1. While there was a rate, the time allowed for a block followed the measured delay down at once, and up by 8 ms a second. So it settled at the noise's least.
2. It ended only after 1.5 s with no save 80 ms late, which noise never gives.
3. One connection's rate started the sponsor's others again, at the bare share.

These are simulated failures. In A, 780 saves a second meet a slow leader at f = 2, and each primary is frozen for 100 ms in 300. In B, four gateways send 1,800, and the freezes last 200 ms.

| | A | B |
|---|---|---|
| before, but for the rooms | 941 | 1,391 |
| measured delay is allowed for, a line saves up two saves, and a light sponsor's rate is higher | 64 | 28 |
| and a rate of twice the share counts as ended, and is not passed on | 2 | 6 |
| and the gateway's ramp | no gateway | 40 |

B's load rises thirtyfold at once, and the ramp holds some saves for over a second.

**Allowing for measured delay always was wrong too.** An overload causes up to 400 ms of it, so witnesses named their rates that much later. The test that kills a leader fell to about 400 saves in time, of 450.
Holding the allowance during the surge gave 501, and 440 after the next small change. It is now held for as long as the surge's peak is over twice the most that the member has settled since.
Three seeds give 603, 580 and 641. The test with a leader that hides the rate gives 534, 484 and 618, where it had 476, 727 and 305.

A ramp of real processes on one core refused nothing until it was past what the core carried, before or after. One ring near its limit showed no clear difference on 8 cores.
So the lower highest loads in the benchmarks are not explained. A surge used to last 4.7 s after a step, which reached past those runs' warm-up. It now ends once the rings have caught up.

## The first second

At ten times 2,300 saves a second, gateways let 11,700 in during the first second, and the p99 wait was 9.2 s. With a ramp for each ring it was 2.5 s.
An earlier ramp was for each *project*, and its 160 free windows let as much in as none.

A crowd has no such cure. Its rate began 70 ms after the surge, but a word to a client costs about 50 µs, and 2,000 clients need two each. On one shared core 6,400 saves got in, which is 3 s of work.

## Words

A member kept a rate for each project that a connection had used in the last minute. After a simulated overload, members sent 10,000 words a second for 300 saves, which kept the saves late.
Now a connection is told only of the projects of its last 3 s, or of its last one. One word lifts all, and there are no more pushes than saves.
Also, a witness no longer answers copies that come after the outcome while there is a rate. One had sent 1,200 such answers a second.
Together these took the gateways' simulated p99 from 4.7 s to 3.9. The simulated crowd gained nothing.

## What was dropped

The simulated rows are of gateways at ten times the load. Their tail is one member whose sockets are seconds behind, while the client keeps to the higher word of another.

| tried | what it gave |
|---|---|
| A target of 400 ms | The crowd's saves in time halved, and noise still failed 800. |
| A gateway fails saves at once while its oldest unanswered one is 0.8 s late | A p99 of 4.2 s against 3.9. Forwarded saves overtake the backlog, and hide it. |
| A late sponsor's share follows her own certified rate | 4.0 against 4.2, and three times the failures under noise. |
| The client takes the lowest word, down to half of the (f+1)th | 3.0 against 4.2. But a liar's word would then count. |
| A further 200 or 300 ms are allowed unless the leader is busy | Hardly fewer failures under noise, and a p99 of 2.2 s against 1.7 just past the limit. |
| A surge starts a rate only at the full target | The first second's p99 rose from 2.8 s to 5.0. |
| Holding a dominant sponsor to the usual delay, for her neighbours' sake | Not built. It would refuse saves that the ring can carry. So beside a hot project nobody fails, but waits grow by more than 300 ms. |

## The targets

These are of the code that was kept. "Carried" is each kind's own ramp: 2,324 a second for gateways, 1,802 for the crowd, and 1,927 at f = 2.

| row | within 2 s, % (90) | p99 wait, s (2) | normal after, s (3) | leaders replaced (0) |
|---|---|---|---|---|
| gateways, 10× | 103 | 2.0, just missed | 2 | 0 |
| impatient crowd, 4× | 109 | 2.3 | 3 | 0 |
| impatient crowd, 10× | 94 | 5.0 | 3 | 0 |
| gateways, 4×, f = 2, a leader killed | 137 | 1.8 | 1 | 3, all in the 2 s after the kill |
| hot project | 85 | 2.4 | 1 | 8 |
| two users | 121 | 2.0 | 2 | 8 |
| hot project, with [RA1](bugs/RA1.md)'s fix | 109 | 1.8 | 1 | 0 |
| two users, likewise | 116 | 1.8 | 0 | 0 |

Every failure came within 1.0 s at p99, as "not saved". Beside the hot project and the two users nobody else failed, but with RA1's fix their p99 excess was 0.43 s in other rings, and 1.1 and 0.57 s in that one.
Before, at two thirds of that load, it was 0.6 and 0.8 s beside the hot project. So allowing for measured delay may have made its own ring worse.

| flood, three seeds | median excess, ms | worst p99 (150) |
|---|---|---|
| small saves | 26, 22, 30 | 169, 139, 196 |
| labels | 31, 27, 19 | 173, 130, 138 |
| large saves | 31, 37, 39 | 66, 85, 127 |

A flood's first 512 saves get into each ring at once. We take that for the rest of the p99. A smaller first room would slow every copy.
A crowd that keeps every save still misses: at twice the load its p99 was 34 s, in a run of nearly this code. [That work outlasts the overload.](one-fair-rate.md#a-crowd-that-waits-cannot-meet-the-targets)

No named duration went, and none came. Credit, the door and the probes had gone already, and the refusals had none of their own.
The tests of K29, K36, K45 and K70 still fail as expected. They are of cold reads, a joiner's copy, one slow server and a start on starved cores, which no rate or room reaches.

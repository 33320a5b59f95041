# One fair rate

**Decided:** each member computes a rate from its saves' whole delay, and a client keeps to the word of f+1 of them. What the rate does not allow waits in the client.
It replaces [credit](credit.md), the door and the probes of [crowds and floods](crowds-and-floods.md).
**Code:** `consensus/src/rate/`, `machine/src/inbound/stamps.rs`, `client/src/core/save/turns.rs`. Rule L10 of `docs/inside/leaders.md` states it.

## The problem

Every earlier mechanism began when a server read a save. In an overload the backlog stands before that, in sockets and links, and retries add to it. A model's study measured 35 messages read
for each certified save, against 3.2. It also tried one rate that the leader names, which cured most of that, and left liars, sponsors, copies and the first second open.

## Who names the rate

| option | verdict |
|---|---|
| The leader, in its heartbeat, held to rule L5 | Not built. L5 excuses a leader that certifies 8 MiB of weight a second. Four leaders on one core certify a third of that each, and the leader of a quiet ring far less. They are excused today only by the members' delay, which a working rate removes. So honest leaders would be replaced for doing their job. |
| **Every member by itself, and the client takes the (f+1)th lowest** | Chosen. A witness sees the same lateness as the leader, and all members see the same certified blocks. A liar's word then does nothing, so nobody need be replaced for it. A leader can only bring a rate about by real lateness over 160 ms, for which rules L4 and L5 replace it. A change of leader keeps the rate. No heartbeat changes. |
| The client, from its own waits and a published share | Not built. It needs no stamps and no push. But a client cannot tell a change of leader from an overload, and one that saves every few seconds learns too slowly. |

Independent controllers drift apart if they integrate. So the rate has almost no memory: it is the heaviest sponsor's certified weight a second, divided by the sponsor's heavy users, times a
function of the lateness. The certified rate is the ring's capacity for as long as there is a queue, so it is the integrator, and all members share it.

"Heavy users" is (Σx)² / Σx² over the sponsor's users. If each keeps to the share divided by that, their sum is within the share, whatever their number.

## Stamps

A client stamps each copy with its own monotonic clock, and a connection's quickest copy counts as on time.

- **A median over the requests' authors was our first design, and is unsound.** A lying leader can replay other users' signed requests to a witness, with any stamp, before their own copies come. So the stamps are read
  in the inbound queue, which knows whose *connection* it is, and each sponsor has one vote.
- **The median alone misses one heavy gateway,** whose backlog is in its own line. So a connection's own lateness counts too, against itself only.
- **Stamps also tell a surge from a stall.** After a pause many saves are read at once, but no more were *sent* in any 40 ms. Only a surge starts a rate at once.

## Steps, and what each gave

In the simulator: one ring at f = 1, processors 40 times slower, 400 clients that give up as a gateway does, and a step from 250 to 5,000 saves a second. It carries about 850. One seed each.

| step | the first second's p99, s | the worst second, saves | words a second | leaders replaced |
|---|---|---|---|---|
| a rate once saves are 160 ms late, as target over lateness, pushed at each doubling | 5.3 | 246 | not counted | 1 |
| and lateness foreseen from the pool's length, in a surge | 5.0 | 313 | 3,500 | 0 |
| and the rate smoothed over 0.3 s, with a gain of 0.7 | 3.6 | 476 | 1,000 | 0 |
| and a surge starts it at 32 ms late, at twice the share, with one push at most for each save allowed | 2.3 | 810 | 350 | 0 |
| and it starts at the share itself | 1.9 | 807 | 400 | 0 |

What went wrong on the way:

- **The words were the load.** With 1,000 clients and four rings, members sent up to 24,000 words a second for 1,500 saves.
- **The last of a backlog are the latest,** when a new save would no longer wait. Their waits kept the rate at an eighth while the ring stood idle. So a measured wait is capped by the time that the pool would take to clear.
- **Smoothing the rate itself** held a burst on an idle ring back: it began at 7 saves a second, and took 1.3 s to reach what the ring certified. Its p99 excess was 1,228 ms, where the test allows 1,000. Only the multiple is smoothed now.
- **"No certificate for a second" is no stall.** On a network that is 2 s late, certificates come in bursts, and no rate ever began. Only the lack of a quorum counts.
- **A quick verdict accuses the honest.** With 32 refused saves a second as the limit, two of the simulator's trials blamed honest clients, after a pause. It now takes 2,048 beyond twice the rate.
- **A user's connections each got her whole rate,** so a job on 100 machines would have had 100 shares. This was found by reading. The rate is divided by her connections.

## Introductions

A client introduced its user to each server and ring after 2, 4, 8 s and so on, so a user who saved seldom sent one for each save. Now an answer that shows a right ends that, until the connection ends.
In the trial above, 400 clients sent 0 to 1 reads a second for 850 saves. An operation that is 2 s late for no known reason starts them again, since a shared connection's known users may all have been revoked.

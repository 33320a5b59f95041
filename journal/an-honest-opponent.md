# An honest opponent

**Decided:** the adversary wraps the machines that ship, has real keys, and changes only their messages.
**Status:** holds. The client's suspicion of leaders, below, is superseded by [a leader on a full link](a-leader-on-a-full-link.md). **Code:** `adversary/`.

**The problem.** An attack that is easy to beat proves nothing. Ours must use real keys, be able to win when it has f+1
members, and run alike in the lab and the simulator.

The adversary wraps the shipped machines, and changes only messages. We did not write a second, dishonest primary: it
would fall behind the real one.

- **Forks.** We could have run two whole primaries with one key. But a twin that starts in mid-run would take itself for a
  rolled-back disk, as it should. So the equivocator executes a second chain itself, with half of the requests, and its
  accomplices vote for both. The simulator has twins as well, which run from the start.
- **Lies.** Flipped bits only test that a hash is compared. The liar also invents a small state, proves its false answer from
  that, and signs the header with its own key.
- **The slow leader** adds 100 ms of delay a second until a member complains, and then backs off by a fifth. It also sits on
  any request that nobody has forwarded.

## What the slow leader does

Simulated, 20 saves a second for 60 s, f = 2. The usual timer is imitated by giving our bound 2 s of slack.

| the members' timer | the longest excess after 3 s | deposed |
|---|---|---|
| 2 s, as is usual for PBFT | 2,128 ms | never |
| ours: the round trips and 100 ms | 189 ms | never |

With fixed delays, over 20 rings: 100 ms was never deposed, 150 ms five times, and 200 ms nineteen times.

## The client was the weak point

The members held the leader to about 180 ms, yet saves showed 674. The leader kept each save just short of late. After 10 s the
client stopped showing its saves to everyone, and the leader sat on the next ones.

1. We guessed that comparing the ring with the client's other rings would do. It changed nothing, because those clients
   used one ring. So does a pipeline.
2. Learning no slack from a suspect gave 178 ms, and failed an older test: a slow signer must still earn slack.
3. Now a suspect teaches slack 16 times more slowly, and stays suspect while its usual delay stands out (d4c5031).

## What still gets through

- A client's first save under such a leader is sat on, as is the first after its suspicion ends. That is probably why a save
  showed 462 ms in 60 s at f = 1. For a client that seldom saves, it is every save.
- The search is not perfect. It was deposed in 2 of 20 rings, and in one a save then showed 473 ms.
- Two bad leaders in a row, under `replay_old` at f = 2, made a save wait 2.0 and 2.2 s in 2 of 10 rings.

`cargo test -p keel-sim --test attacks -- --nocapture` prints the figures for every attack, on one seed.

# K40: strained members that kept stalling never replaced a dead leader

**State:** fixed

## How it showed

On a starved machine, a member did not complain of a dead leader for 27 s, and no test reproduced that. The simulator now does. Its members were paused again and again, and after 20 s the leader was killed.

| each member is paused | the network is slower by | the next save, before the fix | after it |
|---|---|---|---|
| for 0.3 s in 3 s, all at once | 0.3 s | none in 70 s | 11.9 s |
| for 0.3 s in 1 s, in turn | 0.3 s | none in 70 s | 12.3 s |
| for 0.5 s in 1 s, in turn | | none in 70 s | 12.0 s |
| for 0.4 s in 0.6 s, in turn | | none in 70 s | 11.0 s |
| for 0.5 s in 1 s, all at once | | 28.6 s | 10.5 s |
| for 0.3 s in 1 s, in turn | | 11.8 s | 7.8 s |

Four other patterns took 2 to 8 s, with the fix and without.

## Cause

A member that has stalled restarts its timers, at most once in 5 s (rule L7). That limit relied on every deadline being shorter. The fix of [G4](G4.md) gave a strained member's deadlines up to 4 s more, which made them over 5 s.
Each restart then came before the deadline that the last had set. So that fix brought back a fault which had been seen before it, and whose first cause the limit had removed.

## Fix

Only the first restart of a duty's timer renews the allowance for strain. We first let no restart renew it. That replaced dead leaders 3 to 5 s sooner, but also honest ones when a network
suddenly slowed by 1.2 s, which [G4c](G4c.md)'s test showed.

The first report also suspected members that skip to a dead leader's view for a stray, and a handover whose votes are lost. Neither was reproduced here, and the starved storm was not run again.

## Cost

In an overload, a leader that has outlasted two restarts gains only about a second from each further one. In [G4b](G4b.md)'s simulated overload, the first and stricter form replaced 12 to 17 leaders,
against 11 to 14, at the same goodput. The final form was compared with no fix in 16 simulated overloads, seed by seed. In the four longest, it replaced 46 leaders against 45, at 51.3 saves a second against 51.6.
In the other twelve, goodput and changes of leader were the same.

## Tests

`strained_members_that_keep_stalling_still_replace_a_dead_leader` in `sim/tests/views.rs`, with the planted bug `overload-a-stall-renews-the-allowance`.

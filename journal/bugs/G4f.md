# G4f: after an overload, a lying leader can delay each client's next save by seconds

**State:** fixed by [credit](../credit.md). The rest describes the earlier code.

## How it showed

Storms 880163, 3200154 and 4000626 failed "saves keep a rate". In each a liar led, and the network or the disks had lately been slow. Saves took 2 to 4 s each. None was lost.
So it was at 6e88ab5e in storms 6004559 and 6006020, in 6200364 of the handovers and in 6304122 of the full disks. Given more time, those four ran to a clean end.

Storm 6002149 of the full disks was traced. Its leader ignores clients. Three of four clients had heard of an overload, sent to it alone, and brought in a witness after 2.4 to 4 s. Each save then took half a second more.
One client paid twice, since an honest witness still spoke of an overload 8 s after the faults had ended. Given more time, the next 54 rounds of saves took 0.4 to 0.6 s each, and the storm ended clean.

Storm 8201788 of the handovers, at b440e34e, was traced too. Two liars led in turn, and served only what a member guaranteed. The last client had been told of an overload at 75.81 s. At 80.69 s it sent a save to the liar s1 alone,
and asked its witness only for the answer. The ring certified 30 more heights, and the client had sent nothing more when the time ran out, 3.1 s later. An earlier client had lost 4.3 s: it waited 2.4 s in the same way, and then
asked only the two liars and a server that had left. No member had said that it kept those saves, so this is not [G4g](G4g.md).

## Cause

Rule L10. A client that has heard of an overload sends a save to the leader alone, and brings in a witness after 2 to 4 s. It believes that for 30 s, or until a save is prompt, so each client pays at least once. The members go on saying it
for twice as long as the delay lasted. In 880163 the liar also kept a member's share full, which costs a save 2 s for its promotion.

## Fix

None. The fix of [G4e](G4e.md) did not mend 880163 or 3200154. A client that forgot sooner, or brought in a witness sooner, would do so in a real overload too, where it hears least. Those copies are what kept [G4](G4.md) from clearing,
so this was not tried.

## Cost

None.

## Tests

`a_leader_that_ignores_a_client_costs_it_little_once_an_overload_is_over` in `sim/tests/views.rs` is expected to fail.

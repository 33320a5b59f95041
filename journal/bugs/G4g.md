# G4g: a save that an overloaded member kept waits up to 8 s more if its answer is lost

**State:** fixed by [credit](../credit.md). The rest describes the earlier code.

## How it showed

Storm 5020483 of the handovers, at ed69f080, failed "saves keep a rate". At 65.20 s a client sent a save to s6, which it took for the leader, and to the witness s0. Both replied `Overloaded`, which says that they kept it, and forwarded it.
s6 lost its seat at 65.38 s, and never answered. The ring went on certifying under an honest leader, and nobody complained. The client sent nothing more in the 5.2 s that were left. Unlike [G4f](G4f.md), this needs no liar.

Storm 7000397 of the disasters, at c4d301e1, is alike, and fails "saves resume" while both rings certify. A client paused as in an overload. Its leader and its nearest member were dead, and its next witness had left the ring.
The second retry reached a member after 11 s, and no answer had come by 15 s.

At 6e88ab5e, storm 6201191 of the handovers repeats the first case. In storms 6002312 and 6002393, and 260 and 6204350 of the handovers, it was the save itself that was lost, to the network or with a leader's power, just before the faults ended.
It held the client's only place in its window, so the next save was not even sent until the second retry. Given more time, all five storms ran to a clean end.

## Cause

Rule L10, in `retry_in_an_overload`. If the leader has kept the save and f witnesses have it, the first retry sends nothing, and the second comes 4 to 8 s later. A witness does not answer unasked.
This is what [G4e](G4e.md) left: no later save of that client overtook this one.

## Fix

None. We tried a second retry after 1 to 2 s, which offers the save again to a leader that has kept it. The test below then passed, but the change was dropped, since it adds to a real overload:

- It failed `a_save_that_overloaded_members_have_queued_is_not_offered_to_them_again`, which holds a rule of [G4](G4.md)'s fix.
- We ran the burst of `a_burst_leaves_no_lasting_overload_on_slow_processors` with three seeds. Two did not change. In the one whose saves waited longest, the trial's count of copies rose from 1.09 to 1.12, and the recovery took 1 s in place of 0.5 s.
  It did not collapse. We did not try it with real processes, where offers and their answers were most of G4's load.

A client cannot tell a lost answer from a save that still waits, so whatever it asks sooner, it also asks in an overload. A member that leaves could tell its waiting clients so. That was not tried, and would not help with an answer that the network loses.

## Cost

Time only. The second retry gets the outcome.

## Tests

`a_save_that_an_overloaded_leader_kept_is_soon_asked_for_again_if_its_answer_is_lost` in `sim/tests/views.rs` is expected to fail. It drops the answer, with no move, and the save takes 5.4 s.

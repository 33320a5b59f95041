# Bugs that the fault tests found

## A liar chose the next leader

- **Symptom.** Four seconds after it was deposed, a lying member led again, and the honest leader was on the bench.
- **Cause.** Members entered the highest view that 2f+1 had asked for. A liar among them asked for a lower one, its own.
- **Fix.** It takes 2f+1 to leave a view, and the ring goes where f+1 asked (de58990).
- **Test.** `deceit_costs_time_only` in `crates/sim/tests/attacks.rs`.

## A liar resigned its way off the bench

- **Symptom.** A leader that had proposed forged blocks led again 3 s later, and saves showed 991 ms of excess.
- **Cause.** It resigned before it was deposed, and so sat out as briefly as a member that had restarted.
- **Fix.** An invalid proposal earns the full time.
- **Test.** `a_liar_that_resigns_is_not_soon_back`, in the same file.

## A slow leader outlasted the client's suspicion

- **Symptom.** Ten seconds into the attack, saves showed 680 ms of excess.
- **Cause.** The client learnt the leader's delay as usual, and went back to telling only the leader.
- **Fix.** See [an-honest-opponent.md](an-honest-opponent.md).
- **Test.** `a_leader_that_searches_keeps_its_place_only_by_staying_within_the_bar`, in the same file.

## Clients that never read took a secondary past its memory

- **Symptom.** A secondary that was set to 256 MiB reached 370.
- **Cause.** Unread replies had a pool of 256 MiB, whatever the setting.
- **Fix.** The pool is a quarter of the server's memory (1ab8e3c). The same flood then reached 149 MiB at most.
- **Test.** `floods_and_deaf_connections_stall_nobody_and_take_bounded_memory` in `crates/cli/tests/cluster/hostile_clients/`.

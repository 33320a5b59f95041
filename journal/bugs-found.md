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

## Receipts were not renewed after a handover that the client had not heard of

- **Symptom.** A large save ended as unknown after 30 s, with every member saying that a signature did not verify.
- **Cause.** A signer was wiped and got a new key between the receipts and the update. The client counted only
  refusals made in the epoch that it knew, and a refusal carries no handover to learn from.
- **Fix.** Refusals of a later epoch count too. The new claim is then answered with the handover (d8e92c3).
- **Test.** `the_receipt_of_a_member_that_lost_its_disk_is_replaced_after_the_handover` in `crates/sim/tests/content.rs`.

## A power cut could undo a repair

- **Symptom.** Twenty seconds after the scrub had fetched a member's damaged chunks, they were still not safe on its disk.
- **Cause.** The depot synced only when a receipt was waiting.
- **Fix.** Whatever it writes is synced within a second.
- **Test.** `the_scrub_mends_chunks_that_nobody_reads`, in the same file.

## Members asked each other for an empty file

- **Symptom.** In the trace of another failing test, members were fetching a chunk in the catalog, which has no content.
- **Cause.** No chunk is stored for an empty file, yet the census looked for one. A census that misses a chunk
  collects nothing, so one empty file would have stopped collection in its ring for good.
- **Fix.** A walk of empty content names no chunk.
- **Test.** `an_abandoned_upload_is_collected_by_the_rings_time_and_by_no_clock`, in the same file, now saves one.

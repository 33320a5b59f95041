# Bugs that the fault tests found

**Decided:** each bug that a fault test finds is listed here, with its symptom, cause, fix and test.
**Status:** a running list. An entry names rules and tests as they were on its day, and some have gone since. Files have their present names.

## A liar chose the next leader

- **Symptom.** Four seconds after it was deposed, a lying member led again, and the honest leader was banned.
- **Cause.** Members entered the highest view that 2f+1 had asked for. A liar among them asked for a lower one, its own.
- **Fix.** It takes 2f+1 to leave a view, and the ring goes where f+1 asked (de58990).
- **Test.** `deceit_costs_time_only` in `crates/sim/tests/attacks.rs`.

## A liar resigned its way out of a ban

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
- **Cause.** The chunks part synced only when a receipt was waiting.
- **Fix.** Whatever it writes is synced within a second.
- **Test.** `the_scrub_mends_chunks_that_nobody_reads`, in the same file.

## Members asked each other for an empty file

- **Symptom.** In the trace of another failing test, members were fetching a chunk in the catalog, which has no content.
- **Cause.** No chunk is stored for an empty file, yet the reconciliation looked for one. A reconciliation that misses a chunk
  collects nothing, so one empty file would have stopped collection in its ring for good.
- **Fix.** A walk of empty content names no chunk.
- **Test.** `an_abandoned_upload_is_collected_by_the_rings_time_and_by_no_clock`, in the same file, now saves one.

## A ring stopped for good after a restart during a change of view

- **Symptom.** In about 1 storm of 500, with f members silent, the others waited for ever for a view to begin.
- **Cause.** A member does not time a new leader until 2f+1 have entered the view, and after a restart it left itself
  out of that count.
- **Fix.** It counts itself (53939a3).
- **Test.** `a_leader_that_restarts_before_its_view_begins_helps_to_give_it_up` in `crates/sim/tests/views.rs`.

## After a storm, a liar could hold every save for 2 to 10 s

- **Symptom.** In about 1 storm of 400, a healed ring missed its rate.
- **Cause.** Failed leaders had stretched the timeouts up to 16 times, and it took over two minutes of calm to undo
  that. The ring then went home, or began an epoch, under a lying leader who used all of it.
- **Fix.** Each member times blocks from its own prepare vote, which the leader's delays do not touch, and drops the
  stretch after 750 ms at the usual pace (d312b9d). A new epoch drops it too.
- **Test.** `timeouts_shrink_as_soon_as_votes_flow` in `crates/sim/tests/views.rs`.

## Each failed leader after a long storm cost 10 s

- **Symptom.** In 1 storm of 1,500, no save ended within 15 s of the healing.
- **Cause.** The same stretch, with no progress in between to end it. It multiplied a bound that already allowed for
  slow signers, and was doubled again for a new view.
- **Fix.** It is an extra 0.4, 1.2 or 2.8 s (91b3de4). The price: a network that is more than 2.8 s slower than its
  configuration says keeps changing leaders.
- **Test.** `even_the_longest_timeout_lets_saves_resume_within_five_seconds` in `crates/sim/tests/views.rs`.

## An honest member never voted again

- **Symptom.** In 1 storm of 2,000, with no liar, the ring ran on with no vote to spare.
- **Cause.** The member heard 2f+1 complaints and entered the next view. The others missed them, and the leader
  recovered.
- **Fix.** The others skip to their leader's next view to collect such a stray, less and less often for any one member
  (187ebdc).
- **Test.** `a_member_that_is_alone_in_a_later_view_is_fetched_back` in `crates/sim/tests/views.rs`.

## Honest servers were accused

- **Symptom.** In about 1 storm of 200, a member reported an honest one as misbehaving.
- **Cause.** There were three. A bad block fetched from a liar was blamed on the leader. A leader that crashed before
  it synced a proposal, and made another, was called an equivocator. An answer to a question asked before a restart
  was blamed for naming an unknown epoch.
- **Fix.** Only a proposed block is held against the leader, and the other two are ignored (53939a3).
- **Test.** Every storm checks that no honest server is accused.

## A server panicked at every start

- **Symptom.** In 1 storm of 12,000: "an epoch is logged before its promises".
- **Cause.** The server was wiped, copied a state of epoch 1, and was killed before its log was synced. At the next
  start it knew that epoch only from the checkpoint, and logged promises on top of it. Then its index was damaged, and
  the log alone could not prove the epoch.
- **Fix.** Every start logs the epoch chain first.
- **Test.** `an_epoch_learnt_from_a_copied_state_outlives_that_state` in `crates/sim/tests/restarts.rs`.

## Nine that were found by reading the ring as an attacker

The storms had missed all of them, since no planned attack sends just these messages. Most of the tests are in
`crates/consensus/tests/member/`. Each fix has a mutant that takes it out again.

| symptom | cause | fix | test |
|---|---|---|---|
| Any server, even a secondary, could crash every primary with one message. | A `SyncInfo` was asked for the last header of a recovery before that was verified, and the accessor panics on any other order. | Ask which epoch it claims to end, which can fail. | `a_recovery_that_rests_on_some_other_order_crashes_nobody` |
| One liar could make every honest leader resign as it took office. | A `NewView` was taken from any member. A liar that withholds its own statement has 2f+1 first, and a leader whose view was begun for it does not lead. | Only the view's leader may send one. | `a_liar_cannot_begin_a_view_ahead_of_its_leader_and_so_make_it_resign` |
| A lying leader could keep a ring for good, and then stop it. | A batch's view was checked only as it was proposed. The leader proposed a handover's header with a false batch, members fetched the true one, and its view, 2^64 - 1, became the next epoch's first. No view follows that. | Check the view of the block that is voted for. | `a_leader_cannot_begin_the_next_epoch_in_a_view_of_its_choosing` |
| A lying leader could fill a member's memory. | The bound counted entries, which may have 64 KiB each, and only in blocks that named the current view. Fetched ancestors name any. | Weigh all that is taken without a quorum's word in a view, up to 128 MiB. The recent past is weighed too. | `a_leader_cannot_fill_memory_with_blocks_that_it_never_proposes` |
| Lying secondaries could slow a member that had to catch up. | Their heartbeats were heard, and each that claimed a later epoch took a turn of its inquiries. | Heartbeats count only from primaries. | `a_secondary_cannot_draw_a_members_inquiries` |
| A member could park a whole frame, 8 MiB, in each of thousands of vote slots. | Votes are kept before their batch signatures are checked, and only the check bounded a signature's Merkle path. | A long path does not decode. Messages kept for the next epoch have a size limit too. | `an_endless_path_does_not_decode` |
| Whoever saw one order of the administrators could take most of a ring's time. | Any request that carried a valid order or proven order had a user's guaranteed share, under any key. | A proven order counts only for its joiners, and an order only until it is carried out. | `an_order_earns_its_bearer_a_share_only_until_it_is_carried_out` |
| One liar could have an honest leader deposed, and starve its users. | Any primary could mark its forwards as guaranteed. They go first, and all senders shared one limit, so an honest member's were dropped. | Each member has a limit of its own. | `a_liar_cannot_take_all_the_room_that_a_leader_keeps_for_guaranteed_requests` |
| When seven leaders stalled together, each in its own ring, some were never deposed. | A server that found three leaders late took itself for the slow one. Only the first to be late drew complaints. | That excuses 3 s and no more. | `leaders_that_stall_together_do_not_excuse_each_other_for_long` |

## A follower blamed honest parents after a recovery that went back

- **Symptom.** After the administrators recovered a ring from a header below a secondary's, that secondary stayed behind.
- **Cause.** It ordered headers by height alone, and a push without blocks did not carry the recovery that would verify it.
- **Fix.** Headers order by epoch first. A later epoch that does not build on our header starts a copy (a0b05ac).
- **Test.** `followers_go_through_a_recovery_even_one_that_loses_their_header` in `crates/reads/tests/reads/following.rs`.

## A member copied a state twice

- **Symptom.** A second copy began just as the first was done. After damage it would have read all content again.
- **Cause.** The consensus part repeats `Behind` until it is answered, and a repeat crossed the answer.
- **Fix.** The reads part ignores a `Behind` for 200 ms after a `Copied` (25cdff8).
- **Test.** `a_wiped_member_copies_the_state_and_all_content_across_a_handover` in `crates/reads/tests/reads/copying.rs`.

## Leavers deleted a file that their successors did not have yet

- **Symptom.** In about 1 storm of 2,000, a large file that had been saved was left on fewer than 2f+1 disks. With two
  seats moved at f = 1, the only copy could be a liar's.
- **Cause.** A joiner takes stock before it asks for its seat. A file saved after that rests on the old members'
  receipts, and the joiner fetches it in the background. The leavers deleted their copies at the new epoch's first
  certificate.
- **Fix.** Members take stock again when someone leaves, and say so in their heartbeats. A leaver deletes only once 2f+1
  have, and until then is asked for chunks that no member has.
- **Test.** `leavers_keep_a_recent_file_until_their_successors_have_fetched_it` in `crates/sim/tests/seats/`.

## A leader kept a member behind for ever by feeding it a fork

- **Symptom.** In 1 storm of 3,000, an honest member never caught up after a restart.
- **Cause.** A member does not fetch blocks while the leader's proposals keep coming. The leader's twin kept proposing
  on a fork.
- **Fix.** Proposals stamped later than a certificate that they did not reach no longer put off the fetch.
- **Test.** The storms, which demand that every honest member is fit to vote again.

## A ring seated a key that its owner had not synced

- **Symptom.** In 1 storm of 4,000, a ring with one faulty member and one joiner never had a quorum again.
- **Cause.** A new voting key was logged, but nothing synced it before the first vote. The joiner asked for its seat
  and was killed, and came back without the key that the ring had seated.
- **Fix.** A new key is synced at once, and no epoch is asked for until it is.
- **Test.** `a_new_key_outlives_a_crash_just_after_it_was_asked_for` in `crates/sim/tests/restarts.rs`.

## A ring stopped for good when all its members were replaced at once

- **Symptom.** Draining all four founders left the new members asking each other for a copy every two seconds.
- **Cause.** A joiner trails the ring a little, so only the leavers held the handover's block, and members fetch only
  from members. The content of the last saves could have gone the same way.
- **Fix.** At most f members leave in one handover. The plan gives them up one at a time.
- **Test.** `more_than_f_members_cannot_leave_at_once` in `crates/sim/tests/seats/`. It was found by
  `a_cluster_grows_and_shrinks_until_no_founder_is_left` in `crates/cli/tests/cluster/operations.rs`, whose log also showed a
  leaver erasing its key when the first of its rings had gone on without it. It now waits for the last.

## A leader that dropped half its messages kept its place after a storm

- **Symptom.** In 1 storm of 5,000 (seed 35894 at f3dc78a), saves took 0.5 to 1.8 s each after the healing, and the
  ring missed its rate. Only one of the three honest members complained.
- **Cause.** A stretched timeout ended only when every timed block was brisk, and blocks that must be fetched never are. The
  seed stopped failing with unrelated changes, so we showed this in a scenario: a save took 3.3 to 4.4 s, and now takes 0.9.
- **Fix.** One brisk block ends the stretch (a9a8810).
- **Test.** `a_leader_cannot_keep_its_backoff_by_making_some_blocks_slow` in `crates/sim/tests/views.rs`.

## A writer's floods deposed honest leaders

- **Symptom.** Waves of 4,000 small saves, sent to the followers, deposed the leader in 6 trials of 6.
- **Cause and fix.** See [a-leader-must-earn-its-place.md](a-leader-must-earn-its-place.md), which has the other bugs that
  the trials found.
- **Test.** `crates/sim/tests/trials.rs`.

## The operator panicked when no member of a child ring answered

- **Symptom.** In 1 storm of 1,000, moving seats panicked during a blackout.
- **Cause.** A child ring is known only from its members, so a later survey can lack a ring that the plan has.
- **Fix.** The operator waits for the next survey.
- **Test.** The storms.

## A restarted member collected the content of a block that it had voted for

- **Symptom.** In the first run of a new scenario, before the collector of small chunks was in use: a second after a
  restart, a member dropped a chunk that only an uncertified block needed.
- **Cause.** Recovery pinned the block's chunks again, but a primary throws away all the actions of its recovery, as repeats.
  Pins are the one action that a restart does not keep.
- **Fix.** They are passed on at the first step, before the chunks part hears of any ring.
- **Test.** `it_is_spared_after_a_restart_too` in `crates/sim/tests/retention.rs`.

## boto3 gave up on a write while leaders died

- **Symptom.** On two crowded cores, a client that waits 0.6 s for each reply ended with a read timeout. Nothing wrong was seen.
- **Cause.** Not confirmed: it did not recur under a lighter load. All of a boto3 client's calls share about 35 retries, and that
  lighter run already had 16 timeouts. The gateway also made each retry slow: it settled the earlier attempt, then read the history
  to learn what it had just been told, and did both again at every further retry.
- **Fix.** A retry whose earlier attempt turns out saved is answered at once, and a settled attempt is forgotten. The test
  lost its shared budget of retries at the same time. A review found that less strict, so the budget is back.
- **Test.** `test_a_counter_is_exact_while_leaders_die` in `crates/s3/tests/test_faults.py`.

## A child ring's members took their own vote for a rolled-back disk

- **Symptom.** In 2 storms of 150, saves did not resume after a split: honest members had given up their keys.
- **Cause.** A new seat has no log, and was shown the certificate of the split with its own vote in it.
- **Fix.** A seat looks for lost votes only in its own ring's quorums. The parent's seat looks in the parent's.
- **Test.** `a_power_cut_everywhere_at_any_moment_of_a_split_loses_nothing` in `crates/sim/tests/splits.rs`.

## A listing went backward across a split

- **Symptom.** In 1 storm of 600, a user saw version 39 of a file, and then a listing with version 33.
- **Cause.** The file was in the child ring. The listing came from the parent's last header before the split, which was at
  the user's floor for the parent and still covered both halves.
- **Fix.** A read refuses any header whose range the client knows to be divided.
- **Test.** `a_listing_of_the_undivided_ring_is_refused_once_the_upper_half_has_moved_on` in `crates/sim/tests/splits.rs`.

## A challenge brought an expired chunk back

- **Symptom.** With one member cut off from new headers, the others collected an expired chunk and then had it again.
- **Cause.** A member fetched whatever it was challenged for and lacked. The stale member asked for the expired chunk, a
  third had not collected it yet, and it spread again with a new lease.
- **Fix.** A challenge only brings the reconciliation forward, which fetches what the member's own state needs.
- **Test.** `a_challenger_that_is_behind_blames_nobody_for_what_has_expired`, in `crates/sim/tests/lost_data.rs`.

## A large save sat idle for up to 20 s after a power cut

- **Symptom.** With every server's power cut three times, one save of 7 MB in 17,300 updates ended as *unknown*. Others took
  13 to 21 s, though small saves were going through again.
- **Cause.** Read from the code, and shown by the tests. Members that had just started answered the offer of a chunk with
  "behind", or were not yet up, and nobody asked them again until the round timed out. That wait was 5 s times the number of
  rounds, and every quick failure during the outage had counted as one.
- **Fix.** A round ends early once more than f members are down or behind, and only rounds that timed out lengthen the wait.
- **Test.** `crates/client/tests/core/uploads.rs`.

## One liar could keep a large save out for good

- **Symptom.** In `audit/machines.py partitions`, two large saves from Tokyo failed at their deadline, one of them 23 s after the
  last partition had healed: six members "could not get the content". The seventh, and the nearest, was lying.
- **Cause.** The partition got every honest member marked as a poor relay. With nobody fit, the nearest member became the entry,
  even one that had already failed to pass the chunk on. Its next failure renewed the marks on all the others.
- **Fix.** When no member is fit, the ring's marks are dropped.
- **Test.** `a_member_that_only_says_it_holds_a_chunk_is_passed_over_even_when_all_others_were_blamed` in
  `crates/client/tests/core/uploads.rs`.

## A restarted follower blamed an honest witness

- **Symptom.** Seeds 3044, 7573, 28514 and 30821 of the simulator: "the honest are not accused: s8 accuses s6: it is of epoch 1,
  not epoch 0". The witness was then shunned for 64 s. No answer was wrong.
- **Cause.** A follower that knew epoch 1 asked a witness for its tip, lost power, came back knowing only epoch 0, and asked
  again. The answer to the first question arrived and was taken for the second's. It rightly left out the handover, so it could
  not be verified. The first guess, that a sender forgot an epoch change, was wrong. By the code, an offer of a copy had the same flaw.
- **Fix.** A tip that leaves out epoch changes that we lack is ignored. A liar gains nothing by it that silence would not give.
- **Test.** `an_answer_to_what_was_asked_before_a_restart_blames_nobody` in `crates/reads/tests/reads/following.rs`.

## The simulator held a save against members that had not ordered it

- **Symptom.** Seed 5709 broke "saved content is on 2f+1 disks": two of epoch 1's four members lacked a large file.
- **Cause.** The checker. The file was ordered in epoch 0 on the receipts of s1, s2 and s3, and then s6 took s1's seat. The
  user heard of it late, under a certificate of epoch 1, and the checker took that for the epoch of the save. s6 had
  fetched the file but not yet synced it. The leaver had not yet deleted anything, as rule M3 demands. Told a moment
  before the handover, the same save on the same disks would have passed.
- **Fix.** The checker starts from the epoch of the block that holds the request. And every storm now ends with a demand
  that it did not make before: within a minute, 2f+1 of the *present* members have every saved file.
- **Test.** `a_save_that_is_told_of_after_a_handover_rests_on_the_members_that_ordered_it` in `crates/sim/tests/seats/`.
- **Test.** `a_save_that_is_told_of_after_a_handover_rests_on_the_members_that_ordered_it` in `crates/sim/tests/seats/moves.rs`.

## A ring that prepared for long without committing stopped for good

- **Symptom.** Seed 12234: after the network had healed, leader after leader was deposed, and nobody else voted for its blocks.
- **Cause.** For 19 s, five of seven members got no prepares. The other two took locks, nothing was certified, and each view built
  on the last one's lock. Members ignored proposals and votes more than 512 blocks past their highest certificate. Once the lock
  stood at that limit, height 515, every block that could extend it was ignored, so no certificate could ever raise the limit.
- **Fix.** The 512 blocks count from the lock when that is higher. A lock takes a quorum, so liars alone cannot move the limit.
- **Test.** `saves_resume_however_far_the_locks_have_run_past_the_certificates` in `crates/sim/tests/views.rs`.

## An erased key stayed on disk

- **Symptom.** Found by reading. A server that had "erased" its voting key still had the seed in its log's files.
- **Cause.** Forgotten records stay in the live segment, and old segments are kept for reuse.
- **Fix.** `Shred` closes the segment, and removes every file that held an earlier record once it is forgotten.
- **Test.** `no_disk_keeps_a_key_of_the_catalogs_last_epoch` in `crates/sim/tests/keys.rs` searches the files' bytes.

## One liar could make every honest member erase its voting key

- **Symptom.** Found by an attack in the simulator. Every ring stopped, and `recover` found no member to go on from.
- **Cause.** A member took any vote of its own that a seat did not remember as proof of a rolled-back disk. A child ring's early
  epochs are its parent's, and a new seat remembers nothing, so any vote from the parent would do.
- **Fix.** The vote must be from an epoch of the seat's own ring.
- **Test.** Both in `crates/sim/tests/seats/lost_votes.rs`.

## A member that was replaced while it was cut off never found out

- **Symptom.** With real processes. It stayed in its old epoch, and `rebalance` waited for it for ever.
- **Cause.** A member asks for news only when a heartbeat says that there is some, and nobody sends heartbeats to a former member.
- **Fix.** A member asks each silent member where the ring stands, once a second. A move gives its order to every joiner that answers.
- **Test.** `a_member_that_was_replaced_while_it_was_cut_off_finds_out_and_can_join_again` in `crates/sim/tests/seats/absences.rs`.

## Retired administrators could take over any ring

- **Symptom.** Found by reading. With no server's help, their recovery was taken by the catalog, and so by every client.
- **Cause.** A proven order was checked against the chain of changes that it brought itself.
- **Fix.** See [keys-that-are-stolen-later.md](keys-that-are-stolen-later.md).
- **Test.** `retired_administrators_cannot_recover_a_ring`, in the same file.

## A conditional S3 write could apply twice

- **Symptom.** Found by reading. A slow first attempt applied after its retry had, if its condition held again by then.
- **Cause.** Only retries looked for their call in the object's history.
- **Fix.** A first attempt with a condition looks too, as far back as when it was signed.
- **Test.** `test_a_first_attempt_that_its_retry_overtook_applies_no_second_time` in `crates/s3/tests/test_conditions.py`.

## A deleted working directory cost a server its index

- **Symptom.** The server panicked as it started.
- **Cause.** The index's library panics without a working directory. We took that for damage, and set a sound index aside.
- **Fix.** `keel serve` leaves its working directory if it was given an absolute path. Otherwise it stops, and says why.
- **Test.** `a_deleted_working_directory_is_not_taken_for_a_damaged_index` in `crates/cli/tests/cluster/bad_input.rs`.

## After a split, the S3 gateway could go by an old state of versioning

- **Symptom.** Found by reading. A version could be given the id `null` although versioning was on, and deleting `null` would erase it.
- **Cause.** The gateway took its read of the state to be as new as the version that it had just seen. That holds within one ring. After
  a split the two can be in different rings, and any secondary may answer for the state with an old header.
- **Fix.** It checks that the header is late enough, and else reads fresh.
- **Test.** `test_versioning_holds_across_a_split_when_the_secondaries_replay` in `crates/s3/tests/test_across_sites.py`.

## A restart held up fresh reads for a second

- **Symptom.** In a rolling restart, saves were on time, but fresh reads near the restarted primary took up to 1,130 ms.
- **Cause.** It handed over the rings that it led, but not the secondaries that it fed. They left only when a witness showed that it trailed.
- **Fix.** A server that is about to stop tells its children, and takes no new ones.
- **Test.** `the_children_of_a_server_that_stops_have_left_it_by_then` in `crates/sim/tests/seats/`.

## Status took a handover for a lost quorum

- **Symptom.** During a drain, `keel status` showed "no quorum" for a ring that was saving, and exited with 8.
- **Cause.** One member had answered from the new epoch, and the others a moment earlier from the old.
- **Fix.** If all servers answer and something needs attention, it looks again after 1.5 s. The second look can meet another handover.
- **Test.** None: the moment cannot be held still on real servers.

## A child stayed for ever with a parent that replayed

- **Symptom.** Under `bad-caches.toml` at peak the worst p99 of plain reads was 508 ms, and in the simulator most reads went to the ring.
- **Cause.** The parent dropped half of its pushes, and its child mended each gap too soon to trail by the 400 ms that made it move.
- **Fix.** A parent that keeps skipping, or trails by 100 ms twice, is left. See [the entry](reading-past-bad-caches.md).
- **Test.** `a_secondary_that_replays_or_feeds_late_slows_no_reader_of_its_child` in `crates/sim/tests/trials.rs`.

## Colluders turned themselves in

**Symptom.** The lab's test in which f+1 members fork a ring failed every time: there was no fork. **Cause.** Members had
learnt to complain of a leader that evidence convicts. The honest machines inside the attackers heard that evidence too, and
helped to depose their own leader within 100 ms. **Fix.** An equivocator no longer lets its machine hear evidence. The test
is unchanged.

## An entry member that passed nothing on was never blamed

- **Symptom.** Once large files went down a chain, a save through an entry member that dropped every chunk had not ended after 130 s.
- **Cause.** The entry kept its place unless more than f of its hops failed, and in a chain it has one.
- **Fix.** It is blamed too when all its hops fail. And a member waits only for its planned source, so no circle of members can wait for each other.
- **Test.** `relays_that_drop_chunks_cost_time_and_are_then_passed_over` in `crates/sim/tests/content.rs`, which found it and is unchanged.

## Full members took small content

- **Symptom.** With every disk nearly full, a large save was declined and a small one was saved.
- **Cause.** Only the leader looked at its disk. The others took the request in, and could propose it as leaders.
- **Fix.** A full member declines content from a client, and takes it only from another member.
- **Test.** `small_content_goes_past_a_full_leader_and_is_declined_once_all_are_full` in `crates/sim/tests/content.rs`.

## A gateway forgot what its user had seen

**Symptom.** The independent check saw `PUT 57; GET 57`, a restart of `keel s3 --max-stale`, and then `GET 54`. And after
`PUT 8`, `keel cat --max-stale` gave 5. **Cause.** The gateway neither read nor wrote the floors in the user's profile. It made up
for that with one fresh read for each bucket, which covers one ring, and a split project has several. **Fix.** It recalls the
profile before each request and writes it before each answer, with one write for all that wait (`client/src/floor_store.rs`).
**Test.** `test_gateways_and_commands_of_one_profile_never_show_less_than_each_other`.

## A liar kept the long timeouts that a storm had left

- **Symptom.** Seed 61716 (at 34777a2): after its storm, a `replay_old` liar led and kept its place, members fetched blocks over and
  over, and each save took 2 to 3 s. No answer was wrong.
- **Cause.** Five leaders had failed in the storm, so three honest members had stretched their bound by 2.8 s. The other two had
  restarted and complained all along, but with f liars it takes every honest member. The stretch was to end when a block was
  certified at the usual pace, or by one step in 33 s. The liar dropped half of its proposals, so hardly a block was quick: the
  evidence that would end the stretch was in the hands of the one who gained by it.
- **Fix.** The stretch no longer moves the bound. It is patience, spent while the leader is late, so any leader gets 2.8 s of
  lateness in all (now `consensus/src/pacemaker/grace.rs`). A network that really is slow is now measured (now `consensus/src/pacemaker/delay.rs`).
- **Test.** `a_leader_cannot_keep_its_backoff_by_making_every_block_slow` in `crates/sim/tests/views.rs`, and the planted bug
  `liveness-backoff-is-never-spent`. The fix changes the seed's course, so its passing now shows little.

## A slow leader starved a ring whose members were short of cores

- **Symptom.** `peak.toml` with `slow-leader.toml` on one saturated machine: a p99 excess of 12 s, and nobody was deposed.
- **Cause** (read from the code; the figure matches the 10 s for which the attack sits on a request). Members that could not keep up
  said "busy" to copies of late saves, and so never forwarded them. The leader sits on whatever nobody forwards.
- **Fix.** Members refuse copies only when the leader too says that it is busy, and the next in line takes them even then.
  Clients send that one member most of their copies: see [a-leader-must-earn-its-place.md](a-leader-must-earn-its-place.md).
- **Test.** `beyond_a_ration_a_suspects_saves_go_to_one_witness_and_then_to_all_if_late` in `crates/client/tests/core/updates.rs`,
  and `under_overload_only_the_next_in_line_takes_copies` in `crates/consensus/tests/member/watch.rs`.

## A ring that was joined again at once lost its nodes

- **Symptom.** Found by reading, and then shown by a test. A server left a ring and copied it again within ten seconds, and its
  new checkpoint and all the ring's nodes were deleted.
- **Cause.** Once the vote log had a thread of its own, a sync no longer woke the ring's lane. So the order to delete lay there
  until the next checkpoint, and the copy, in another lane, overtook it. The simulated disk deletes at once, and could not show it.
- **Fix.** Leaving is noted on the caller's thread, and a later copy or checkpoint calls the deletion off.
- **Test.** `a_ring_that_is_joined_again_at_once_is_not_deleted_for_having_been_left` in `crates/store/tests/store/nodes.rs`.

## After a recovery that went back, a checkpoint was confirmed and not stored

- **Symptom.** Found by reading. A server whose checkpoint lay above a recovery's cut came back from a restart with the lost state.
- **Cause.** Checkpoints were ordered by height alone. Behind that lay a second fault: the collector had retired nodes which the
  lost state lacked, and which the recovered one needed.
- **Fix.** They are ordered by epoch first. When a checkpoint's header turns out to be lost, the collector takes back what it retired.
- **Test.** `a_recovery_that_goes_back_brings_dead_nodes_to_life`, in the same file.

## The cache missed a chunk while it gave it a second chance

- **Symptom.** `the_cache_is_bounded_and_keeps_what_is_read` failed once on a crowded machine. The test is unchanged.
- **Cause.** A survivor's entry was removed before it was written again. **Fix.** The new entry replaces the old one.

## One joiner's refusal ended a replacement, and a drained server was seated again

- **Symptom.** In the independent check, `replace` ended on a liar's "is busy". And after a drain and a `replace`, `remove` found a seat.
- **Cause.** The first refusal was an error. And a drained server, being empty, looked like the best place for a seat.
- **Fix.** A joiner is asked again for five seconds, and then `replace` plans without it. A server that once had seats and has none
  comes last, and the plan says so if it is needed all the same.
- **Test.** `a_joiner_that_refuses_is_asked_again_for_a_while` and `a_drained_server_is_seated_again_only_if_no_other_can_be` in `crates/sim/tests/seats/`.

## A slow relay took most of an upload's rate

- **Symptom.** One member that passed chunks on 500 ms late made a save of 4 s take 36.
- **Cause.** Only silence made anyone go round a member of the chain.
- **Fix.** The client tries detours (01fed7f). See [moving-large-files.md](moving-large-files.md#going-round-a-slow-member).
- **Test.** `relays_that_are_slow_but_never_silent_are_gone_round` in `crates/sim/tests/content.rs`.

## Uploads failed while every member was working

- **Symptom.** With slow disks, 41 of 50 uploads at once ended in "too few of the ring's members took the content".
- **Cause.** A member's chunks part stood still until its whole queue was written, and a chunk had a fixed 60 s.
- **Fix.** The queue is freed sync by sync (7286162), and the client goes on while it gets further (8a65568).
- **Test.** By hand only: 50 `keel cp` of 12 MB under `keel-lab up --set cluster.sync_ms=500`. It takes two minutes.

## Still open: a strained ring is slow to replace its leader

- **Symptom.** In a storm of the independent check, at a load average of 140, two rings saved nothing for 30 s while others did. No answer was wrong.
  Two later storms did not show it, but `audit/run.py corrupt_disk-f1` did on a starved machine: of the three members left, one did not complain
  of a leader that was gone for 27 s.
- **Likely causes,** from the logs and the code. A tick that is 80 ms late restarts all of a member's clocks (now `consensus/src/pacemaker/deadline.rs`), so a strained member
  seldom complains even of a dead leader, and with no fault to spare all must complain within 1.5 s. Two members then seem to have skipped to the
  dead leader's next view to fetch a stray (now `consensus/src/pacemaker/view_sync.rs`), and the rest climbed there one failed view at a time. The other ring had proposed a
  handover as a partition began. Only empty blocks make up for lost votes, and none may follow a handover, so it needed a change of view.
- **Test.** None reproduced it then. [K40](bugs/K40.md) has one for the first cause, and its fix.

## The demo's secondaries outgrew their test

- **Symptom.** Under a flood from clients that never read, a secondary of the demo reached 281 MiB, against a limit of 256.
- **Cause.** Secondaries had come to default to 1 GiB (630ff19), so unread replies alone could take 256 MiB. The demo named no size.
- **Fix.** The demo sets its secondaries to 256 MiB, as they were before. The test is unchanged.
- **Test.** `floods_and_deaf_connections_stall_nobody_and_take_bounded_memory` in `crates/cli/tests/cluster/hostile_clients/`.

## An impatient boto3 gave up on a starved machine

- **Symptom.** At a load average of over 200 on 32 cores, `test_a_counter_is_exact_while_leaders_die` ended in a timeout, and not in a wrong count.
- **Likely cause.** The test gives boto3 0.6 s a request, and boto3 stops retrying after about 36 timeouts. Three clusters side by side all
  failed together, with 46 to 52 timeouts each, and then all passed together, with 3 to 5. With no fault at all, a GET took up to 846 ms.
- **Fix.** None. The test is unchanged.
- **Test.** `audit/bugs/K76.py`, which is expected to fail: see [K76](bugs/K76.md).

## Liars that were caught went on being waited for

- **Symptom.** `cargo xtask sim caches "2 members: Lie"`: followers last trailed 3.1 s after the fault. No answer was wrong.
- **Cause.** The ring changed view to fetch a "stray" that its members had just caught forging. Besides, a follower that had caught its
  parent forging a chunk kept it as its parent, and one push with its blocks left out could send a current follower to copy from the liar.
- **Fix.** Each part remembers its liars across rings (now `machine/src/flow/ban_list.rs`). A current follower asks a second candidate for parent before it copies.
- **Test.** `members_caught_lying_get_no_change_of_view_and_keep_no_children` in `crates/sim/tests/trials.rs`, and
  `a_parent_that_forges_a_chunk_is_left_though_its_pushes_are_true` and `a_parent_that_would_send_us_to_copy_and_then_stall_holds_nobody_up`.

## Two slow followers covered for each other

- **Symptom.** `cargo xtask sim caches "2 of 4: SlowFeed 300"`: a p99 of 377 ms at the site with no member, for good.
- **Cause.** A late server is ranked lower only if another answers in time, and the other that was asked was as slow.
- **Fix.** There, a late read goes next to the nearest member (`client/src/core/read/route.rs`).
- **Test.** `a_site_with_no_member_gets_past_two_followers_that_fetch_late` in `crates/sim/tests/trials.rs`.

## A link was shown the header that had ended an epoch

- **Symptom.** Found by reading. For up to 250 ms after a split, a server could answer under the header that made it, which readers refuse.
- **Cause.** That header's epoch chain already has the next epoch, and epoch chains were what the code that is now `reads/src/serve/recent.rs` compared.
- **Fix.** The older header must itself be of the newest epoch.
- **Test.** `a_link_is_not_shown_the_head_that_ended_an_epoch_once_the_next_has_one`.

## A follower went back to the member that had starved its parent

- **Symptom.** When the secondaries' ranking got a new hash, a follower was still behind three seconds after its site's member began to delay pushes.
- **Cause.** It left its parent, moved up to that member on its word, and then allowed it a doubled lag. The old ids had been lucky in their timing.
- **Fix.** A parent that a follower moves up to is on probation, and may trail by only 100 ms.
- **Test.** `a_parent_that_withholds_or_trails_is_left_within_three_seconds` in `crates/reads/tests/reads/following.rs`, unchanged.
- **Test.** `a_joiner_that_refuses_is_asked_again_for_a_while` and `a_drained_server_is_seated_again_only_if_no_other_can_be` in `crates/sim/tests/seats/moves.rs`.

## A liar could be convicted only once

- **Symptom.** Found by reading. A member that had been caught voting twice, and then changed its key, could do it again and
  still be asked to lead. In the catalog it needed to do nothing, since every epoch changes the keys.
- **Cause.** A conviction lapses with the key, but the first proof against a member kept out every later one.
- **Fix.** A later epoch's proof takes its place (`consensus/src/replica/evidence.rs`).
- **Test.** `a_liar_is_convicted_again_in_a_later_epoch_and_only_once_in_each`, and the planted bug `evidence-only-once`.

## A leader that lay low for five seconds could sit on three saves in a hundred

- **Symptom.** Found by reading, and shown on the client's rule alone: no attacker in the simulator does this.
- **Cause.** Only a relapse within 5 s of a release earned the long probation. One just after that earned 5 s again, so a leader
  could sit on a busy client's open saves, some 300 ms of them, every 10 s.
- **Fix.** Releases are at least 30 s apart, unless the delay turns out not to be the leader's doing (in code that c435e86 removed).
- **Test.** `however_long_it_lies_low_a_leader_sits_on_at_most_one_save_in_a_hundred`, and `watch-lying-low-shortens-probation`.

## A late save went to the same witness twice

- **Symptom.** Under the rash searcher, saves waited up to 1,923 ms around a change of view (`sim trials rashly`, seeds 41, 43, 55).
- **Cause.** Beyond its ration, a client showed a late save to the next in line, even if that one had it already. It was the
  leader's accomplice, and the save reached an honest member only a second later.
- **Fix.** The second witness is another member (`client/src/core/save/update.rs`). The longest wait in 60 seeds is now 1,026 ms.
- **Test.** `a_witness_that_did_not_help_is_not_asked_again`, and `watch-same-witness-twice`.

## An accomplice that took over was trusted at once

- **Symptom.** The rash searcher's p99 excess was 456 ms in seed 0, over the bar of 400. It missed in 9 seeds of 60.
- **Cause.** A client that seldom saves had not been sat on by the first liar, and knew nothing against the second. Each such
  client sent it a save alone, and together those were over one in a hundred.
- **Fix.** Within the ration, saves go to all until a leader that is not the home's has answered eight (in code that c435e86 removed).
  Seed 0 now has 226 ms. **Five seeds of 60 still miss:** see [a-leader-must-earn-its-place.md](a-leader-must-earn-its-place.md).
- **Test.** `so_does_one_that_searches_rashly`, and `watch-successor-is-trusted`.
## A server stopped while its ring was split between two views

- **Symptom.** In the simulator's rolling restart at f = 2, one save waited 1,009 ms. The test printed that, and asserted nothing of it.
- **Cause.** A leader resigned just as the ring was due to go home. Five members began the next view, and two entered the home's.
  The old leader was one of the five, and stopped before the two were fetched, so no quorum was left in either view.
- **Fix.** A server that is asked to stop also waits for strays, within its five seconds. The longest wait is now 321 ms.
- **Test.** `a_rolling_restart_hands_leadership_over_first`, which now holds every wait under 500 ms.

## Still open: a test that passes without its fix

`test_versioning_holds_across_a_split_when_the_secondaries_replay` passed three times of three with the fix to `timeline_until` taken
out, probably because a secondary that replays is soon avoided. With `slow_feed` of 3 s on all eight primaries, and a second
gateway with a profile of its own, a put without the fix did lose its version id, and with the fix none did. But eight such
primaries are beyond the promise, and that test often timed out either way, so it was not kept.

## A member that kept stalling never complained

**Symptom.** In the independent check on a starved machine, three members took 27 s to replace a leader that had lost its disk.
**Cause.** A member that finds its own timer late blames nobody, and starts its clocks again. One that is late every few hundred
ms never gets to the end of any, and its complaint was needed. **Fix.** It also adds up the time for which a quorum was in touch
and certified nothing. No excuse takes that back. And a ring no longer skips to a dead leader's next view to take in a stray.
**Test.** `a_member_that_keeps_stalling_still_complains_of_a_dead_leader`. The second change has none.

## Two liars in a row each had the longest stretch

**Symptom.** Seed 4254: after its storm, six saves took over 9 s. **Cause.** Once f+1 leaders had failed, each further failure
lengthened the time allowed. Two slow liars then led in turn, and each used 2.8 s of it. **Fix.** Each step takes f+1 more failures,
so that one of them is an honest leader's. The drag now covers most of what the stretch was for.
**Test.** `each_step_of_the_stretch_takes_an_honest_leaders_failure`, and the seed.

## A joiner erased the key that it had just offered

**Symptom.** Seed 16019: a ring of four stopped for good. **Cause.** A server that had left was told to join again, asked for its seat,
and lost power. Its record of that order was not synced, so it woke up retired and erased its key. The ring then seated that key. Its
leader was a liar, which would not admit a new one, and two members could not depose it. **Fix.** A joiner asks only once that record
is synced. **Test.** `m1_a_joiner_offers_its_key_only_once_it_cannot_forget_that_it_is_joining`.

## A closed store was still locked

**Symptom.** `damage_to_any_one_file_does_not_stop_a_start` once found its folder locked. **Cause.** Another test was starting a
process, which holds a copy of every open file until it runs its program, and a lock lasts while any copy does. **Fix.** The store
unlocks before it closes. The test is unchanged.

## An honest member strayed twice

**Symptom.** Seed 29458, the one failure in 125,000: a member had not voted 20 s after the storm. The ring saved without it.
**Cause.** It had twice entered a view alone, and since a liar can claim that at will, the others would fetch it only once in 55 s.
**Fix.** Its first turn is free. A third within the minute still waits. **Test.** Only the seed.

## An S3 upload took over 39 s to complete

- **Symptom.** In the last storm (d0c27d9), five tries to complete one upload were each cut off by a killed gateway. It was saved once, and its user never heard so.
- **Likely cause** (read, not measured). Even a first completion searches the object's last hour of versions, in `written` and again in `commit`
  (code that b10fd07 removed), and each try begins anew. The object had over 200.
- **Change** (6b23fe8). It searches only back to the start of the upload. That is less work, but is not shown to be the cure.
- **Test.** `updates_get_answers`, in `audit/machines.py storm`. It was seen once, on separate machines.

## A power cut kept a pack from being rewritten

- **Symptom.** In the audit's storms an honest primary warned that a pack "cannot be read through", and again after each restart. No data was lost, but
  that pack's waste would never have come back. In one such pack, 20 bytes of a label ended at a block's boundary, and zeros followed.
- **Cause.** A discarded chunk was punched out with its label. ext4 frees the hole's whole blocks in its journal, but zeroes the two partial blocks
  at its ends only in the page cache. After a power cut the compactor met bytes that were neither a label nor zeros, and so left the pack alone.
- **Fix.** The hole begins after the label, so the compactor steps over whatever is left of the chunk. A sync after the punch would only have made the window shorter.
- **Test.** `a_pack_is_rewritten_after_a_power_cut_has_left_the_end_of_a_hole_as_it_was`.

## A new epoch's leader was blamed for the last leader's block

- **Symptom.** Found by reading. A member took a leader for a liar, though that leader had proposed nothing.
- **Cause.** An invalid proposal was blamed on the present leader if its view had the present number. But each epoch numbers its own views, and an epoch can end while a worker executes the block.
- **Fix.** The epoch must match too.
- **Test.** `an_invalid_block_of_an_epoch_that_has_ended_is_not_blamed_on_the_next_epochs_leader` in `crates/consensus/tests/member/offload.rs`.

## A recovery waited for members that balancing had replaced

- **Symptom.** In a storm with a policy for balancing, `keel admin recover` had not ended 75 s after it had recovered every ring, and was interrupted.
- **Cause.** The command waits until each ring has the very members that it chose. Within 25 s of the recovery, the catalog had moved seats of three of those rings.
  The command would have waited for five minutes, and then reported a failure.
- **Fix.** Once a recovered ring is in a later epoch, the command waits only for that epoch's certificate, and for the joiners that are still members.
- **Test.** `a_recovery_ends_though_a_joiners_seat_moves_on_before_the_operator_has_seen_it_vote`.

## A ring that had outgrown its limit was not split for an hour

- **Symptom.** On a crowded machine, a test's ring of 1.2 MB did not split at its limit of 1 MB. It happened again in one of five runs with slower syncs.
- **Cause.** A member takes its ring's size from the last reconciliation, and adds later saves. A save was in neither sum if it landed behind the reconciliation's walk, or came while the
  result waited for a sync. The size then stayed too low until the next reconciliation, an hour later. In the simulator, members were 8 to 20% short. No content was at risk,
  since the collector has its own rule for such saves.
- **Fix.** The reconciliation adds the saves that land behind it, and says up to which height it has counted. The member adds the blocks above that height.
- **Test.** `a_rings_size_includes_what_was_saved_during_its_reconciliation`. The test that failed is unchanged.

## `split --at` succeeded, though the ring was cut elsewhere

- **Symptom.** In a full storm, two commands split one ring at different names at once. Both exited with 0, and both printed the boundary of the one that won. No data was at risk.
- **Cause.** The command waited only for the child ring to appear, and the child ring's number does not depend on the boundary.
- **Fix.** The command compares the child ring's first key with the name that it was given. If they differ, it fails and asks to be run again.
- **Test.** `a_split_fails_if_another_has_cut_the_ring_elsewhere_first`. The audit now checks the printed boundary too.

## Two tests that failed now and then, through their own fault

- **The commands' model said that a reader saw part of a move.** It was a stale listing in the run's first moments, which showed two of the three files that the set-up had saved one by one. That is a right answer.
  Each owner's profile now lists them fresh once, before the steps begin. The rule and the steps are unchanged.
- **The audit of a killed lab found its servers' folders locked.** The test took a process for dead once its first thread was a zombie. It now waits for the other threads too.

# B13a: a ring whose members start together waits a minute for a silent one

**State:** fixed. See [the later rule](../resuming-on-evidence.md). What follows is from before it.

## How it showed

After the fix of [B13](B13.md), storms 172, 178, 10170, 10174 and 11434 failed their checks of liveness. In the first four, members had restarted together, and a liar answered no SYNC. A member that stays down has the same effect.
Promise P34 says that a ring resumes within seconds once enough members are back. Here it takes a minute. No save is lost, and no answer is wrong.

## Cause

Rule R1 waits 60 s for a silent member unless 2f that are in touch have answered. The members cannot tell a power cut from B13's case, in which their disks are old and only the silent one knows better.

## Fix

Members whose processes restart without a reboot no longer wait, since they can tell that they have lost nothing: see [B13b](B13b.md). After a reboot nothing tells a power cut from a snapshot
([protocol.md](../../docs/protocol.md#restarts) has the proof). A right answer ranks above time, so the wait stays there, and at a ring's first start.

Tried: a wait as long as the disk's last header is old, since a disk can lack only what was signed after that. The ring then resumed within seconds of a short power cut. But with snapshots that were a moment old, version 1 was
saved a second time. Any wait that is shorter for some disks brings B13 back for those disks, and a long power cut would still cost the minute.

Not waiting in a ring where nobody has voted has the same flaw: copies from before the first start look just like that. Left to try: a server that has been running since before a ring was founded cannot have lost a vote
in it, and so need not wait. That would help only rings that are added to a running cluster.

## Cost

Some storms now miss their limits, which are unchanged. At first the storms excused that, which made them less strict. Now such a seed fails under a name of its own (`check_liveness` in `sim/src/storm/healed.rs`), so `cargo xtask sim` reports it,
and the tests take it for an expected failure. To be counted as this bug, an honest member must have been waiting during the check, in a ring with a member that lies or is down, and must have sat out the whole minute,
which it reports as `gave_up_on_silent_member`, or must still have been waiting when the check failed. A liar that is nearly silent can end the wait at any time (`heard_from_enough_members`), and until then the
member's other rings wait too, for up to 10 s ([K59](K59.md)). Everything that was late must need a ring that was held up in one of those ways. Each such ring is checked again once it is free, with the same limit, and the storm runs on, so that any other failure comes first.

At first a wait in any ring excused all. That hid a planted bug which held the other rings for 40 s, and the storms now catch it. They also catch a member that waits for ever. Then the checker still took a member's word for when its wait ended,
so one that went on waiting after all had answered passed for this bug in storms with a liar. Now the simulator notes the answers that it delivers (`sim/src/check/sync_answers.rs`), and excuses nothing if a member waits for 2 s more
once it has enough. It does not count the answers of a server that the member has accused. A wait from before a member's last start no longer counts either.

Storms 3200138 and 3200758, and 3100281 and 3100687 of the handovers, had waits that ended early. Printing whom each waiting member had not heard showed that it was only liars.
So it was in storms 5000019 and 5001108. Their waits ended 7 and 10 s into a read that has 10 s, just before the check failed, so they fail under the plain name "what is saved can be read".
So does storm 6005086, at 6e88ab5e, whose waits ended 5.5 s into the read. By then the read's own wait had doubled to 5 s, and it spent that on a silent liar. The next read took 0.4 s.
Storm 6002653 fails as "saves resume": its ring waited the whole minute just after a split, and the checker does not put the new ring's delay down to its parent's wait. Both rings saved within a second of its end.
Storm 7000259 of the handovers also fails as "saves resume", at a15e2044. A power cut came just after two rings had replaced a liar, and before any member had stored that handover. So they restarted in the old epoch, and waited the whole minute for the liar.
The checker looks for a silent member only in a ring's newest committee. Both rings saved within 3 s of the wait's end.

## Tests

In `sim/tests/restarts.rs`: the expected failure `a_ring_resumes_within_seconds_of_a_power_cut_that_one_member_does_not_survive`, and `members_wait_as_long_for_the_intact_one_however_new_their_old_disks_are`,
which catches the planted bug `r1-short-wait-after-a-short-outage`. The checker's own tests are `a_wait_in_one_ring_excuses_another_only_for_as_long_as_it_holds_that_up` and `a_wait_excuses_nothing_once_every_member_has_answered`.

The minute also failed an operator's job at its last step, which is [B13c](B13c.md).

# What the storms of restores found

Every other storm of disasters ends with a restore from backups. That act was new, so we swept fresh seeds from 7800000, and traced one seed that was known to fail. A model did the tracing.

## A forgotten certificate passed for a new one

**Symptom (seed 7700103).** `recover` ended, and saves were then refused as provisional for good.

**Wrong guess.** We suspected the reconciliation, with a split and the leaping epochs. It was right to wait: a child ring had never been recovered, so its register could not be read.

**Cause.** `recover` leaves a ring alone if it shows a certificate beyond every header that a member had prepared at the first survey. The argument was that a withheld certificate's honest signers show it as prepared.
Restored members do not. They copied a later state from a liar while the command watched, and its certificate, from before the restore, counted as progress.

**Options.**
- Compare the certificate's time with the survey's. A skew between the ring's clocks and the operator's would then stop a working ring, or spare a stopped one.
- Demand that f+1 members say that they vote. Then f liars and one slow joiner could have a working ring recovered.
- Chosen: no certificate counts while over f members say that they lack the epoch's key. A member that has forgotten a vote gives up its key, and a working ring gives it another within the watch.

Other changes had meanwhile altered that seed's run, so that it passed by luck. We applied the fix alone to the commit on which it failed: the trace is the same up to the recovery, which now fences the child ring too.
The test is `an_old_certificate_that_restored_members_have_forgotten_does_not_show_that_their_ring_saves`.

## The runbook threw away the backups' last saves

**Symptom (seeds 7800589 and 7800749).** A save that was confirmed 2 s before the backups was gone, or had lost its bytes.

**Cause.** If no secondary can show that the disks are old, the runbook had the operator move `data/log` away, so that the server loses its keys. But up to 10 s of blocks and small files are only in that log.
Few seeds saw it, since it takes a lying follower, and no member with a checkpoint in those 2 s.

**Options.** Admitting the loss in the runbook is no fix. An option of the server would have to be taken out of its service file again, or every start would cost the keys.
Chosen: the operator makes the file `data/restored`. That has the effect of a log which the machine's memory shows to be short, a path that was tested already. The server removes the file at its first sync, which has the erasure of the keys.

The storm follows the runbook, so it now marks the folders. It no longer starts all members without logs, and only a test of `status` does.

## A checker that was wrong

Seed 7800003 had version 1 in the dropped history, and version 1000000001 in the next era. That is rule T2, but the check after a restore keyed versions by their count. It now does so within each era for the files that
were saved after the backups, and is unchanged for all others. Most seeds missed this, since a follower shows the later versions, and the count goes on.

## A read that outwaits its ring (KR31, [fixed since](reading-when-cut-off.md))

Seed 7801003 had a power cut with two silent secondaries at the reader's site. The ring resumed after 5.6 s, and a read that began at the cut still failed at 10 s. A read asks each server once in a round.
In its second round the members said that they were behind, and the silent two then got waits of 2.5 s and more, so no member was asked again.

We saw three cures, and measured none. Asking the members again after each late server can keep a read from the one secondary that would answer while the ring is down. Skipping a secondary that was late fails if it only dropped the request.
Asking it again without waiting for it looks best, but raises the bound of 22 requests a read, so it needs the overload trials.

## The same with a silent member (KR61, [fixed since](reading-when-cut-off.md))

Seed 53195 needs only one silent secondary, since the member at the reader's site ignores the read too. The power cut and the listing came at 8.56 s, the other members last refused it at 11.3 s, and every ring voted by 14.2 s.
The read of the catalog went to the secondary at 11.27 s, and to the silent member at 13.27 s. Its next round began at that same member, at 15.91 s. An honest member was asked at 18.47 s, and answered in 24 ms.

Not beginning a round with the server that ended the last would not be enough. The read of the project's ring went to the secondary at 11.51 s and to the silent member at 14.04 s, and to nobody else before it failed at 18.56 s.
So this needs KR31's cure, for members as well as secondaries.

Two of seeds 870000 to 870599 fail likewise. In 870371 the ring voted at 12.8 s, two secondaries held the read for 2.5 and 3.1 s, and the answer came 69 ms too late.
In 870375 nobody kept the read waiting. A member and a secondary said that they were busy, and the pauses after refusals had grown to 1.5 s and more. So the last 4.6 s had room for three requests:
two to the liars, and one to a member that had just left. A cure must therefore shorten those pauses too.

## A ring that waits holds its neighbours for 10 s (KR62, [fixed since](reading-when-cut-off.md))

In seed 870212 the power cut came at 47.12 s. Ring 1 had two faulty members and a faulty follower, and its roll call did not end, which rule R1 leaves to the operator.
The catalog and ring 2 had enough replies at 52.25 s, but most of their members resumed only at 57.15 s. Rule R2 makes a server wait for all its rings, for up to 10 s, and that is just the time that a read has. So ring 2's listing failed, against P37.

A shorter wait would answer the read, but gives the waiting ring less time to show that the shared log has lost votes. That weakens a rule of safety, so we left it.

## Two limits of the storm itself

**Seed 7801363** fails, since its operator names only primaries. All members were restored, and a lying secondary showed the highest certificate and withheld its state. `recover` stops and says to name that server, as rule F3 wants.
With it named from the start, the seed is clean. A test now shows both steps, and the storm's operator [has since learnt to name it](long-campaigns.md).

**Seed 7801065** takes many minutes of real time, in the wait for a disturbed run of `recover`, while liars fill blocks with junk. A job's result can be taken only once, so if that run has already ended, the second wait lasts all of its 600 s. That is the likely cause, and we did not confirm it. The seed ends clean.

## Members waited for a certificate that only they could make

That test of naming the follower failed at first, on a bug that seed 7801799 later showed too: the second `recover` never ended. The members had seen the follower's certificate, and were to catch up to it before voting (rule R1).
The order lowered that goal to its own header. But that header was only prepared in the backups, so it could become final only by their votes. A member has now caught up once it holds the header that the recovery goes on from.
Dropping the goal altogether would have let a member that is far behind resume with its old state.

# Judging a ring by its certificates

**Decided.** `keel status` and `keel admin recover` take a ring as working only if it certifies a new header while they watch, for up
to 10 s. With a member absent, it must also decide a test request (`admin/src/liveness.rs`). A recovery also uses members that have data and no key (`admin/src/recover/mod.rs`). A move gives up
when its joiners stall (`admin/src/moves.rs`). Only the chosen options were built.
**Status:** holds, but those two tests are no longer enough: a ring also counts as stopped if f+1 members say that its leader holds requests back ([K11](bugs/K11.md)). And the status now [tests every ring](one-verdict.md).

## The problem

With real processes, a ring of seven had two members dead and a leader that said it was busy. `recover` counted five that said they could
vote, and answered that there was nothing to recover. `status` went by the age of the last header, so for 10 s after a quorum was lost
it still said "saving".

| a ring works if | verdict |
|---|---|
| 2f+1 members say so | What we had. One liar defeats it. |
| 2f+1 members attest a fresh nonce | A liar can attest and still not vote. |
| Its last header is recent | It trusts the operator's clock, and is wrong just after a loss. |
| A later survey shows a higher certificate | A liar can hold a certificate back, and show it at the second survey. |
| A later survey shows a certificate above all that was *prepared* at the first | Chosen. Honest signers had prepared whatever a liar held back. |

The price is time. `status` waits for each ring's next header, which an idle ring makes every second, and 10 s if a ring has stopped.
`recover` does not wait for a ring that has too few members without those named as lost.

**A wrong guess.** We took a new certificate for enough, and our first test passed, with a liar that stopped voting. The case with real
processes still failed. Its liar was the leader, which refused every request and certified an empty header each second, and four honest
members could not replace it. So a ring with an absent member is also sent a request that changes nothing. With no member absent, the
honest ones can replace any leader, and no test is needed.

The test request has a stranger's share, so an overloaded ring with an absent member could fail it, and `recover` would then offer to
fence a healthy ring. A review showed that in the simulator. So a ring also passes if f+1 members say that it decided other requests
meanwhile. A leader that serves only the test, or only its own requests, passes too. The operator then names that leader as lost.

`replace`, `rebalance` and `split` wait for the new certificate as well, and send no test request. They used to count the members that said
they could vote, so one liar could start a move in a stopped ring, which then stalled for 5 minutes.

## Members with data and no key

A recovery took only members that still had the epoch's key, so it had nothing to go on when all had given theirs up. Headers are
verified, so any member may supply the highest. Only a member with its key counts in the statement of what is at risk, because
any other may have forgotten a vote. A member that has lost its log shows no prepared header at all, only its checkpoint's
certificate. Without counting that, a recovery from such a member would have gone back to the start of the epoch.

The test of that case found two more faults, in servers that had followed the ring past the header that the recovery chose. A new member
refused to copy a state lower than its own, so the catalog never started. A secondary was sent blocks without the recovery that came
before them, and took each parent in turn for a liar. Both now copy the state.

## Jobs that end

A move waited until every joiner said that it voted. A fixed limit will not do, since a copy can take days. So a move stops when no
joiner has reached a new stage, or copied one more MiB, for 5 minutes. A copy counts only up to twice the ring's size, so a liar
cannot report progress without end. A recovery's fence waits for 2f+1 members that have their keys, or for all if there are fewer.

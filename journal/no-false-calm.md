# No false calm

**Decided:** the alert for a stopped ring counts members, and the cluster's page says that rings save only while its proof is recent.
**Status:** holds. **Code:** `../deploy/alerts.yml`, `web/src/monitor/mod.rs`, `web/src/pages/cluster/verdict.rs`.

## The alert

It fired when the *least* age that any server reported was over 15 s. So one server that said 0 silenced it, a secondary too.

| option | why not |
|---|---|
| More than f members report an old header | With f = 1, two members down and one liar, only one honest member is left to report. And f would be a metric, which a liar can inflate. |
| The median of the reported f, and also "at most f report a recent one" | It needs a new metric, and guards against infinities and made-up series. |
| **More than a third of the members that answer** | Chosen. It needs no f. With all up it is f+1, and it falls as members go down. A ring that saves has 2f+1 recent ones, so it cannot fire. |

Each server counts once, whatever series it invents. A server says itself that it is a member, so liars who are twice as many as the honest members that are up can still silence it. Prometheus cannot check a certificate, and `keel status` can.

Writing the tests showed two more ways. A counter that fell cancelled another server's failed challenge, since the rule summed first. And two series that differed only in a label `severity` made a whole rule fail for every server.
Six of the nine tests fail with the old rules.

## The page

With three members of a ring of seven under SIGSTOP, it said "All is well" or "Every ring is saving" for 29 to 57 s. The verdict came from the last whole snapshot, which asks for holdings, propagation and balancing in turn,
and each of those waits for the servers that hang.

A limit on the snapshot's age alone would have flapped: by the timeouts, one hung server makes a snapshot up to 13 s old while all rings save. So the check of the rings now has a loop of its own, and the verdict goes by that and by the test save.

One run on `keel demo`, on a busy machine. One member had hung for 35 s, with no flapping, before two more were stopped:

| after | the page said |
|---|---|
| 9.1 s | Some rings may have stopped saving |
| 11.2 s | A test save from this site has failed |
| 15.1 s | Some rings are not saving |
| 3.2 s after they resumed | All is well |

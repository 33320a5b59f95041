# K112: planted bugs survive their tests

**State:** open. Of 42 survivors, 31 are caught now, and [the other 11](#what-is-left) are listed below. A model did all of this, and nobody has reviewed it.

**Who found it:** a model, running `cargo xtask mutants`. [The runs](../long-campaigns.md#planted-bugs) have the counts.

**How it showed:** on 30d0e7b7, 42 tests passed with their planted bug switched on. No survivor has shown a bug in Keel, and none was deleted.

## Causes and fixes

Each test here was seen to pass without its planted bug, and to fail with it. The causes come from reading the code.

| cause | fix | planted bugs |
|---|---|---|
| The patch had come to match another function. | It names its own again. | `status-counts-a-member-that-casts-no-votes` |
| The rule has gained a second defence. | The patch takes out both. | `recovery-waits-for-a-removed-member`, `first-use-of-a-name-takes-the-cache`, `propagation-status-ignores-a-lost-change`, `s3-guesses-the-call-of-a-retry` |
| Another test had taken over. | It is named. | `recovery-ignores-a-checkpoint`, `m1-joiner-leaves-as-its-order-expires`, `collector-moves-only-some-live-nodes` |
| The restarting catalog no longer outlasts one request. | New tests lose requests for a minute. | `introduction-`, `rotation-` and `job-gives-up-on-a-restarting-catalog` |
| The bound is now each writer's, and the test had two. | It also runs with one. | `unsaved-uploads-end-on-an-old-count` |
| The spare faults are also counted by pairs of members. | The test also asks whether the member counts. | `cut-off-member-counts` |
| The defence matters for what earlier rules or releases stored. | The tests start from such data. | `rollback-target-ages-from-its-first-replacement`, `r2-lowered-lock-is-a-lost-vote`, `sync-trusts-a-stamp-in-memory` |
| A mapped file is now noticed as open. | A new test looks at the disk's image. | `sync-stamps-dirty-pages` |
| The directory also refuses an older layout. | The lost history is newer than our last layout. | `r5-a-passed-history-gives-a-layout` |
| A whole cluster gets by in some other way, which we did not trace. | A new test drives the one part. | `upload-waits-out-a-lying-entry`, `liveness-client-is-never-wary`, `liveness-lost-votes-wait-out-the-backoff`, `l2-relayed-request-stays-best-effort`, `recovery-fetches-only-the-last-choice`, `survivor-ignores-its-copy-of-the-catalog`, `damaged-members-wait-for-each-other`, `copy-waits-for-every-member`, `h4-dropped-orphans-are-forgotten`, `liveness-a-members-junk-is-timed` |
| The test's timeout or pause never reached the rule. | A new test's does. | `failed-read-blames-nobody`, `overload-a-pause-is-added-to-the-wait`, `stallers-take-all-the-time` |

**Cost:** some seconds of tests. No product code changed.

## What is left

We have not shown for any of these whether the code is needed.

| survivor | what does not catch it |
|---|---|
| `recovery-fetches-a-late-lock` | The 107 simulated tests of recoveries and successors. |
| `recovery-overlooks-a-running-epoch` | The same 107. Its own test passes even if no later committee is accounted for at all. |
| `m6-followed-state-is-not-used` | The same 107, the tests of `reads`, and a follower that is offered no state. |
| `a-look-up-counts-against-the-servers-time` | The tests of host names. |
| `purge-is-left-to-a-ring-that-has-split` | The unit tests of `chunks`. We wrote none for it. |
| `liveness-lost-packets-count-against-the-leader`, `liveness-leader-says-busy-for-a-small-burst` | All trials, and the tests of `consensus`. |
| `liveness-liar-hurries-without-limit` | The tests of `consensus`, and a liar with 1,200 requests of many users. Eleven go ahead of the honest one, with the bug or without. |
| `m1-joiner-trusts-its-own-clock` | The tests of moves, and a handover that is stalled for two minutes. |
| `dropped-child-rings-log-is-replayed-as-one` | The tests of `consensus`, and 25 simulated ones of splits. |
| `index-is-recovered-from-the-page-cache` | The store's tests of failed calls and syncs. |

`u4-staged-is-walked-after-files` and `sync-trusts-a-stamp-in-an-overlay` need a build each, and were not planted. Nor were those added since 30d0e7b7.

The line of `Survey::is_out_of_space` that a patch had come to match has no planted bug of its own.

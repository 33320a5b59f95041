# K112: planted bugs survive their tests

**State:** open. Of 43 survivors, 42 are caught now, and [one is left](#what-is-left). Models did all of this, and nobody has reviewed it.

**Who found it:** a model, running `cargo xtask mutants`. [The runs](../long-campaigns.md#planted-bugs) have the counts.

**How it showed:** on 30d0e7b7, 42 tests passed with their planted bug switched on. A later run planted the 161 that had been added or changed by abf0945c, and two that the first had skipped. One of those survived. All 50 that were added or changed from there to 99e84ac1 were caught at once: 36 new and 14 changed. No survivor has shown a bug in Keel, and none was deleted.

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
| A second defence hides it from a whole cluster. | A test looks at what this one alone decides. | `recovery-fetches-a-late-lock`, `m1-joiner-trusts-its-own-clock`, `index-is-recovered-from-the-page-cache`, `purge-is-left-to-a-ring-that-has-split` |
| The test never reached the rule. | A new one sets up its state on purpose. | `recovery-overlooks-a-running-epoch`, `a-look-up-counts-against-the-servers-time`, `m6-followed-state-is-not-used`, `liveness-lost-packets-count-against-the-leader`, `liveness-leader-says-busy-for-a-small-burst`, `liveness-liar-hurries-without-limit` |
| The condition has gained a second half, which also refuses the test's forgery. | The patch takes out both halves. No test needs the first alone. | `child-ring-inherits-from-a-fork` |

**Cost:** some seconds of tests. No product code changed.

## What is left

`dropped-child-rings-log-is-replayed-as-one` survives the tests of `consensus`, and 25 simulated ones of splits. It also survived a new test, which was not kept: a member of the dropped ring began to join the later one, and restarted alone before any checkpoint. We have not shown whether the code is needed.

The line of `Survey::is_out_of_space` that a patch had come to match has no planted bug of its own.

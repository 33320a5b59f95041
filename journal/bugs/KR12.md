# KR12: a thief of the catalog's keys can close a recovered ring's projects

**State:** open

It takes 2f+1 of the catalog's voting keys. See [the review](../a-review-of-quotas-and-names.md).

**Tests.** `a_forged_decision_closes_no_project_of_a_ring_that_has_reopened`, in `execution/tests/execution/closed.rs`, which is expected to fail.

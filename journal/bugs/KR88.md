# KR88: a liar can stop balancing in a ring by a policy that was replaced

**State:** open

A ring cannot tell that a policy was replaced. A cure needs the policy's date in the anchor. See [the review of epochs](../review-of-epochs.md).

**Tests.** `a_lying_member_that_moves_the_anchor_under_a_replaced_policy_stops_no_balancing`, in `execution/tests/execution/balancing.rs`, which is expected to fail.

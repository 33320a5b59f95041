# KR11: a project that is restored with one part erased cannot be removed

**State:** open

The catalog would have to count an erased ring as frozen, and such a ring has no rights left by which to show that. See [the review](../a-review-of-quotas-and-names.md).

**Tests.** `a_project_that_is_restored_with_one_part_erased_can_be_removed_again`, in `execution/tests/execution/closed.rs`, which is expected to fail.

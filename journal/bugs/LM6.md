# LM6: a default cluster split a project for good, against its owners' setting

**State:** fixed

## How it showed

A model, reading the design, founded eight primaries with no signed policy. An owner set `--split-by-name no`, and made 54 copies of one file. The ring cut the project, and `keel publish` of its top was refused from then on.

## Cause

Ruleset 3 let balancing cut any project between the first characters of two names. That was judged only by what the boundary shows, and not by what a cut takes from the project.

## Fix

[Ruleset 4 cuts a project only with leave](../splits-with-leave.md). Under ruleset 3, a member does not ask for a split that might.

## Cost

A project can outgrow its servers until someone gives leave. Before `upgrade finish`, a busy ring may not split even between projects, and a lying member or one of 0.3.0 can still ask for the cut.

## Tests

`s6_a_busy_or_large_project_is_cut_only_with_leave` and `s6_under_ruleset_3_no_member_asks_for_a_cut_that_has_no_leave` in `execution/tests/execution/balancing.rs`, and `s6_a_project_that_outgrows_its_ring_stays_whole_and_the_status_asks_for_leave` in `cli/tests/cluster/balancing.rs`. Planted: `s6-a-busy-project-is-cut-without-leave`, `s6-a-large-project-is-cut-without-leave` and `s6-a-member-asks-for-any-split`.

# K111: a ring waited for the operator, and `keel status` did not say so

**State:** fixed

## How it showed

A model, running [long campaigns](../long-campaigns.md) of storms, found seed 9101857. At f = 2, two members lost power together, and never voted in the catalog again.

## Cause

Two other members and both followers were silent. So each of the two that restarted had four replies, and only three from members in touch. Rule R1 rightly leaves that to the operator.
But the survey believed in a wait only if f+1 members reported it, and here f did. The ring had no quorum, `keel status` and `keel admin doctor` did not name the wait, and the storm's operator did nothing. The wiped disk played no part.

## Fix

`RingSurvey::awaited` counts the members that wait together with those that the survey itself did not hear from. If those are over f, the ring needs the waiting ones, and their word is shown.
Liars can thus have it shown only for a ring that has no quorum without them, and cannot name a member that has reported.

## Cost

None.

## Tests

`status_says_why_a_ring_waits_though_only_f_members_do` in `sim/tests/seats/restores.rs` runs six seeds. The storm, `a_member_goes_on_voting_after_it_lost_power_beside_a_wiped_one`, passes with its mark removed.
The planted bug is `wait-of-f-members-goes-unreported`.

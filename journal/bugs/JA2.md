# JA2: `ok-to-stop` counted a member that had just been cut off

**State:** fixed

## How it showed

The journal admitted it. A model then cut a member off from its peers, was allowed to stop another, and saw the ring stop.

## Cause

A member counted until its certificate was 10 s old, or its votes had been missed for 5 s.

## Fix

A member does not count if heartbeats fail, either way, between it and more than f voting members. `ok-to-stop` first waits for as long as they need to miss one. A member that has heard nobody for 3 s says so itself, for `/health`.

The simulator then showed the same with two members that are cut off only from each other: one fault to spare, and no save once a third had stopped. So only one of such a pair counts towards the spares.

## What else was considered

**Waiting for a new certificate from each member.** One that can hear and not send shows that too.

## Cost

`ok-to-stop` takes 0.7 s longer, and up to 3 s while a member may be about to count.

## Tests

The simulator's `a_member_is_no_spare_from_the_moment_that_it_is_cut_off_either_way` and `of_two_members_that_do_not_hear_each_other_only_one_counts`.

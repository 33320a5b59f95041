# KH13a: `admin sign` accepts a recovery from an earlier header than the survivors hold

**State:** fixed

## How it showed

One administrator changed a recovery so that it went on from the ring's first header, and another's `sign` accepted it. Such an order drops every later save. Its height and time are shown, with no warning.

## Cause

The grounds prove that the header was prepared. Nothing proves that no survivor holds a later one, since a member's report of its lock is not signed.

## Fix

Each fenced member signs a testimony: the position of the highest header that it holds, and its reservations. The file of orders carries those. `sign` counts the members that confirm a firm reservation or a recovery order,
and needs f+1 of them (rule O3). With fewer, the signer must name the others with `--lost`. The same check keeps a dishonest administrator from skipping a step of rule F4, and so from having a second successor signed.

Comparing the header with the others in the file was rejected, since the forger leaves those out. Demanding 2f+1 was rejected too, since only 2f are left after f faults and a site.

With f+1 to 2f that confirm, `sign` shows the names of the others. A forger can then still mislead a signer who does not read them: with a member that lies for him, or by having two disjoint sets of members confirm two successors.
That those members are lost is the one fact that no file can prove, and `recover` itself rests on it. Since [KH13d](KH13d.md), the signer must name them in that case too.

## Cost

A fenced member makes one more signature for each report. A survivor that goes silent after the fence, and a recovery that replaces a voided reservation, can leave an honest file short. Its signers then need `--lost` or `--unproven`. So can a higher lock that turns up late ([KH13c](KH13c.md)).

## Tests

In `cli/tests/cluster/orders.rs`: `nobody_signs_a_recovery_from_an_earlier_header_than_the_survivors_hold` and `nobody_signs_a_step_of_a_recovery_that_the_fenced_members_do_not_confirm`.
Planted bugs: `old-header-signed`, `second-successor-signed`, `false-testimony-signed` and `one-testimony-is-enough`.

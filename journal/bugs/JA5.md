# JA5: a change of rights that only the first ring has lost stays in the others

**State:** fixed

## How it showed

The journal admitted it, and a model reproduced it. A recovery drops a `share` from a split project's first ring. The user still reads the files of its later rings.

## Cause

The log runs one way, and a later ring keeps only its watermark, so nobody has the lost request.

## Fix

The first ring logs its loss, and the project is closed in every ring until an owner [confirms its members](../confirming-members.md). That leaves each member the least right that any ring gave her.

An earlier design had each later ring keep the entries that it applied, and the first ring take them back. It was never built.

## Cost

Ruleset 3. A lost `share` must be made again. A lost change of settings still stays in the later rings, and `keel status` reports it.

## Tests

`w24_a_confirmation_leaves_each_member_of_a_split_project_her_least_right_in_every_ring` in `cli/tests/cluster/lost_names/unconfirmed.rs`. Planted: `w24-later-rings-are-not-told`, `w24-the-greatest-right-is-confirmed`.

## What else was weighed

Undoing the change in the later rings would undo a lost `unshare` too, and let a stolen first ring change their rights (rule W4).

# FN10: a project that was closed before the upgrade gave up its snapshots' addresses

**State:** fixed

## How it showed

A model found it, testing SN4's fix. Under 00a1d654 a snapshot was removed, and then its bucket. After the upgrade another user took both names.

## Cause

The catalog kept a name only during a removal under ruleset 2.

## Fix

Once a ring and the catalog have ruleset 2, each member looks for projects that have removed a snapshot, and are closed or have been renamed. On the word of f+1, the catalog keeps the name, if that project was the last to have it.

Keeping the name of every project that ruleset 1 closed would need no ring, but would refuse programs that make and delete one bucket again and again.

Three kinds of name are still not kept: one whose project ruleset 1 erased, one that went to another project before the members spoke, and the middle name of a project that was renamed twice.

## Cost

Ruleset 2. In an upgraded cluster, a member that starts goes through its ring's projects once, and sends a request for each such name.

## Tests

`n8_a_ring_has_the_catalog_keep_a_name_that_earlier_rules_freed` in `execution/tests/execution/closed.rs`. Planted: `n8-one-member-keeps-a-name`. The members' side needs the earlier release's programs, and only the find's script has tried it.

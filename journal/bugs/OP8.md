# OP8: after a restore, `add` founded a living ring anew

**State:** fixed. A model found it, testing the operator's tools. [OP9](OP9.md) and [OP10](OP10.md) have the same cause.

## How it showed

A site was added after the backups. The old servers and the administrator's profile were restored, and she repeated the `add`. It founded the site's ring again, under the same number and with other keys.
The one server that had the ring took its checkpoint for damaged, and `recover` said that nothing was ever saved.

## Cause

A recovered catalog got back names and revocations, but no layout. New ids counted on from the highest that the profile knew.

## Fix

Rule W21. Profiles and servers already kept the catalog's proof of each lost record. Under ruleset 2 a reconciliation may write the sites, servers, rings and removals that the catalog lacks, and each signer checks that proof.
`recover`, `add` and `remove` do so first (`admin/src/reconcile/layout.rs`). They take proofs from the profile and the primaries, and `add` also from the servers that it is about to list. A restored ring counts as passed over, so its projects get their names back.

If that server is off, nobody can know of its ring. So new rings' numbers leap with the catalog's era. A new server's id is made from its key, and a site's from its name, so a repeated `add` gives the same ones and no other server gets them.

## What else was tried

- Publishing the records again needs no new rule. But the catalog refuses a ring that was founded under earlier administrators, and would have to list a stolen server in order to remove it.
- With the era in servers' ids too, a returning server would have two ids, and its ring would name the one that the catalog lacks.
- Two `add`s at once used to collide on the next id. With ids from keys both applied, which a test caught, so `add` now looks for new servers before it submits.

## Cost

Added servers and sites have long ids, as have rings that are added after the catalog was recovered. A pair of messages. One more file to sign if the layout was lost, and one more survey in `add`, `remove` and `recover`.

## What is left

This fix left [OP8a](OP8a.md), [OP8b](OP8b.md) and [OP8c](OP8c.md), in which the lost ring's server is off.

## Tests

`cli/tests/cluster/lost_layout.rs`. Planted bugs: `w21-lost-layout-is-not-restored`, `w21-lost-ring-number-is-used-again`.

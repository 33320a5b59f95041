# K35: balancing stops after about 25 epochs of the catalog, unless its policy is set again

**State:** fixed

A proof begins at the ring's anchor. See [chains that do not grow](../chains-that-do-not-grow.md). The rest of this entry is from before that.

## How it showed

Once the catalog has had that many epochs since the policy was signed, no ring takes its decisions, and dead servers are no longer replaced. `keel status` warns from about 15 on.

## Cause

A decision's proof holds every epoch change of the catalog since the policy, and must fit in a request.

## Fix

None was tried. The proof could start from the catalog's committee that the ring already knows. But a split's proof is also checked by clients and joiners that have only the ring's epoch chain, so that changes what a certificate must carry.

## Cost

None.

## Tests

`a_policy_outlasts_any_number_of_the_catalogs_epochs` in `execution/tests/execution/balancing.rs`, which is expected to fail.

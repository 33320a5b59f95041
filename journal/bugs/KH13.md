# KH13: `admin sign` hid an order's voting keys

**State:** fixed

## How it showed

One administrator put his own keys into a policy, and another was shown the same text as for the true one. With it he certified a decision alone, and took seven of a ring's ten seats.

## Cause

`sign` showed members by name. Rings took the policy's committee as a root of trust, and let a decision add seats. A recovery and a new ring hid their voting keys in the same way, and a recovery its header.

## Fix

A ring obeys a decision only if its proof passes through the catalog's committee that the ring knows, and only if it keeps the ring's size.

Showing keys would not help, since nobody knows a server's present voting key. So each server signs its voting keys, and the file of orders carries those signatures, the epoch chains and the votes for a
recovery's header. `sign` verifies them with no network (`admin/src/grounds.rs`). A server that the signer does not know is shown with both keys. It also shows each version, range, ticket and project id.

The proofs are not in the order, where every epoch chain would keep them for good. So rings do not check a recovery's keys: the signers do.

## Cost

A report has one more signature. A command that waits for signatures surveys the cluster once more, and its file is larger. An honest recovery can lack a proof, if it takes up an earlier attempt whose
server is down. The signers then need `--unproven`. A ring obeys no decision until it has been shown the policy's epoch of the catalog, which takes about one period.

## Tests

In `cli/tests/cluster/orders.rs`, `nobody_signs_a_policy_or_a_new_ring_with_false_voting_keys` and `nobody_signs_a_recovery_with_a_false_voting_key_or_header`. In `execution/tests/execution/balancing.rs`,
`a_policy_that_names_other_voting_keys_than_the_catalogs_moves_no_seat` and `no_decision_adds_seats_to_a_ring`. The planted bugs are `policy-brings-its-own-catalog`, `decision-adds-seats`, `false-policy-signed`,
`false-voting-key-signed`, `false-endorsement-signed` and `false-header-signed`.

## Attacked

Broken: `sign` took any epoch chain of the catalog, since nothing announces the catalog's epochs. One administrator with a threshold of retired keys made a chain with his own voting keys under the true names, and it was signed.
The chain must now agree with the one in the signer's proof of the layout (`nobody_signs_on_the_grounds_of_another_catalog_than_their_profile_knows`, `forked-catalog-signed`).

A ring cannot check a recovery's keys any better than its signers, since a threshold may seat any server. `--unproven` lifts the checks only for the signer who gives it.
The grounds prove that a recovery's header was true, and not that it was the last. See [KH13a](KH13a.md).

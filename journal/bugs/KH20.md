# KH20: a killed `unshare` or `project set` left a split project's later rings behind

**State:** fixed

## How it showed

After the command was killed, the removed user still saved in the second ring, and a limit that had been lifted still dropped versions there (K6).

## Cause

Only the owner's running command copied the first ring's decision to the others.

## Fix

The first ring logs the signed request. Each later ring applies it once f+1 of its members vouch that it is next, and checks the owner's signature itself.
The command waits for that. `set-owner` and `set-quota` had the same gap, and go the same way. See [Changes that outlive their command](../changes-that-outlive-their-command.md).

## Cost

A change to a split project takes about a second more. A later ring's members read the first ring once a second. The log is never shortened. A new quota needs every ring to answer.
`CopyRights`, `CopySettings` and the ledger's revision are gone. Not measured under load.

## Tests

The two tests of [KH9](KH9.md), `a_change_that_was_cut_short_is_finished_by_the_servers`, and `execution/tests/execution/propagation.rs`.
Planted bugs: `propagation-`, `stolen-first-ring-`, `delayed-copy-replaces-a-newer`.

## Attacked

**Broken, and mended.** A recovery of the first ring lost a change that a later ring had applied, such as a limit on versions, or an owner's removal. `status` said nothing. The later ring passed that owner's changes over,
and forgot that with the next entry, so a command could say "done" while the ring went on dropping versions. Now each entry has a digest of its result, and a ring says that it differs for as long as it does.
`status` also reports a ring that is ahead of the log. The cost is 32 bytes an entry, and that until the rings agree, every change reports an error although it applies, and S3 cannot read the state of versioning.
If the recovered ring applies the lost request again, a later ring passes the repeat over, and is reported until the next change although it agrees.

Tests: `a_ring_says_that_it_differs_from_a_recovered_first_ring_for_as_long_as_it_does` and `a_change_that_only_the_first_ring_has_lost_is_reported_until_the_rings_agree`.
Planted: `propagation-forgets-a-difference`, `propagation-status-ignores-a-lost-change`.

A later ring that splits while a cap is being signed refuses that cap. Since the digest, the owners' changes then report an error too, until the administrators set the cap again, and `project show`, to which the error points, showed no difference.
It now does, and names the command. Test: `a_change_that_a_ring_refuses_is_an_error_and_is_reported_until_it_is_made_again`. Planted: `propagation-hides-a-differing-cap`.

**Found:** [KH20a](KH20a.md). **Held:** a split of the first ring in the middle of the log. By reading, so did a recovery of a later ring, and f members who vouch falsely. A ring follows one project's log at most, so the polling grows with rings and not with projects.

## The cap during a split

A later ring that split while a cap was being signed refused that cap. It now takes a part of its parent's share, as for a quota ([KH20c](KH20c.md)), and a save moves room where it is needed ([KM5](KM5.md)).
The test is `a_cap_reaches_a_later_ring_that_split_while_it_was_being_signed` in `execution/tests/execution/orders.rs`, and the planted bug is `later-ring-that-split-refuses-a-cap`.

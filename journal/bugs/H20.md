# H20: a killed `unshare` or `project set` left a split project's later rings behind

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

The two tests of [H9](H9.md), `a_change_that_was_cut_short_is_finished_by_the_servers`, and `execution/tests/execution/propagation.rs`.
Planted bugs: `propagation-`, `stolen-first-ring-`, `delayed-copy-replaces-a-newer`.

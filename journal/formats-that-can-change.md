# Formats that can change

**Decided:** each committee names its ruleset, and a handover raises it. Signed structures gain fields behind a spare bit of an `Option`'s first byte. It holds, but a member no longer raises the rules past 3: see [one level for the cluster](one-level.md).
The code is in `proof/src/extension.rs`, `execution/src/upgrade.rs` and `consensus/src/replica/upgrade.rs`. [docs/reference/formats.md](../docs/reference/formats.md) has the rules.

## The problem

Nothing that 308ffa30 stored opened at 59e05953. The test of upgrades passed only because its archive had been made again twelve times. A certificate of another format was called a forgery.
Headers and committees are plain Borsh, are signed, and stay in epoch chains for good, so one new field voided every certificate. Seven cures and four later features all needed new fields at once.

## New fields

| option | verdict |
|---|---|
| Wrap each type in an enum of versions | The tag is a new first byte, so old bytes do not decode, and their hashes change. |
| Append fields, and read to the end | These types are nested in others, so nobody knows where the end is. |
| Keep a second type for each old format | Every reader of a header would match on two types, for good. |
| Convert at the upgrade | Impossible for what others have signed. |
| **A spare bit in an `Option`'s first byte** | Chosen. Borsh refuses 2 and 3 there, so no old value has them. All four types have such a field. |

The added fields are written only if they differ from their defaults, and the decoder refuses them otherwise. So each value has one encoding. The price is a hand-written codec for each such type,
20 bytes in a header and 8 in a version. The old pinned samples and all 25 old test vectors passed unchanged, which is the evidence that old bytes kept their meaning.

## New rules

| option | verdict |
|---|---|
| Demand a clean stop, so that no old block is replayed | A server that was killed, or was down during the upgrade, could never start. |
| Keep a frozen copy of the whole execution crate | 4,000 lines twice. |
| Let the leader's first empty block be the handover | Replaying could not tell it from an old empty block. |
| **An operation that a member asks for, like a new key** | Chosen. It needs no new message, and a liar that ignores it is replaced as for any request. |

A new cluster could have been founded under ruleset 0 and raised at once, with no field in the founding document. That would have moved every ring to epoch 1, and changed hundreds of tests. So a plan names its ruleset.
But the header at height 0 is always of ruleset 0. A new ring's first block therefore runs the conversion too, and every test exercises it.

## What was settled for later work

| work | what it gets |
|---|---|
| snapshots, the feed, publishing | `Version::born`, written from now on. A version from ruleset 0 has 0, which is before every snapshot. Parts 12 to 14 of a project. |
| deleted names apart from live ones | Part 11 of a project. |
| quotas that count names and metadata | One function, `Ledger::cost`, and a recount at the change. |
| rings that are founded late | No new bytes: a ring's first committee and state follow from its plan. |
| chains that begin at an announcement | No new bytes: an announcement holds a committee, and a client's chain may already begin there. |
| large files on several disks | Only the data folder's mark. |

The last four are reasoned, and nothing of them is built. Ruleset 1 stays open until it is released.

## Wrong guesses

- We expected the archive in the tests to be of 59e05953's formats. Its profiles are in format 4, one older. Deleting that reader broke the test, and the archive must not be made again, so the reader of 4 stays.
- We expected new bytes to change no behaviour. They changed the cluster's id, and through it the timing of a simulated test: see [tests that a change of format flipped](tests-that-a-format-flipped.md).
- We expected only execution to need the ruleset. A later check before the vote refused any term that spans an outage. Under ruleset 0 every header is of term 0, so no upgraded ring certified anything.
  The archive's test caught it, since the archive is years old. A check that reads a new field must say what it does where that field is always 0.

## Why rulesets, in short

Headers, committees and orders are signed, and are kept for good, so their bytes can never be converted. And a server replays the last blocks of its log at every start, which must give the same roots. So each committee names the ruleset of its epoch.

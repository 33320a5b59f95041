# CL2a and CL12b: until whoever saw a lost change speaks, others act as if it never was

**State:** fixed

## How it showed

A model found both, fixing CL2 and CL12a. A recovery drops a snapshot, or an `unshare`, from every ring. Before its author has run `accept-loss`, another owner uses the snapshot's name, or a member saves under the old key.

## Cause

Take two runs with the same recovery. In one, an owner made the change in the lost time. In the other she did nothing. She is away in both. Every surviving server and every other profile has the same state in the two. So a rule that refuses in the first also refuses in the second, for as long as she is away.

## Fix

The ring refuses in both runs, until any one owner has [confirmed the members](../confirming-members.md). The same leak showed in a plain project, and ends the same way.

## Cost

Ruleset 3. P94 has an exception: saves wait for the confirmation. An owner who confirms before the author has spoken can still let the removed member in, or use the name.

## Tests

The first two tests of `cli/tests/cluster/lost_names/unconfirmed.rs`, and `execution/tests/execution/confirm_members.rs`. Planted: `w24-`.

## What else was weighed

None of these was built.

- **The ring waits for every owner's word.** That stops each private project, and each snapshot, after any recovery that may have lost a save. Recovery keys are owners that never speak. It still misses an owner whose promotion was lost too (FK1).
- **The change is confirmed only once every member has it.** Nobody could then be removed while one server is down, and a restore from backups would still lose it.
- **The catalog gets a copy.** That helps only if the catalog outlives the ring, and each `unshare` would need its quorum. In both scripts it has the same members.

FN9 and FK1 closed two cases that lasted beyond `accept-loss`.

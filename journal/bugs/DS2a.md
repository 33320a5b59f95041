# DS2a: a sync to the top of a split project appeared in steps, though its files were in one ring

**State:** fixed

**Found by:** a model, in [a second reading](../second-reading-of-level-4.md).

## How it showed

It is what the fix of [DS2](DS2.md) left. The command said so, but P490 excepts only an upload that spans two rings.

## Cause

A bundle lay at its folder's place among the paths, so all of that folder had to be in one ring.

## Fix

From ruleset 4 a bundle may have no folder (rule U5). It lies at the start of its ring's part of the project, and stages whole paths. No message or record is new: a folder's length of 65,535 was invalid, and so was a bundle's folder that ends in a zero byte.

The folder did three jobs, which each change now does by itself when the bundle is published:

| the folder | now |
|---|---|
| kept a split from parting the changes | The ring must still hold each one. The client tries once more, since all may be in one half. |
| was the one name to clear in other rings (X9) | Any change whose name is undecided asks for the stamp, and the client clears the names of all. |
| was what a guest needed a right to | Each is judged by her grants, as it already was since [OU3](OU3.md). |

The marker of the spanning folder itself may lie in an earlier ring. It follows the bundle, since the files make that folder anyway.

A range of names in place of the folder would have needed a new record, and a rule for a split through it.

## Cost

It needs level 4. While it is staged, each change also counts the length of its ring's first path towards the quota. Publishing looks up each new name twice. Nothing was timed.

## Tests

`a_pass_within_one_ring_is_one_step_though_its_folder_spans_rings`, in `cli/tests/cluster/sync/passes.rs`. The four tests of a bundle without a folder, in `execution/tests/execution/bundles.rs`.

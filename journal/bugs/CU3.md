# CU3: one lost file keeps a project's erased versions

**State:** open

## How it showed

A model removed the packs of one 8 MB file from all four members, and then erased 40 versions of another file in that project. Their bytes were still in the packs 70 s later.

## Cause

A version whose index is lost cannot be walked, so nothing says which chunks are its own. The sweep then leaves out the whole project.

## Why it is not fixed

It was, for two hours: the sweep took the chunks of dropped versions by name. That deleted chunks of a live version ([UP5](UP5.md)), and no rule can tell the two apart without the index.
Erasing the lost version lets the sweep go on. See [lost bytes](../lost-bytes.md).

A second model read this and found no sound rule either. It tried two more. One takes only chunks that were first stored after the lost version was saved. But a member that lacked one of that version's chunks may have got it later through the erased one, and that may be the last copy.
The other goes by size, since a lost version's chunks are large. But its last chunk can have any size, and be a whole small file. Either would trade a late erasure, which the owner can end, for a loss.

## Tests

`audit/bugs/CU3.sh` is expected to fail. It waits 70 s, as it did before the fix.

The fix's test in the simulator allowed 500 s, and so did not show what the script asks. A receipt's lease holds a large save's chunks for 300 s, so its large versions could not have gone sooner.
But its small one, like the script's, has no receipt, and should have kept the 70 s.

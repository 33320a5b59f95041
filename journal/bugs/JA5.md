# JA5: a change of rights that only the first ring has lost stays in the others

**State:** open

## How it showed

The journal admitted it, and a model reproduced it. A recovery drops a `share` from a split project's first ring. The user still reads the files of its later rings.

## Cause

The log runs one way, and a later ring keeps only its watermark, so nobody has the lost request.

## Fix

None yet. This design was worked out, and not built:

1. Under ruleset 2, a later ring keeps each entry that it applies, and a query reads that copy by a key.
2. In its first block of an era, the first ring notes where its log ended. Its members vouch for the copies' entries from there on.
3. It applies each that an owner has signed, unless its subject has been decided since (rule W8), and logs it again. Snapshots are left out.
4. A later ring takes an entry that it has applied before as done.

## Cost

None.

## Tests

`audit/bugs/JA5.sh` shows it.

## What else was weighed

Undoing the change in the later rings would undo a lost `unshare` too, and let a stolen first ring change their rights (rule W4).

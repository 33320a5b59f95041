# VC2: a split takes members below their reserve, and uploads stay refused

**State:** open

## How it showed

A model found it, trying to break the fix of [UC1](UC1.md). The members were above their reserve by less than the child ring's map. Its copy stopped at half the reserve, and uploads were refused for the three minutes that it watched. 0.3.0 refuses them too.

## Cause

The copy may take half the reserve, and an upload needs all of it. The parent spares all that the child uses, even what has been copied, so the wait does not end.

## Fix

None was tried. The copy could stop at the whole reserve, and the parent could give up what the child has.

## Tests

`audit/bugs/VC2.sh`, which is expected to fail.

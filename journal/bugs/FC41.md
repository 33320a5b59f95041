# FC41: in a user namespace, an ordinary default ACL still stopped a download

**State:** fixed

## How it showed

A model found it, trying to break [FC34](FC34.md)'s fix.

## Cause

That fix compared the entries without the ACL's mask. So it could also give someone a right that the mask had kept from her.

## Fix

It compares the rights that are in effect.

## Cost

None.

## Tests

FC34's test has a case for the mask.

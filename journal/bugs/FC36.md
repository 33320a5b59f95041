# FC36: relabelling a folder undid a racing change of its permissions

**State:** fixed

## How it showed

A model found it, trying to break [CL67](CL67.md)'s fix.

## Cause

That fix left out folders' markers.

## Fix

One function chooses the condition for every copy.

## Cost

None.

## Tests

Those of CL67 and [FC42](FC42.md) cover the two halves. The race itself has only been rerun by its script.

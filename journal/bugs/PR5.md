# PR5: one long name stops every `sync` of its folder, and breaks its zip

**State:** open

## How it showed

A model found it. A member uploaded a file on the site whose name had 154 letters and 284 bytes, which Windows allows. A colleague's `sync` then exited with 1, named the file, and held back every other change. The zip had that name and no note, and Python's `zipfile` and `unzip` failed on it.

## Cause

Only guests are held to `has_odd_part` in `execution/src/guests.rs`. The site takes any length from a member, and its zip does not look at length.

## Fix

None has been tried. One test should say whether a disk can hold a name, for every way of making one and for the zip.

## Tests

`audit/bugs/PR5.sh`, which is expected to fail.

# TL9: an adder's folder of mode 700 comes back as 755 if a split runs through it

**State:** open

## How it showed

A model found it. Someone who may only add synced a new folder of mode 700 that spanned two rings. The sync exited with 0, and a download made the folder with 755. 0.3.0 keeps 700. It breaks P63.

## Cause

By reading, `adds_anothers_folder` in `execution/src/guests.rs` turns her marker down whenever the ring lacks part of the folder, even an empty part. The client takes that for a folder which needs no marker, and records it as agreed. `cp -r` and drop boxes were not tried.

## Fix

None. The marker's ring cannot see the rest of the folder, so it has two choices. If it accepts, an adder can set the mode of a folder whose other files all lie beyond the cut, which is the worse bug.
If it refuses with an error, every instrument whose folder has been cut stops. Balancing cuts only between names that exist, so a new folder is cut only by `admin split --at`.

## Tests

`audit/bugs/TL9.sh`, which is expected to fail.

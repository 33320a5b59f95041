# FC20: a save from a pipe or Python widened a file's permissions, if the nearest server lagged

**State:** fixed

## How it showed

A model, trying to break the fix of [RV10](RV10.md), found it. A file of mode 600 came back as 644. With no fault at all, so did one that a copy within Keel had replaced.

## Cause

The old permissions came from an answer of any age, and the save did not depend on that answer. Copies within Keel did not ask.

## Fix

`User::keeping_mode` is the one way for every such save: a pipe, a copy, a sync within Keel, the web site, Python and Rust. It first saves on condition that it replaces the version which the nearest server showed.
After a conflict it reads fresh, and saves as the user asked. So writers who contend for one file each try at most twice.

A user who set no condition must not hear of a conflict. So if the first try's outcome is unknown, its ticket is marked, and `outcome` reports a conflict as "never applies".

## Cost

None in the usual case, but a copy of a file with no permissions makes one nearby read. A save that meets another within its round trip takes a fresh read and a second request.

## Tests

`sync::likeness::a_save_that_brings_no_mode_keeps_one_that_its_read_missed`, `a_copy_within_keel_that_brings_no_mode_keeps_the_files` and `a_save_with_no_condition_is_never_said_to_have_met_a_conflict`. Planted: `a-save-trusts-a-stale-mode`.

## What else was weighed

A fresh read before each save is simpler. It would add a round trip between sites to every write from Python, and still miss a `chmod` between the read and the save.

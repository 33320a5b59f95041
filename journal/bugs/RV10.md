# RV10: a save from a pipe turned a file of mode 600 into one that downloads as 644

**State:** fixed

## How it showed

A model, following the causes of other bugs, found it. Another saw the same in an upload at the web site.

## Cause

A version's labels replace all earlier ones, and a stream has no mode.

## Fix

`User::keep_mode` gives such a save the mode of the file that it replaces. A pipe, the web site, Python and Rust call it. An S3 put does not, since S3 says that it replaces all metadata.

## Cost

One read from the nearest server for each such save, unless it is on condition that the file is absent. That missed a colleague's latest `chmod`, until [FC20](FC20.md).

## Tests

`sync::likeness::a_save_that_brings_no_mode_keeps_the_files`. Planted: `a-pipe-drops-the-mode`.

# DV2: whoever may only add could not copy a database

**State:** fixed

## How it showed

A model found it, trying to break the new rule. `keel cp` of a SQLite file exited with 6.

## Cause

`cp` looks for old logs at the destination.

## Fix

A denied look finds none.

## Cost

She still cannot copy a database together with its log, which takes a publication.

## Tests

`w28_an_instrument_adds_to_one_folder_and_a_visitor_reads_until_her_time_is_up`, in `cli/tests/cluster/grants.rs`.

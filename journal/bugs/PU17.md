# PU17: `admin init` took slips in the cluster's file

**State:** fixed. A model found it.

## Cause

Only a secondary's memory had a floor, units ignored case, and round trips were rounded up.

## Fix

It refuses a memory or an upload time under the documented least, a rate that ends in a small `b`, and a bare round trip between 0 and 1. A campus link of 0.3 ms must now be written with its unit, since 0.150 could be either. The file may be in UTF-16, and one in Latin-1 is refused with its line.

## Test

`a_value_that_cannot_work_is_refused_with_the_cause`, in `cli/tests/cluster/cluster_file.rs`.

# KD3: an old record of a reused name hid a saved file

**State:** fixed

## How it showed

A secondary answered a new profile's lookup of a name from an old copy of the catalog. The fresh read then ended in "not found".

## Cause

The first lookup of a name took an answer of any age, which proved enough only while names were never used again.

## Fix

The one fix for reused names is in `client/src/handle/names.rs`, which the commands and both gateways go through. A first lookup is fresh. If the catalog has no quorum, any copy will do
after 3 s, but the project's own ring must then show that the user has a right in it.

## Cost

A round trip to the catalog at the first use of a name, or 3 s if it has no quorum. Not measured.

## Tests

`removal::a_first_use_of_a_name_believes_no_old_record_of_it` in `cli/tests/cluster`, where the old record is a shared client's. Planted: `first-use-of-a-name-takes-the-cache`.

## Attacked

No way round it was found by reading.

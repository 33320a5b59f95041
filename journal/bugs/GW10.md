# GW10: a key that equalled a `NextMarker` was listed twice in a snapshot

**State:** fixed

## How it showed

A model, testing the gateway, named an object with a real marker. The pages of a snapshot then went back to an earlier name.

## Cause

A snapshot's listing has no moment, so its token was the bare name. That name's own ending was then read as a moment, and cut off.

## Fix

Such a name gets a second ending, which names no moment. A tool that sends such a key itself, as `Marker`, still cannot be told from one that sends the marker.

## Cost

None.

## Tests

`s3::a_listing_goes_on_after_a_key_that_looks_like_a_marker` in `cli/tests/cluster`.

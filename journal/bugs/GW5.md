# GW5: a public gateway told strangers a path outside the public folder

**State:** fixed

## How it showed

A model, testing the gateway, sent a `NextMarker` back, and decoded the reply's `Marker`. It had the path at which the project was split.

## Cause

Version 1 of `ListObjects` repeats the request's marker, and the public gateway had put the opened one there.

## Fix

The reply has the marker as it was sent.

## Cost

None.

## Tests

`s3::public::a_page_repeats_its_marker_still_sealed` in `cli/tests/cluster`. Planted: `public-repeats-an-opened-marker`.

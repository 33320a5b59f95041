# CL44: MinIO's JavaScript SDK listed only 1,000 objects, or listed for ever

**State:** fixed

## How it showed

A model, testing S3 from other SDKs, listed 1,100 objects under `run 1/` and got 1,000 with no error. Under `year=2027/` the first page came again and again.

## Cause

That SDK asks for encoded names, and sends `NextMarker` back as it came. S3 gives it none without a delimiter. The gateway took the encoded marker for a name, which sorts elsewhere.

## Fix

A marker that is the gateway's own once it is decoded counts as that marker. Each marker whose name encoding would change now has the checked ending, in a snapshot too. The public gateway's sealed markers follow the same rule.

One marker was still a bare name: where the next name is the same one, followed by a tab or a lower character. No ending that XML can hold sorts between those two.
A later tester's random names found that. In an encoded listing that ending now begins with a zero byte.

## Cost

A public listing of a snapshot in which every page ends at such a name must end within the hour that other public listings have.

## Tests

`s3::public::a_listing_goes_on_at_a_marker_that_comes_back_still_encoded` in `cli/tests/cluster`. Planted: `s3-takes-an-encoded-marker-for-a-name`.

## What else was weighed

Leaving `NextMarker` out, as S3 does, would lose the listing's moment (P261).

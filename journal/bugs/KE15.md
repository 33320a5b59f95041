# KE15: a gateway refused a project for ever once it was made anew as private

**State:** fixed

## How it showed

The gateway answered 503 until it was restarted, and advised `keel project forget`.

## Cause

It took the new pin from the profile, and kept the old id for the name. The two disagreed before any request was sent, so nothing made it look again.

## Fix

The one fix for reused names is in `client/src/handle/names.rs`, which the commands and both gateways go through. A cached project that is not the one that the user means is looked up fresh.

## Cost

None.

## Tests

`s3::a_gateway_finds_a_project_that_its_profile_has_made_anew_as_private` in `cli/tests/cluster`. Planted: `cached-name-outlasts-a-new-pin`.

## Attacked

Its first test confirmed the name anyway, and so did not rest on this fix. The one above reads with `--max-stale`, which confirms nothing.

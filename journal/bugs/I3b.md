# I3b: a server that had followed unpublished administrators could never start again

**State:** fixed

## How it showed

A member followed a recovery under a change of administrators that was unpublished and had not yet expired. Once it had expired, the server panicked at each start, and so left all its other rings too.

## Cause

The fix of [I3](I3.md) applied rule O4 to the member's own vote log. The replay then skipped the epoch, and met a vote state of that epoch.

## Fix

The rule applies only to epoch changes that come from outside.

## Cost

None. Such a member stays in the epoch that it had entered, as one that keeps running does.

## Tests

`a_member_restarts_though_it_has_followed_administrators_who_were_never_published` in `sim/tests/keys.rs`. Planted: `logged-recovery-judged-again`.

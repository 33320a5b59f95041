# FG2: after one broken connection, a forked worker's write was still dropped

**State:** fixed

## How it showed

A model, trying to break the fixes of the gateway, found it. Either an earlier worker's first attempt was lost, or this worker's broke off in its body.

## Cause

[XC2](XC2.md)'s fix noted only first attempts, and forgot a call at any answer of 4xx.

## Fix

A first attempt that finds its token used, and no note, gets 503. A call stays open after a body that broke off.

## Cost

One more read for each write of the SDK for C++.

## Tests

`s3::shared_ids::a_new_call_never_gets_the_success_of_one_whose_first_attempt_was_lost`. The broken body has only the finder's script.

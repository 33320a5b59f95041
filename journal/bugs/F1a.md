# F1a: after a refusal, the gateway ended the connection without saying so

**State:** fixed

## How it showed

On a starved machine, `test_every_other_operation_is_refused_and_changes_nothing` failed once: a request got no answer, only a closed connection. That test turns off the SDK's retries, which hide the fault from most tools.

## Cause

The gateway refuses some requests before it reads their bodies. If the body has not arrived by then, hyper ends the connection after the answer, whose head it has already written without `Connection: close`.
A tool that sends its next request before the end reaches it loses that request. Nothing is applied. The new test shows the silent end every time. That it caused the one failure is inferred.

## Fix

Every refusal of a request that has a body says `Connection: close` (`s3/src/front/quirks.rs`).

## Cost

A tool connects again after such a refusal, as after a conditional write that fails. It already did so if it had sent `Expect`.

## Tests

`a_refusal_that_leaves_a_body_unread_says_that_the_connection_ends` in `cli/tests/cluster/s3.rs`. The planted bug is `refusal-ends-a-connection-unannounced`.

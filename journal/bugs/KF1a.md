# KF1a: after a refusal, the gateway ended the connection without saying so

**State:** fixed

## How it showed

On a starved machine, `test_every_other_operation_is_refused_and_changes_nothing` failed once: a request got no answer, only a closed connection. That test turns off the SDK's retries, which hide the fault from most tools.

## Cause

The gateway refuses some requests before it reads their bodies. If the body has not arrived by then, hyper ends the connection after the answer, whose head it has already written without `Connection: close`.
A tool that sends its next request before the end reaches it loses that request. Nothing is applied. The new test shows the silent end every time. That it caused the one failure is inferred.

## Fix

Every refusal of a request that has a body says `Connection: close` (`s3/src/front/quirks.rs`). So does a success, if its operation takes no body and was sent one.

## Cost

A tool connects again after such a refusal, as after a conditional write that fails. It already did so if it had sent `Expect`.

## Tests

`a_refusal_that_leaves_a_body_unread_says_that_the_connection_ends` in `cli/tests/cluster/s3.rs`. The planted bug is `refusal-ends-a-connection-unannounced`.
For a success, they are `a_success_that_leaves_a_body_unread_says_that_the_connection_ends` and `success-ends-a-connection-unannounced`.
`a_connection_serves_requests_until_one_leaves_a_body_unread` and `every-refusal-and-read-ends-a-connection` show that other requests keep their connection.

## Attacked

The first fix covered only refusals. A GET, a HEAD, a listing, a DELETE, a copy and the start of an upload in parts also ended the connection silently, if they were sent a body that came late. That is mended.
No tool is known to send such a body. A retried PUT was not affected, since its body is read before its first answer is looked up.

boto3, with no retries and with `Expect` removed, showed the bug itself: over HTTP, 12 of 190 PUTs that were refused early met a closed connection before the fix, and none after it.
The new header was not seen to lose a refusal. With `Expect`, and for a failed condition without it, every refusal arrived, from 100 bytes to 16 MiB, over HTTP and HTTPS.
Over HTTPS without `Expect`, an early refusal could be lost, with the fix and without it. That was [KF1b](KF1b.md).

A second attack tried 299 kinds of request on raw sockets. Before the fix, 118 ended the connection silently, and none after it. No unread body was taken for a request.
The fix did widen KF1b: a long answer to a GET with a body lost its end if further requests were pipelined behind it. KF1b's fix mends that.

# F1b: a tool that is still sending a refused body can miss the refusal

**State:** open

## How it showed

While [F1a](F1a.md) was attacked, boto3 sent PUTs over HTTPS with no retries and with its `Expect` header removed. They named a missing bucket, or a header that is not supported.
Some failed with an `SSLError` instead of the refusal: all 10 of 16 MiB, both before and after F1a's fix, and of 1,200 small ones, 118 before it and 92 after it. Nothing is saved.
It was not seen with `Expect`, which boto3 sends by itself, nor for a failed condition, which is judged after the body is read. Over HTTP, boto3 read the refusal all the same.

## Cause

The gateway closes its socket once it has written an early refusal. The rest of the body then draws a reset, and a tool that gives up when a write fails never reads the answer.

## What would fix it

A lingering close in `http/src/listener.rs`: shut the sending side, and discard what arrives for a bounded time. It has not been tried. It changes how every connection of the gateway and the web site ends,
and how long a stranger holds a place, and there was no time left to test that.

## Tests

`a_tool_can_finish_sending_a_body_that_was_refused` in `cli/tests/cluster/s3.rs` is expected to fail.

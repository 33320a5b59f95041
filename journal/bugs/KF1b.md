# KF1b: a tool that was still sending a refused body could miss the refusal

**State:** fixed

## How it showed

While [KF1a](KF1a.md) was attacked, boto3 sent PUTs over HTTPS with no retries and with its `Expect` header removed. They named a missing bucket, or a header that is not supported.
Some failed with an `SSLError` instead of the refusal: all 10 of 16 MiB, both before and after KF1a's fix, and of 1,200 small ones, 118 before it and 92 after it. Nothing is saved.
It was not seen with `Expect`, which boto3 sends by itself, nor for a failed condition, which is judged after the body is read. Over HTTP, boto3 read the refusal all the same.

The same reset cut the end off a download of 24 MiB, if the GET had a body that came late, or had a body and further requests behind it.

## Cause

The gateway closed its socket once it had written its last answer. Bytes that still came drew a reset. A tool that gives up when a write fails never read the answer, and what was not yet sent of a long answer was dropped.

## Fix

A lingering close in `http/src/listener.rs`: once the sending side is shut, the listener discards what arrives until the client closes, for at most 30 s. The web site shares it.
Of 410 such PUTs over HTTPS, from 100 bytes to 16 MiB, 155 missed the refusal before the fix, and none after it. The downloads are whole.

## Cost

A client that does not close keeps its place for up to 30 s more. An idle one could already keep it for 60 s, and a stranger's is displaced as before: behind 1,300 that lingered, a user was served in 0.06 s.
A tool that ignores an early answer sends its whole body before it sees the refusal. If that takes over 30 s, it is still cut off.

## Tests

`a_tool_can_finish_sending_a_body_that_was_refused` in `cli/tests/cluster/s3.rs`. The planted bug is `listener-closes-while-a-client-sends`.

## Attacked

The fix missed the refusals that hyper makes by itself. boto3 sent ten PUTs of 16 MiB with 300 items of metadata, over HTTPS and without `Expect`, and each got an `SSLError` instead of the 431.
Such a connection now lingers too (`a_tool_can_finish_sending_a_body_behind_too_many_headers`, `listener-closes-behind-too-many-headers`). One whose head is not valid HTTP is still closed at once.

The rest held, for the gateway and the web site, over HTTP and HTTPS. A client that waits for the end of the stream sees it at once. Behind 2,200 strangers that lingered, a user was served in 0.02 s,
and the gateway cut off no signed connection. Those that send nothing take no CPU, and none delays the exit. A stranger that sends at full speed is cut off after 30 s. Discarding costs 0.3 to 0.5 s of CPU for each GiB.

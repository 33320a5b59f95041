# XC2b: a proxy's copy of pyarrow's first attempt applied twice

**State:** fixed

## How it showed

A model, trying to break the fix of [XC2](XC2.md), had a proxy send a delete again after a newer save. It was also filed as FG3.

## Cause

That fix took every second `attempt=1` for a new call.

## Fix

A copy has the first one's `x-amz-date`. So the call gets an alias of its id and that date, and the ring applies only one call of an alias. Two forked workers may also sign within one second, so the second request is answered as in [XC2a](XC2a.md). Calls on buckets carry no alias, and note it with a request of their own.
An SDK that signed for the gateway's own port on loopback has no proxy, and gets no alias. So forked workers under `keel run` never meet that 503.

## Cost

Behind a proxy, or from another host, a forked worker gets 503 if it repeats another's write within one second, and someone has written in between.

## Tests

`a_first_attempt_that_a_proxy_repeats_applies_once`. As an expected failure it signed its request twice, which no proxy does, and which is what two workers do. It now sends the same bytes again, to two gateways, and tries buckets too. The tester's script finds the newer file kept, but pyarrow gets 503, so it stays as the script of XC2c. Planted: `s3-applies-a-proxys-copy`.

## What else was weighed

- Answering the copy with 503, to learn from the retry. The SDK retries in both cases, so that tells nothing.
- Holding each answer until its second has passed. That is right, but allows one write a second.

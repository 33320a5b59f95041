# KQ12: idle connections blocked `/health`

**State:** fixed

## How it showed

It was seen by reading. Sixteen connections that sent nothing held every place for 10 s each, and further ones queued ahead of a scraper.

## Cause

The listener accepted nothing until a place was free.

## Fix

There are 128 places, and when all are taken, the oldest connection is closed for a new one once it is 200 ms old (`net/src/places.rs`).

## Cost

During a flood of connections, a page that takes over 200 ms may be cut off.

## Tests

`idle_connections_do_not_block_the_health_page` in `cli/tests/cluster/operations.rs`, and `idle_strangers_make_way_in_time_and_a_user_does_not` in `net/src/places.rs`. The planted bug is `connections-that-are-idle-block-http`.

## Limits

A stranger who opens over 640 connections a second still delays a scraper.

# K33: a stranger could take all connections of `keel web`

**State:** narrowed

## How it showed

The documents admitted it. A form whose body never comes held one of the 1,000 places for ever.

## Cause

A connection that had shown no credentials had the same claim to its place as any other.

## Fix

When all places are taken, the oldest connection that has shown no session in 2 s is closed for the new one (`net/src/places.rs`). The gateway does the same for connections that have signed no request.

## Cost

With over 1,000 connections, one that an honest client opened ahead of need may be closed.

## Tests

`strangers_who_never_finish_a_request_keep_no_user_out_and_cut_none_off` in `cli/tests/cluster/web.rs`. The planted bugs are `connections-that-are-idle-block-http` and `connections-with-a-session-are-displaced`. The gateway's side has no test.

## Still open

Nothing bounds the memory of all of a gateway's transfers together. That has no test.

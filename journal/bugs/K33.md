# K33: a stranger could take all connections of `keel web`

**State:** fixed

## How it showed

The documents admitted it. A form whose body never comes held one of the 1,000 places for ever.

## Cause

A connection that had shown no credentials had the same claim to its place as any other.

## Fix

When all places are taken, the oldest connection that has shown no session in 2 s is closed for the new one (`net/src/places.rs`). The gateway does the same for connections that have signed no request.

## Cost

With over 1,000 connections, one that an honest client opened ahead of need may be closed.

## Tests

`strangers_who_never_finish_a_request_keep_no_user_out_and_cut_none_off` in `cli/tests/cluster/web.rs`. The planted bugs are `connections-that-are-idle-block-http` and `connections-with-a-session-are-displaced`.
The gateway's test is `strangers_displace_no_connection_that_has_signed_a_request` in `cli/tests/cluster/s3.rs`, and its planted bug `connections-that-have-signed-are-displaced`.

## Attacked

- Under a shell's usual limit of 1,024 open files, the process ran out of files before its places were full, so nobody was displaced. The test had raised the limit for it. `keel web` and `keel s3` now raise their own
  (`a_gateway_may_open_more_files_than_a_shell_usually_allows`, `connections-use-up-a-gateways-files`).
- A copy from a project whose name S3 does not allow takes a route of its own, which did not keep its connection. So strangers could cut such a copy off (`connections-that-copy-are-displaced`).
- They could also cut off the start of an upload of unknown length: [K33a](K33a.md).

## The transfers' memory

1,000 transfers could have 8 GiB in flight. A client now counts all that its windows hold. From 58 MiB on, a transfer starts a chunk only while it has no more than an equal part of that, so stalled transfers stop no other.
Over seven transfers at once have narrower windows than before, which was not timed. The test is `many_transfers_together_hold_only_the_widest_window_and_a_chunk_each` in `client/src/core/content/window.rs`.
Planted: `transfers-have-no-common-bound`.

One window could also grow to 80 MiB, where P41 promises 60. It now stops at 58, which by arithmetic lowers the top rate over a path of 300 ms from 280 to 200 MB/s.
The test is `one_transfer_holds_no_more_than_the_documents_say`. Planted: `transfer-holds-more-than-is-promised`. That bounded the window, and not the process: see [K33b](K33b.md).

## The connections' own buffers

Each connection also held a few MiB, and up to 64 MiB of an `aws-chunked` body. Only the 1,000 connections bounded their sum: eight such uploads took 479 MiB.
They now share [one budget](../one-budget-for-a-gateway.md). The tests are `s3::unfinished_chunks_of_many_uploads_do_not_fill_the_gateways_memory`, which passes unchanged, and those in `cli/tests/cluster/s3/memory.rs`.

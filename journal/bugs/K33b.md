# K33b: one transfer took a gateway well over 60 MiB

**State:** fixed

## How it showed

P41 says that a gateway holds at most 60 MiB for each transfer. With an object of 256 MiB and no fault, a fresh `keel s3` grew by 101 MiB for one GET, 80 for a GET that stalled, and 81 for one PUT.

## Cause

[K33](K33.md) gave the window 58 of the 60 MiB, and counted nothing else. Most of the rest was the allocator's. It keeps freed pages for a second, and asks for huge pages, which are wholly resident.
Besides, a copy has two windows, and a chunk that waits to be sent is also in a frame. The growth in MiB, in single runs within one site:

| window | huge pages | freed pages are kept | GET | PUT | copy |
|---|---|---|---|---|---|
| 58 MiB | yes | 1 s | 111 | 58 | |
| 58 MiB | no | 1 s | 68 | 49 | |
| 58 MiB | no | no | 51 | 15 | |
| 8 MiB | no | 1 s | 29 | 43 | 59 |
| 16 MiB | no | 1 s | 38 | 44 | 65 |
| 16 MiB | no | 10 ms | 33 | 59 | 65 |
| 16 MiB | no | no | 18 | 15 | 41 |

So a narrower window alone left no slack, and nor did the allocator's settings alone.

## Fix

The last row. Each gateway has the allocator return freed pages at once, and refuses huge pages (`cli/src/commands/gateway.rs`). Each of its windows stops at 16 MiB (`http/src/options.rs`), and together they may still have 58.
The first case now grows by 21, 19 and 17 MiB. `keel cp`, of which P41 does not speak, is as it was. A large chunk of an `aws-chunked` body was left to [K33](K33.md#the-connections-own-buffers).

## Cost

By arithmetic, one transfer's top rate over a path of 150 ms falls from 400 to 110 MB/s, and over 300 ms from 200 to 55. Pages that were returned must also be faulted in again.
These are two runs each of 256 MiB, with every running member 140 to 148 ms away. The machine was crowded, so the times are rough.

| | growth before | after | time before | after | gateway's CPU before | after |
|---|---|---|---|---|---|---|
| GET | 73, 88 MiB | 15, 16 MiB | 3.7, 3.3 s | 4.8, 5.4 s | 0.8, 0.7 s | 1.2, 1.5 s |
| PUT | 108, 81 MiB | 23, 23 MiB | 11.1, 9.3 s | 14.4, 13.3 s | 2.4, 2.2 s | 3.0, 2.8 s |
| copy to a private project | 114, 119 MiB | 41, 40 MiB | 6.3, 6.5 s | 13.6, 8.3 s | 1.3, 1.2 s | 2.7, 1.7 s |

1,500 GETs of 4 KiB took the gateway 1.1 s of CPU, against 1.1 and 1.3 before.

## Tests

A process's peak memory varies from run to run, so each cause has a test of its own.

| test | planted bug |
|---|---|
| `no_window_grows_past_the_clients_limit` in `client/src/core/content/window.rs` | `gateway-window-ignores-its-limit` |
| `a_transfers_window_leaves_the_gateway_room_for_its_other_buffers` in `cli/tests/cluster/s3.rs` | `gateway-window-is-as-wide-as-any` |
| `a_gateway_uses_no_huge_pages`, in the same file, and `the_site_uses_no_huge_pages` in `web.rs` | `gateway-uses-huge-pages` |
| `a_gateway_returns_freed_memory_at_once` in `cli/src/commands/gateway.rs` | `gateway-keeps-freed-memory` |

## The attack on the fix

**`keel web` was left out.** The documents call it a gateway too, and one slow download of 160 MiB grew it by 78 MiB, or by 89 from a private project. So the limit moved to the code that the two share.
Those downloads now take 20 MiB, and an upload 10 instead of 38. The web site pays the same cost over a long path.

`keel s3` held, and nothing stalled. This is its growth in MiB for an object of 160 MiB, in single runs:

| | with no delays | with delays between sites |
|---|---|---|
| a range | 16 | 19 |
| a private object, read slowly | 20 | 18 |
| a private upload in two parts | 8 | 14 |
| `UploadPartCopy`, to and from a private project | 43, 43 | 40, 42 |
| a copy from a private project | 26 | 41 |

The first case held again, with 16, 21 and 15 MiB. The `unsafe` call is sound: `main` starts no thread, and each command makes the call before anything else.

# KH11: a server started on another server's data, and was never admitted

**State:** fixed

## How it showed

A new disk was seeded from a neighbour. The server offered the neighbour's voting key, which every ring refused for ever, and nothing said why.

## Cause

`data` did not say whose it was.

## Fix

The same as for [KH15](KH15.md). The first reproduction still ends in failure, since it waits for the server to be admitted, and the server now refuses to start.

## Cost

A disk cannot be seeded with a neighbour's whole folder.

## Tests

`the_data_of_another_server_is_refused_and_untouched` in `server/tests/runtime.rs`. The planted bug is `data-of-another-server-is-used`.

## Attacked

Another server's `log`, copied into a folder that was marked as this server's, was used. Each segment's header now names its writer, and a start refuses another's, and says to delete it.
The test is `another_servers_log_is_refused_and_untouched` in the store's tests, and the planted bug `log-of-another-server-is-used`.
With real servers, doing what each of the two refusals says got the server admitted again.

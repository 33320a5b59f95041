# KM4: a writer's malformed private file got honest servers accused

**State:** fixed

## How it showed

A writer put a false size in an envelope. Reading the file named 15 of 16 servers as liars.

## Cause

A private chunk's size is only its writer's word, and a slice that did not verify against that size counted as the server's lie.

## Fix

A server is blamed for a private chunk only if it was asked for all of it, and the hash is wrong. If a range does not verify, the client fetches the whole chunk. If that has the right hash and another size, the read fails at once, and calls the version malformed. A false size in the envelope of a file of one chunk is mostly caught earlier, as in [KE7](KE7.md).

## Cost

A server that forges a range of a private chunk is not caught for it, and costs the reader a fetch of the whole chunk. Not measured.

## Tests

`web::a_writers_malformed_private_file_gets_no_honest_server_accused` and `private_projects::a_false_size_of_a_private_chunk_is_blamed_on_its_writer` in `cli/tests/cluster`. Planted: `writer-frames-a-server`.

## Attacked

It held, by reading. A server that forges a range causes one fetch of the whole chunk, and is blamed if it forges that too. Only bytes with the chunk's hash can have a version called malformed.

# F7: one request could take a gateway's memory

**State:** fixed

## How it showed

A copy of a part, from a file of one-byte chunks, grew by 5 MiB a second without end. An XML body of three million `<Part/>` took 500 MiB, and any number could do so at once.

## Cause

A join listed every chunk, and kept every new index, before it sent anything. s3s parses a whole body before an operation sees it.

## Fix

A join takes each chunk as it is found, and sends each index as it is made. It refuses a range whose chunks have under 4 KiB on average, beyond 20,000, since its indexes would outweigh the file.
`front/xml_limit.rs` limits a body to 8 MiB, 125,000 tags and a minute, and bodies of over 4 KiB wait for a share of one budget.

The sum of all transfers' windows is still bounded only by the number of connections, which is K33.

## Cost

At most four of the largest bodies are parsed at a time. A user of the gateway who sends such bodies slowly can delay the others' large ones, by a minute for every four.

## Tests

Both tests in `cli/tests/cluster/tiny_chunks.rs`, and `s3::requests_with_much_xml_do_not_fill_the_gateways_memory`. Planted: `join-holds-its-indexes-back`, `s3-parses-any-number-of-tags`.

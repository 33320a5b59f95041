# KF7: one request could take a gateway's memory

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

At most four of the largest bodies are parsed at a time. Two users of a gateway who together send such bodies slowly can delay the others' large ones by a minute or two.

## Tests

Both tests in `cli/tests/cluster/tiny_chunks.rs`, and `s3::requests_with_much_xml_do_not_fill_the_gateways_memory`. Planted: `join-holds-its-indexes-back`, `s3-parses-any-number-of-tags`.

## Attacked

A body of unknown length took the largest share and had no deadline. So four connections could stop every user's large completions and bulk deletes for ever. Such a body is now refused at once, where s3s refused it at its end.
One access key may also hold or wait for only half of the budget.

The tests are `s3::xml_of_unknown_length_is_refused_...`, and the one in `xml_limit.rs`. Planted: `s3-waits-for-xml-of-unknown-length`, `s3-gives-one-user-all-of-the-xml-budget`.

# KD7a: content that travels with a read or an update can still be repeated on a slow link

**State:** open

## How it showed

By reading, while [KD7](KD7.md) was fixed. `keel s3` asks for an object's version and bytes in one read. If the object is one chunk, of up to 1 MiB, a link of 5 Mbit/s takes 1.7 s over the answer,
and the read has asked other servers by then. Likewise, a late save of up to 64 KiB is sent to one more member at each retry. The commands' batches are paced, but a gateway's requests are not.

At 5, 30 and 100 Mbit/s, `keel cp -r` of files of 60 kB finished, but sent each a little over 4 times, counting the copies that the witnesses always get. 2,000 files of 100 bytes moved 29 MB at 5 Mbit/s, and 2 MB at 100.

## Cause

The client does not know the answer's size in advance, nor that it has begun to arrive. Allowing every such read 2 s would make a silent cache cost that much.
A save's retries are what exposes a leader that censors, so they were left as they are.

## Fix

None was tried. The link could tell the core that a large frame is arriving.

## Tests

`slow_links::a_file_that_comes_with_its_version_is_not_asked_for_again_while_it_is_on_its_way` in `client/tests/core` is expected to fail. The saves have no test.

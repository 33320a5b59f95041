# XT3: the site's zip was malformed if a file had over 64 KiB

**State:** fixed

## How it showed

A model found it, with other tools. BusyBox left out each large file and exited with 0. A streaming `bsdtar` and Java failed.

## Cause

`async_zip` announced zip64 for each streamed entry, and then wrote false sizes. Besides, Java reads no stored entry whose checksum follows its bytes.

## Fix

The `rawzip` crate writes the archive, with zip64 only where it is needed. A checksum is known only at a file's end, so every file is a deflate stream, of blocks that are not compressed. Their length is known beforehand, and so is the need for zip64.

| option | why not |
|---|---|
| Stored entries, with the checksum first | Each file would be read twice, and a large one would stall the download meanwhile. |
| The `zip` crate | It was built first. It refuses level 0, and level 1 made random bytes 5.5% longer. So a file of 4.16 GB passed 4 GiB unannounced, and a streaming `bsdtar` failed on it. To announce zip64 for a file that then stays below it would fail in Java 17, by reading. And a core compressed for each download. |

A model unpacked a zip with files of 4.16 and 4.7 GB by Info-ZIP, Python, a streaming `bsdtar` and Java 17's `ZipInputStream`. BusyBox reads no zip64, and says so by failing.

## Cost

Five bytes in 64 KiB. See also [UF6](UF6.md).

## Tests

`test_a_zip_unpacks_whole_and_at_the_right_times`, in `crates/web/tests/test_downloads.py`, with Info-ZIP, BusyBox and `bsdtar` from a pipe.

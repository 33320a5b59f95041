# Review of the watch, the gateways and `ok-to-stop`

A model that wrote none of this code made the review, by reading it and with tests on real servers.

## Found and fixed

| where | what was wrong | fix |
|---|---|---|
| `sync --watch` | A doubt held deletes back, but let new files through. Once those outnumbered the old ones, the next scan deleted the old ones unasked. A plain sync copies nothing, so its doubt lasts. | The watch remembers the held names. |
| | A renamed file's save failed. The new name then rested, and the old name's delete was retried alone, and went through. | Deletes wait while a failed copy waits. |
| | A stop exited with 0 despite a standing conflict, and left out changes that had no notice, such as a write through another hard link. | The last round is a scan. |
| | An excluded file that was open counted as lag. | Its notices are dropped. |
| `s3 --public` | A listing's token had the path at which its ring ends, in base64. That can be a hidden file's name, even of another project. | Tokens are encrypted. |
| | A 304 had the version's id. | It is taken out of every answer. |
| library | A profile that could not be written hid an unknown outcome and its ticket. | The unknown outcome wins. Other errors are answers, and still need the profile. |
| `ok-to-stop` | With no server in reach, it said yes to any server that had no seat in the committees that the profile knew. | A ring that shows no quorum makes it no. |

Two other fixes were considered. To retry a failed round's names all at once would read a huge file again every 15 s. To cut the ring's end at the public folder's end would still show a deleted name, or one that is later than the public snapshot.

## Left as it is

- A watch that restarts forgets its doubt. The files are then in the history, or kept. The manual says so.
- A file that is always being rewritten holds no delete back, though it would in a plain sync.
- `ok-to-stop` takes members' word that they vote. One that was cut off from its peers in the last 10 s may still count.

## Read, with nothing found

The cache and both kinds of reading ahead: a block's name has its user and its content, and each request first looks its file up.
The budget: shares are taken in one order, and downloads never wait. The manual of 59e05953 allows 2 KiB of metadata, and names no exit code for `keel s3`, so neither the limit on headers nor the new codes break it.

# Pushing or pulling small content

**Decided:** a secondary pulls content when it is first read, and is not sent it with each batch.
**Status:** holds, though the two have not been compared at peak load. **Code:** `reads/src/pulls.rs`.

A secondary needs a file's bytes only if someone at its site reads them. They can ride with each certified batch, or be
pulled by hash at the first read. Pushing is commit 983932d, "Push small content with each batch". We kept pulling.

Our first comparison ran on a machine with a load average of 90 to 300, and its waits said nothing. This one is from 15 separate
machines: `quiet.toml --load 4 --set duration_s=8 --set cluster.secondaries_per_site=8`, one run each, with that commit applied again
to the code of "Go back sooner to a secondary that had one slow moment". Times are in ms.

| | pull | push |
|---|---|---|
| primaries: MB/s sent, cores | 110, 8.1 | 140, 8.1 |
| secondaries: cores, MB on disk | 7.6, 362 | 7.6, 1,423 |
| plain reads at a site with a member: median, p99 | 1.9, 32 | 1.1, 8.7 |
| at a site with none, less one round trip: median, p99 | 0.1, 21 | -69, -40 |
| fresh reads over the network's limit: median, p99 | 27, 128 | 19, 64 |
| spread, p99 | 165 | 94 |
| the bare echo's p99, late by | 30 | 8 |

The machines were calmer while we pushed, which flatters that column. But a third run that pulled, with the echo 12 late, still had a
p99 of 30. So **pushing is better for readers than we had thought**, and here it cost no CPU. It costs the primaries 27% more bytes, and
it writes every version into every site's cache, read or not: four times the disk. This run had room for all of it.

We still pull. The caches at peak hold only a quarter of the data, so what nobody reads would push out what somebody does, and the primaries'
links carry the saves, which matter most. **This is not settled at peak**, where we have no sound pair of runs. The option to try next is
pushing only to the sites with no member, which gain a whole round trip.

## Fresh reads far from a member

There, a fresh read of a cold file paid two round trips in a row: one for the attestations, one for the content. Now the
secondary starts to pull the version that it knows while the round is under way, and pays twice only if that version is
replaced meanwhile. Under `quiet.toml`, the p99 of fresh reads over the network's limit was 126 ms before (full load) and
63 ms after (half load). The loads differ, so the firmer evidence is the test that counts round trips.

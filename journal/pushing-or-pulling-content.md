# Pushing or pulling small content

A secondary needs a file's bytes only if someone at its site reads them. They can ride with each certified batch, or be
pulled by hash at the first read. Pushing is commit 983932d, "Push small content with each batch". We kept pulling.

Single runs on a 32-core machine that was badly overloaded by other work (load average 90 to 300).

| | pull | push |
|---|---|---|
| **`quiet.toml`, 15 s, one after the other** | | |
| primaries, MB/s sent | 39.9 | 54.1 |
| secondaries' disk, MB | 146 | 405 |
| plain reads at a site with a member: median, p99 | 9.5, 70 ms | 3.8, 76 ms |
| at a site with none, less one round trip: median, p99 | 12, 83 ms | -64, 11 ms |
| spread, p99 | 196 ms | 145 ms |
| **`peak.toml` at 5%, 10,000 files, both at the same time** | | |
| primaries, MB/s sent | 46.9 | 56.4 |
| plain reads: median, p99 | 105, 966 ms | 152, 679 ms |

Pushing wins where it should: a site with no member saves a round trip on the first read of each new version. Where
there is a member, a pull stays inside the site, and on a calmer machine such reads had a median of 1.5 ms and a p99 of
10 ms. Pushing pays for every version at every site, read or not, out of the primaries' links and the caches' room. Since
the wait of saves matters most, and pulling met the aims for reads and spread in the calmer runs of `quiet.toml`
(spread p99 166 to 173 ms), we pull.

**This is not settled at peak.** Three pairs of runs of `peak.toml` at 20 to 30%, one after the other, each came out
better for pushing. In all of them the rings themselves were starved of CPU. In two, the bare echo's p99 was 2.5 and 10
times later during the pulling run, so they say more about the machine than about Keel. In the third the echo was as late
in both, and both collapsed, but four times as many reads failed with pulling. Repeat them on a calm machine. The option
to try then is pushing only to sites with no member.

## Fresh reads far from a member

There, a fresh read of a cold file paid two round trips in a row: one for the attestations, one for the content. Now the
secondary starts to pull the version that it knows while the round is under way, and pays twice only if that version is
replaced meanwhile. Under `quiet.toml`, the p99 of fresh reads over the network's limit was 126 ms before (full load) and
63 ms after (half load). The loads differ, so the firmer evidence is the test that counts round trips.

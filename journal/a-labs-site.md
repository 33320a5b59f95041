# A lab's site

**Decided:** a lab's site signs people in by OpenID Connect, and holds one device key for each (rule W30). It serves a link by acting as the link's key, and stores nothing for it.
**Status:** holds. **Code:** `web/src/lab/`, `web/src/{visits,bounds,uploads}.rs`, `proof/src/cluster/charter.rs`.

**The problem.** Most people use no terminal. Adding one restarted her lab's site, 300 small files took 24 s to upload, and nobody could send an outsider a link.

Only the chosen designs were built, so the comparisons are arguments. The times are from a busy machine, with a load of over 100 on its 32 cores, and the development build. A model made the tests.

## Whose key the site holds

| option | why not |
|---|---|
| Her own first key | Dismissing the site would end her, with all her rights. |
| Rings check the provider's token | Each ring would trust and fetch a provider's keys, and execution would depend on another server. |
| **A device of a person who has no first key** | Chosen. She is named by a hash of the lab's key, its group and her account. Revoking the site ends its keys, and the lab's next site finds the same people. |

A machine that logs in through the site ends with the site too, since a thief of the site could have added any.

## Links

The address is the only credential. So these routes take no cookie and check no origin, which lets `curl -T` work, and they send no `Referer`.
Each request asks the ring afresh whether the link works, so a withdrawal needs no word to any site. Anyone can cause that read, so one address gets four at a time.
An owner can make any number of links. So all links together have one person's memory, and 256 requests.

**A wrong guess.** The site first gave the cluster's file to anyone, since it holds no secret. But whoever has it can read the catalog, with every person's and project's name (GS10). Now only a link that works gets it.
The price is that `keel link open` shows the link to its site, unless it has `--cluster` or a profile. A holder who has kept the file is now [a guest of the catalog](the-catalogs-guests.md).

**Slips with `curl`.** A resumed upload (`-C`) sends only the file's tail, with a `Content-Range`, and the site saved that as the whole file. `-T -` to a folder's address saved the bytes under the folder's name. Both are now refused.

## Small files

A browser makes six requests at once, and each waited for round trips between sites. The script now asks about 256 files in one request, and sends the small ones in one more.

| files of 4 KiB, in Chromium at Hamburg | each run, in s |
|---|---|
| 300, to a project at home there | 1.0, 0.9, 0.9 |
| 300, to a project at home in Tokyo | 1.4, 0.9, 0.8 |
| 3,000, at home | 4.4 |

## A crowd

`web/tests/crowd.py 300 60 64 1000` has 300 people, who keep five idle connections each and act every 5 s. One more asks for long jobs from 64 threads, and 1,000 strangers each hold an unfinished request. The cluster, the site and the crowd shared 8 cores.

| | first run | second run |
|---|---|---|
| the site's peak memory | 335 MiB | 365 MiB |
| a folder of 50: median, 99% | 0.2 s, 1.1 s | 0.7 s, 2.1 s |
| a folder of 5,000 | 0.9 s, 3.7 s | 8.6 s, 13.3 s |
| failed acts, of about 3,000 | 92 | 0 |

In the first run, seven people's first sign-in had failed, which fits that share of failures. All 300 enrol at the same moment, and each then reads the list of names and brings every ring up to date, as the site's one user.

| enrolments at once | median, slowest | failed |
|---|---|---|
| no limit | 18 s, 43 s; in the crowd's run, 50 s, 92 s | 18; 7 |
| 16 | 50 s, 89 s | 0 |
| **64** | in the crowd's run, 24 s, 40 s | 0 |

These are single runs under a changing load. They show that the limit ends the failures, and not that 64 is best.

## Each right through each interface

`python/tests/test_rights.py` tries five rights through nine interfaces, in a plain and a split project, while both of the site's secondaries lie. It found no leak and no wrong change. With the whole project shared in place of the folder, it fails.
It found that a link cannot be watched, and that a drop box takes nothing through S3. Both follow from rule W29, and the manual now says so.
A reader's memory held 22 names of other folders when she might read the whole project, and none when she was a guest.

**A false alarm.** Every guest but the first was denied in Python. File systems with the same options share one connection in a process, so a changed `KEEL_HOME` is not seen. The test names the profile.

## Next

- Let the newcomers who wait share one telling of the rings. `User::add_device` does both steps, so it must be split first.
- A long listing waits for one of the site's eight long jobs, which is its whole wait in a crowd, we guess. Nobody has measured that.
- Only Chromium and Keycloak were tried: no Safari or Firefox, no other provider, and no proxy in front.
- A link's page has no previews and no search.

# Bugs that were admitted, or seen in passing

Keel's documents, journal and tests admitted many weaknesses without calling them bugs. K1 to K89 are those that could be fixed. The gaps in the numbers are limits that
no design avoids, and matters that were closed. KQ1 to KQ12 were noticed while other bugs were being shown, and had no reproduction.

- **Fixed** names the file here that has the fix and its test. **Narrowed** means that a part is still open.
- **Same as** names one of the [known issues](../../docs/reference/known-issues.md), which has a test.
- **Open** means that the code or the documents still say so. Unless the row names a test, it has none, and was not run again.
- **Not traced** means that nobody has found the cause, or checked whether it still happens.

| id | what | state |
|---|---|---|
| K1 | A cluster of four or five sites could not be recovered after losing one. | Fixed: [KH1](KH1.md). |
| K2 | A recovery neither fenced nor heard a running member that was named as lost. | Fixed: [KH4](KH4.md). |
| K3 | Two recoveries of one ring could fork it, and an old order could be used again. | Narrowed: [KH19](KH19.md) and [KH2](KH2.md). The rest is the same as KH2 and KH19a. |
| K4 | A server forgot its votes in a ring that its `founding.keel` did not list. | Fixed: [K4](K4.md) and [KH15](KH15.md). |
| K5 | `sync` loses a local write through an open file, on NFS, or just as it swaps the file. | Same as KM2, whose script shows only the open file. |
| K6 | A killed change of rights or settings never reached a split project's later rings. | Fixed: [KH20](KH20.md). An owner with many keys can still delay one, which is KH20d. |
| K7 | A revocation held only in the rings that its command reached. | Fixed: [KH9](KH9.md). |
| K8 | A recovery from a handover left silent joiners unfenced. | Fixed: [B2](B2.md). |
| K9 | A retried `CreateBucket` or `DeleteBucket` could apply twice. | Fixed: [KH21](KH21.md). |
| K10 | A change of versioning that was cut short read as `Suspended`. | Fixed: [KM6](KM6.md). |
| K11 | A leader that ordered only junk passed for saving. | Fixed: [K11](K11.md). |
| K12 | `sync` took a restored backup for an edit. | Narrowed: [KM1](KM1.md). The rest is the same as KM1. |
| K13 | Clocks that jumped ahead together expired old versions for good. | Fixed: [K13](K13.md). |
| K14 | A killed `project rm` left old versions readable. | Fixed: [KM3](KM3.md). |
| K15 | An S3 part that is replaced during a completion gets 200, and is not in the object. A retried copy may get no ETag. | No bug. The object has the part that the completion named. The ETag is missing only if the copy has gone since. |
| K16 | A writer's malformed private file got honest servers accused. | Fixed: [KM4](KM4.md). |
| K17 | `sync` sees a false conflict in a file that was joined from S3 parts, or after it was killed. `certificate check --local` cannot match a joined file. A first sync overwrites newer permissions. | Narrowed: [K17](K17.md). |
| K18 | `keel status` can take a handover for a lost quorum. | Fixed: [K18](K18.md). |
| K19 | After a split, saves are refused as over a quota that has room. | Fixed: [KM5](KM5.md). What is left is KM5a. |
| K20 | An upload fails if the ring's old servers stop before handing it on, if it takes over 48 hours, or if it shares a chunk with a version that expires. A download fails if its version expires. | Fixed: [K20](K20.md) and [K20a](K20a.md). The 48 hours are a stated limit. |
| K21 | If a recovery drops more than eight entries of a private project's keyring, no owner can put them back. | Fixed: [K21](K21.md). |
| K22 | After a short pause, the clients' retries never end. | Fixed: [G5](G5.md). |
| K23 | Primaries that are short of cores collapse, and stay so. | Fixed: [G4](G4.md). |
| K24 | 1,000 processes on 32 machines answered a tenth of their load, and 12,000 clients on 8 primaries got 55% of their answers. | Open: [K24](K24.md), with an expected failure for the crowd of clients. None has 1,000 processes. |
| K25 | A lying leader passed for hard-working, and held requests back. | Narrowed: [K25](K25.md). The rest is the same as K25. Its simulated test has passed since [one deadline](../one-deadline.md). |
| K26 | A member that copies more slowly than its ring saves copies again and again, frees no space meanwhile, and never votes. | Open: [K26](K26.md), with an expected failure. |
| K27 | One writer's flood can fill three quarters of a member's pool, and gets honest leaders replaced. | Fixed by [credit](../credit.md) for its test. What floods still cost is under K29. |
| K28 | One reader can take all 16,384 places for reads that wait, so that a server refuses everyone's fresh reads of that ring. | Fixed: [K28](K28.md). |
| K29 | Relayed uploads, cold reads and the content that secondaries pull are not shared out among users. | Open: [K29](K29.md). Expected failure, for cold reads only: `one_readers_cold_lookups_leave_room_for_anothers` in `machine/src/prefetch.rs`. |
| K30 | Any writer can fill the disks, whatever the quota. | Fixed: [K30](K30.md). Fixed for unsaved uploads: [KM7](KM7.md). |
| K31 | A primary's memory has no bound while its checkpoints are late. One reached 2.85 GiB. | Fixed: [K31](K31.md). That this was the cause there is not proven. |
| K33 | Nothing bounds the memory of all of a gateway's transfers together. A stranger can take all of `keel web`'s connections. | Fixed: [K33](K33.md). |
| K32 | A secondary passed its limit on memory, as frames grew when decoded. | Narrowed: [G2](G2.md). Fixed for secondaries: [K32](K32.md). |
| K34 | Every report carried all past epochs, until it no longer fitted in a frame. | Narrowed: [G3](G3.md). The rest is the same as G3a. |
| K35 | Balancing stops after about 25 epochs of the catalog, of which one liar can cause 20, unless the policy is set again. | Open, with a test: [K35](K35.md). |
| K36 | Balancing makes an overload worse. One run made 129 decisions. | Open: [K36](K36.md). |
| K37 | A lying joiner holds up a repair for days. A primary that answers surveys and does not vote is never replaced. | Narrowed: [K37](K37.md). The lying joiner is open, with a test. |
| K38 | `rebalance`, `drain` and `replace` fail if balancing moves the ring first. | No bug. The error is true, and the command succeeds when it is run again. |
| K39 | A ring that is taken over can use up any primary's disk, get honest servers throttled, and refuse its own recovery. | Open: [K39](K39.md). |
| K40 | A strained ring is slow to replace its leader. | Fixed: [K40](K40.md). |
| K41 | A network that is 2.8 s slower than its configuration changes leaders for ever. | Narrowed: [K41](K41.md). Its simulated test has passed since [one deadline](../one-deadline.md). |
| K42 | A stranger who reconnects thousands of times a second keeps out a restarted server's links. | Narrowed: [K42](K42.md). Expected failure: `a_flood_from_a_listed_servers_own_address_does_not_keep_it_out` in `net/src/accept/handshakes.rs`. |
| K43 | Honest leaders are replaced behind a narrow link or a proxy, or without BBR. | Open: [K43](K43.md). Its simulated test has passed since [one deadline](../one-deadline.md). |
| K44 | A follower takes ten minutes to find a ring that has moved wholly, if the catalog was not told. | Open: [K44](K44.md). |
| K45 | One slow source holds up a copy of a ring. One member can hold an upload to 55 MB/s, or cost each command 5 s. | Narrowed: [K45](K45.md). Uploads, downloads and a secondary's copy are open, each with an expected failure. |
| K48 | Key files and their backups have no passphrase, and keys are not erased from memory. | No bug. A passphrase would be a new feature: nothing promises one, and the runbook says that a backup is not encrypted. |
| K49 | Any listed server can fetch every project that is not private. | Open: [K49](K49.md). Expected failure: `a_primary_cannot_fetch_the_content_of_a_ring_in_which_it_has_no_seat` in `reads/tests/reads`. It does not try a secondary. |
| K50 | A reader whose right was taken away can go on reading from a secondary that lags. | No bug. She sees only what she could read before. |
| K51 | In a private project, more than f liars can show one file under another's name. | Fixed: [K51](K51.md). |
| K52 | `unshare NAME` in a private project believes the catalog about whose key that is. | Fixed: [K52](K52.md). |
| K53 | The gateway uses s3s 0.14. Two of its flaws are patched in front of it, and other later fixes are missing. | Fixed: [K53](K53.md). One later fix was reachable, and is patched too, as is [K53a](K53a.md). |
| K54 | Outside the catalog a member keeps its voting key from epoch to epoch, and the catalog hears of a new one only from `announce`. | Open: [K54](K54.md). |
| K55 | Signing out of `keel web` leaves its token working. A gateway's reads show a server something of all its users' earlier reads. A split's boundary shows the start of a name. | Narrowed: [K55](K55.md). The token is fixed, and the reads break no promise. The boundary shows less, and the rest has an expected failure. |
| K56 | The checksum of an XML body was not checked. | Fixed: [KM8](KM8.md). |
| K57 | Huge files are challenged too seldom, and the scrub skips a map node that is in memory. | Fixed: [K57](K57.md). |
| K59 | A member with an old disk may vote in one ring before another of its rings shows that it has lost votes. | Narrowed: see [K59](K59.md). |
| K60 | A recovery that must drop a save, since all its honest signers are gone, uses its version number again. | Open, and no fix keeps numbers consecutive: see [K60](K60.md). What such a number can destroy is narrowed: see [K60a](K60a.md). |
| K66 | A storm left one update unanswered. | Open: [K67](K67.md), whose expected failure shows the symptom. The same storm left 14 updates unanswered, and the 11 that were traced are K67. The first record is gone, so its cause may have been another, such as [K78a](K78a.md). Its simulated test has passed since [one deadline](../one-deadline.md). |
| K67 | Storms on starved machines left from 1 to 1,673 updates unanswered. | Open: [K67](K67.md), with an expected failure. Its simulated test has passed since [one deadline](../one-deadline.md). |
| K68 | Two large runs ended with 162 and 85,165 saved versions not read back. | No bug: see [K68](K68.md). Both audits were stopped before their end. Ten million files have since been read back in full, and 1,000 processes on one machine, of which 8 were primaries, answered every save of a light load and passed the audit. The run on 200 machines was not repeated. |
| K69 | While members were paused, a save took 16.5 s, and no leader was replaced. | Fixed by [credit](../credit.md). |
| K70 | Single saves and S3 calls took from 16 to 39 s under faults. | Open: [K67](K67.md), with an expected failure for saves that wait as long under faults. The first records are gone, so their cause may have been another. No test has the S3 calls. |
| K71 | Many reads failed in runs that passed. | Open: [K67](K67.md), with an expected failure. Its simulated test has passed since [one deadline](../one-deadline.md). |
| K72 | The lab saw 47 changes of view in 22 s under two lying followers, and slow leaders cost more than their bar in some seeds. | Narrowed: [K72](K72.md), with an expected failure. The changes of view did not show again. Its simulated test has passed since [one deadline](../one-deadline.md). |
| K73 | Two members gained 40 to 50 MiB in twelve minutes. No server on record has run for an hour. | Narrowed: [K73](K73.md). |
| K74 | On a slow virtual machine, an idle cluster kept changing leaders and answered nothing. | Open: [K74](K74.md), with an expected failure. Its simulated test has passed since [one deadline](../one-deadline.md). |
| K75 | With ten million files, saves stalled for 1.6 s, and 20 leaders were replaced during the preload. | Open: [K75](K75.md), with an expected failure for the changes of leader. Ten million files were not tried again. Its simulated test has passed since [one deadline](../one-deadline.md). |
| K76 | `test_a_counter_is_exact_while_leaders_die` times out on a starved machine. | Open: [K76](K76.md), with an expected failure. It needs less than the least machine. |
| K77 | In a browser without `blocking="render"`, the web site may ignore files that are chosen before its script has run. | No bug for a person. The inputs are hidden, and only the script opens them, so nothing can be chosen before it has run. Only a test's driver could fill them. This is by reading. |
| K78 | The audit demands no answer from any ring of four between the loss of a site and the end of `recover`. | Fixed: [K78](K78.md). |
| K80 | `rebalance` was taken out of the audit's full storm after it failed there. | Fixed: [K78](K78.md). |
| K81 | If servers take over 600 ms to answer, two slow answers make every later read wait 1 s or more. | No bug, apart from [KD5](KD5.md), which is fixed. Each answer lowers the wait to the time that it took, and a test now shows that. |
| K84 | No test floods a secondary of the default size. | Fixed: `a_secondary_of_the_default_size_takes_bounded_memory_in_a_flood_too`. |
| K85 | Two attacks by slow leaders are no longer tried, or are in no storm. | Fixed. The storms draw the rash leader, the lab has `rash_leader`, and the old attack is back as `a_leader_cannot_keep_its_backoff_by_ignoring_fetches`. For the rash leader's bar, see [K72](K72.md). |
| K86 | The simulator's scripted scenarios get only the looser checks of progress and of what is kept. | Narrowed. The audits of the scenarios of moves, recoveries and splits now demand that the present members hold all content. Under a lying leader, a member must have caught up, and not only advanced. A limit by age still seldom binds in a storm. |
| K87 | One test passes without its fix. Three fixes, and the refusal of a child ring's forked checkpoint, have no test. | Fixed. These have a test and a planted bug each: `stray-has-no-free-turn`, `stray-is-taken-in-under-a-dead-leader`, `queue-is-freed-only-after-a-whole-run` and `child-ring-inherits-from-a-fork`. The client's part of the fix for slow disks got no new test. The test that passed without its fix is of code that is gone, since the ring now decides a version's id. |
| K88 | The simulator has no bounded mailbox, framing, TLS or packs, and its threads never compete. | Open, as a gap in the tests, which no test can show. The simulator does now refuse a message that is larger than a frame, and shows the collapses of [G4](G4.md), [G5](G5.md), [K24](K24.md) and [K67](K67.md). All that the row lists is still left to tests with real processes and files. |
| K89 | The audit left out revocations, changes of administrators, wrong clocks, several commands, and more. | Narrowed, as a gap in the tests: see [K89](K89.md). |
| KQ1 | A power cut just after a recovery's order lost it, since members report the new epoch before they sync it. | Fixed: see [KQ1](KQ1.md). |
| KQ2 | Twice after a second recovery, a primary accused an honest secondary. | Fixed, for the one cause that was found: see [KQ2](KQ2.md). The first sightings were not kept. |
| KQ3 | By reading, a replayed fence with a lower header may hold up a recovery. | Fixed: see [KQ3](KQ3.md). |
| KQ4 | By reading, the check for a save that a recovery has dropped compares only heights. | Fixed: see [KQ4](KQ4.md). |
| KQ5 | One passing read error makes a server forget an intact chunk. | Fixed: [KQ5](KQ5.md). |
| KQ6 | By reading, a kill between discarding a chunk and punching its hole leaks that space. | Fixed: [KQ6](KQ6.md). |
| KQ7 | `--site` refuses a site that was added later. | Fixed: [KQ7](KQ7.md). |
| KQ8 | An S3 key that is too long got 503 after 10 s, in place of 400. | Fixed: [KQ8](KQ8.md). |
| KQ9 | Whoever saw a `set-owner` order whose run failed can use it for a day. | Fixed: [KQ9](KQ9.md). |
| KQ10 | A private project can be shared with a group, by giving the group's key in hex. | Fixed: [KQ10](KQ10.md). |
| KQ11 | A primary that nobody could reach, but that still sent heartbeats, was not replaced. | Fixed: [KQ11](KQ11.md). |
| KQ12 | By reading, 16 idle connections block `/health`. | Fixed: [KQ12](KQ12.md). |

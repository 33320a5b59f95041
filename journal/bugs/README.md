# Bugs

One file for each bug that has been worked on: how it showed, its cause, the fix with its cost, and its tests. No bug's id has the same capital letters as a rule's. An id with a small letter at its end, such as B7a,
was found while checking the fix of the bug before that letter, or is what that fix left. `cargo xtask bug-index` writes the lists below.
[The known issues](../../docs/reference/known-issues.md) list all that is open. [admitted.md](admitted.md) has the weaknesses that came with no reproduction.

Older ids begin with B, G, I, J or K, which mean nothing. Commit messages name some without the K, such as H2 for KH2. Later ids begin with two letters, which say where a model looked when it found the bug:

| letters | where |
|---|---|
| CO, OP | the core, and the operator's tools |
| TR, SN | trust and names, and snapshots and history |
| CM, CL, MT | the commands, the clients, and the mount |
| GW, WB, PY | the gateways, the web site, and Python |
| XC, PB, PC, RV | across the parts |
| CI | the project's own checks |
| F or N, and a letter | new fixes and new rules |
| PU, LS, RC, SC | other systems' reports, the study of losses, a checked record, and large states |
| DV, GU, CU, SE, LR | devices and grants, guards, catching up, secondaries, and the rate |
| LG, GV, LH, OU, MO, CK | later tries at leases, guests, links and copying one moment, and later storms |
| WN, JA | the manual's warnings, and what this journal admitted |
| AG, CN, AD, RG | in 0.3.0: the core, the clients and connectors, the operator's tools, and rights |
| US, PR, XT, DS | in 0.3.0: a lab's daily work, other stores' public reports, outside formats, and the design |
| BG, OV, MC, RD, FL | in 0.3.0: size, overload, many machines, a checked record, and tests that fail now and then |
| LM | limits that had been worded after a failure |
| TC, TL, TO | the first search after 0.3.0: the core, the clients, and the operator's tools |
| UC, UP, UR, UF, UO | tries at the fixes since 0.3.0: the core, copies, rights, files, and operators |
| V or X, and a letter | the second and third tries, at the fixes of those finds |

## Open

- [AD7](AD7.md): a server that is down during a `revoke` never keeps it
- [AG3](AG3.md): a secondary that misses a split erases its cached content
- [AG4](AG4.md): in a quiet ring with many projects, old versions outlast their limit
- [BG1](BG1.md): a long listing always fails beside a job that syncs two files
- [BG3a](BG3a.md): a sync of under 10,000 files with long names appears in steps
- [BG6](BG6.md): a member that restarts after a split does not count for minutes
- [CI1a](CI1a.md): while a bucket is being created, its owner gets `AccessDenied`
- [CI5](CI5.md): on a starved machine, a test of removed servers gave up in its set-up
- [CI6](CI6.md): a mount's `fsync` of a folder misses a recovery's loss if the servers are slow
- [CI7](CI7.md): on a starved machine, a test waited in vain for its survivor
- [CI9](CI9.md): without a quota, a growing file's version may count in full in its ring's size
- [CK1](CK1.md): beside a lying leader, `upgrade finish` fails after 90 s on an announcement
- [CK2](CK2.md): after full disks and beside a liar, four rings save nothing for at least 5.5 s
- [CK3](CK3.md): after a power cut, a ring that waits for the operator holds up the other rings for 10 s
- [CK4](CK4.md): after a recovery beside liars, an honest member does not vote again in time
- [CL12c](CL12c.md): a confirmation by an owner who missed the lost entries forks the keyring
- [CL43](CL43.md): after a dropped save, a mount and S3's uploads in parts saved nothing
- [CL60](CL60.md): a sync from Keel conflicts with itself when it replaces hard links of one file
- [CN4](CN4.md): Python's `put`, `get` and `cat` of a folder fail on a narrow link
- [CO42a](CO42a.md): `ok-to-stop` counts a member whose content disk is slow
- [CU3](CU3.md): one lost file keeps a project's erased versions
- [FC12](FC12.md): an upload makes another program's `open` fail
- [FE2a](FE2a.md): after a rename elsewhere in the mount, a new folder's rename needs twice its size in quota
- [FG4](FG4.md): S3 tools do not remove a folder that was saved under umask 027
- [FG10](FG10.md): `keel run` swallowed a signal that was sent by the program's path, and doubles some others
- [FM9](FM9.md): one file that the quota refuses stops renames in the whole mount
- [FM23](FM23.md): sites that take turns through a pipe get a conflict's copy at each turn
- [G4b](G4b.md): an overload of minutes takes about a minute to clear
- [G5b](G5b.md): after a pause, reads can stay slow behind links with little room
- [GS7a](GS7a.md): a link of an upgraded cluster sees old deletes
- [GS9](GS9.md): one changed log stops an instrument after a quiet day
- [GS10](GS10.md): a link's holder could read the catalog
- [GU4a](GU4a.md): `mkdir` in a mount fails with `ESTALE` if a folder on the way was just made again
- [GU9](GU9.md): `sed -i` fails where a split cuts its folder
- [GV1a](GV1a.md): an adder's sync can leave a database without its log, if a split parts them
- [JA4](JA4.md): after a second recovery from a dropped handover, joiners need empty disks
- [K17](K17.md): false conflicts and a lost `chmod` in `sync`, and certificates of joined files
- [K24](K24.md): a lasting overload by a crowd of clients gets almost no save answered
- [K26](K26.md): a member that copies slowly collects nothing
- [K29](K29.md): relayed uploads, cold reads and pulls are not shared out among users
- [K36](K36.md): balancing makes a sudden overload worse
- [K37](K37.md): balancing does not replace a member that answers and never votes, and a lying joiner holds up a repair
- [K39](K39.md): a ring that is taken over can harm the servers of other rings
- [K42](K42.md): a flood of handshakes kept out a restarted server's links
- [K44](K44.md): a follower is slow to find a ring that has moved wholly
- [K45](K45.md): a server that is always just in time slows a copy or a transfer
- [K70](K70.md): a save waits for over 16 s under power cuts on starved processors
- [K76](K76.md): a test of S3 times out on a starved machine
- [K112](K112.md): planted bugs survive their tests
- [KC2c](KC2c.md): a member that is behind and has almost no space frees none, whatever is deleted
- [KD7a](KD7a.md): content that travels with a read or an update can still be repeated on a slow link
- [KH20d](KH20d.md): an owner with many keys can put off their removal from a split project's later rings
- [KH21](KH21.md): a retried `DeleteBucket` removed a project that had been made since
- [KR11](KR11.md): a project that is restored with one part erased cannot be removed
- [KR12](KR12.md): a thief of the catalog's keys can close a recovered ring's projects
- [KR63](KR63.md): a server kept its copy of a ring that it had left
- [KR86](KR86.md): deleted names fill a quota
- [KR88](KR88.md): a liar can stop balancing in a ring by a policy that was replaced
- [LH3a](LH3a.md): the proof of a project's totals names an appointed owner
- [LH3b](LH3b.md): a ring's watermarks name a removal that the catalog lost
- [LH4a](LH4a.md): a drop box's outcome tells that a name had been deleted
- [LK12](LK12.md): refused uploads spend a drop box's allowance
- [MC1](MC1.md): five seconds of extra reads take a site down for 45 s or more
- [MO4](MO4.md): a paused member stores bytes that were erased before it woke
- [NC4](NC4.md): in Python, a `close` during an exception saves only at the end of the file's block
- [NC8](NC8.md): appends that Python drops in a loop conflict with each other
- [ND4](ND4.md): a file that the quota refused stays refused after it is made small
- [ND5a](ND5a.md): between rings and on a disk, a marker can pass an output whose mode was set afterwards
- [ND7](ND7.md): between rings and on a disk, a marker can pass an output of the same tick
- [NO1](NO1.md): sites that were given up confirm saves again, on their own secondaries' word
- [NO8a](NO8a.md): a file that was moved to other servers gets no fallback
- [NR8](NR8.md): at a site that is cut off, someone else's project makes a member's list fail
- [OP38c](OP38c.md): Python is not told that its save has removed the last recovery key
- [OP53a](OP53a.md): a ring that kept a lost `rotate` took no order under its repetition
- [OP57a](OP57a.md): while the catalog is down, a new server's address cannot be corrected
- [OP61](OP61.md): a `rotate` leaves a server that was added in an outage unable to start
- [OU2](OU2.md): an adder who may also read cannot sync a closed database
- [OV1](OV1.md): a few milliseconds of jitter make reads take seconds, on links that have room
- [OV2](OV2.md): on noisy hosts, saves are refused as too busy though the ring can carry them
- [OV3](OV3.md): a gateway that was short of cores stays slow long after they are back
- [OV4](OV4.md): a user who floods saves over 50 connections is not throttled
- [PR1a](PR1a.md): a link outlives a folder that a sync has emptied
- [PR5](PR5.md): one long name stops every `sync` of its folder, and breaks its zip
- [PU5a](PU5a.md): an S3 tool's own pattern passes over a link to a folder
- [PU13](PU13.md): tools stop in a mount for want of a named pipe or a hard link
- [RA2](RA2.md): a leader that works hard and ignores some saves gets them refused
- [RD2](RD2.md): if a cut-off site's secondary crashes, its users can read nothing
- [RD4](RD4.md): a few large uploads take a small primary past its memory
- [SN2a](SN2a.md): some versions that S3 has undeleted are kept for too long
- [SZ1a](SZ1a.md): some syncs still hold whole listings in memory
- [SZ2a](SZ2a.md): an emptied member of a large, busy ring may not catch up
- [TC2](TC2.md): on nearly full disks, a gateway's waiting uploads hold up its deletes
- [TC3](TC3.md): after the others' power cut, a member that was briefly away copies a state
- [TL9](TL9.md): an adder's folder of mode 700 comes back as 755 if a split runs through it
- [TO7](TO7.md): after a repeated `rotate`, the catalog refuses `recover` if a ring that kept the lost one had split
- [TR9a](TR9a.md): an update that is held up applies after its project is restored under another name
- [UC3a](UC3a.md): `rm -r` of files with long paths uses up the one small disk that is nearly full
- [UC4](UC4.md): `sync --delete` deletes nothing on full disks
- [UP11a](UP11a.md): racing syncs can still mix a database and a log, where no guard reaches
- [UP15a](UP15a.md): a sync of rewritten files that is refused for quota makes the next upload wait, and exit with 5
- [UR5a](UR5a.md): removals by a site key that a restore has lost wait for her next invitation
- [UR6](UR6.md): an erased private project came back with its members
- [UR7](UR7.md): a link outlives a folder whose last file is deleted
- [VC2](VC2.md): a split takes members below their reserve, and uploads stay refused
- [VF5](VF5.md): the restore of one database leaves its later log
- [VR5](VR5.md): a code that is a device's key is not withdrawn
- [VR8](VR8.md): after a restore, a leaver rejoins the group at the lab's other site
- [WB8](WB8.md): a deleted folder cannot be restored unless the quota has room for it twice
- [WB11](WB11.md): restoring a folder brings back what had been deleted or renamed before
- [WB16](WB16.md): small faults of the lab's site
- [XF6](XF6.md): `restore -r` puts a spent journal beside a database from a mount
- [XR1](XR1.md): after a sign-out and a restore, a lab's site shuts her own laptop out
- [XR2](XR2.md): a restore brings back a withdrawn code, if it also lost the site's key for her
- [XR3](XR3.md): a folder's move goes on after the sign-out

## Fixed, no bug, or a limit

- [AD1](AD1.md): Prometheus saw only the first primary of a machine, and reported it as all of them
- [AD2](AD2.md): balancing never replaced a dead server in a ring with a growing file
- [AD3](AD3.md): `salvage` exited with 0 though it had left out whole projects
- [AD4](AD4.md): `keel status` said that all was well while wrong clocks stopped every save
- [AD5](AD5.md): a drained server that was put back in use never replaced a dead one
- [AD6](AD6.md): the metrics said that rings saved while their recovery was unfinished
- [AD8](AD8.md): after the seventh site had joined, a user's next project still survived only one fault
- [AD9](AD9.md): `keel status` said that all was well while a secondary had never served anything
- [AG1](AG1.md): after a recovery dropped a split, the catalog's members crashed over and over
- [AG2](AG2.md): balancing split a small ring as too large
- [AG5](AG5.md): `project rm --erase-files` erased a colleague's later save of the same size
- [AG6](AG6.md): deleting many small files filled nearly full disks, and no member started again
- [B1](B1.md): over 64 MiB of prepared blocks with no certificate stopped a ring for good
- [B2](B2.md): a recovery from a handover dropped what the next epoch had saved
- [B3](B3.md): a ring that was lost just at a handover was never recovered, though the leaver had it all
- [B4](B4.md): an order to move a seat could be used again
- [B5](B5.md): one proposal stopped a ring for good, because nobody could send its block
- [B6](B6.md): a recovery never ended if the survivor with the data had restarted
- [B7](B7.md): clocks that jumped ahead together for seconds stopped every ring until that time came
- [B7a](B7a.md): a header that was certified under wrong clocks passes for recent
- [B7b](B7b.md): after a long outage, old versions stay past their limit
- [B7c](B7c.md): a `drain` that was given under wrong clocks is not completed by running it again
- [B8](B8.md): the keys of an epoch that ended long ago could disable a ring's present members
- [B8a](B8a.md): the keys of an ended epoch can lead a member that is still behind that epoch's end onto a fork
- [B9](B9.md): one lying leader blocked nine saves in ten for ever, while `status` said that the ring was saving
- [B9a](B9a.md): a leader's overdue junk keeps a censored save from being relayed again
- [B10](B10.md): an announced handover hid the recovered ring from the operator
- [B11](B11.md): one primary could make every primary too large to survey
- [B12](B12.md): a lying leader made each member hold 500 MB for every ring that it led
- [B12a](B12a.md): a liar that led many rings could have the blocks of honest rings dropped
- [B13](B13.md): members with old disks took each other's word, and used a version number again
- [B13a](B13a.md): a ring whose members start together waits a minute for a silent one
- [B13b](B13b.md): a ring waits a minute if f+1 members restart together while a liar answers no SYNC
- [B13c](B13c.md): a job failed with its work done, while the catalog waited after a reboot
- [B14](B14.md): after a recovery, members prepared a block on a handover that the recovery had passed over
- [B15](B15.md): a recovery from over 512 heights past the last certificate killed the ring
- [B16](B16.md): a leader that stamped its headers two seconds early kept every joiner out
- [B17](B17.md): a split soon after a move let the leaver delete the upper half
- [B18](B18.md): a recovered catalog never started if its new members had seen one more certificate than the survivors
- [BG2](BG2.md): after a large `mv -r`, every member said that it lacked content
- [BG3](BG3.md): a sync with long names appeared in steps, and did not say so
- [BG4](BG4.md): a file of over 4 TiB was sent before it was refused
- [CI1](CI1.md): the model of S3 sometimes found answers that no order explains
- [CI2](CI2.md): ten tests failed on a machine whose disk was over 85% full
- [CI3](CI3.md): a save that fitted failed while an owner set a split project's quota again and again
- [CI4](CI4.md): a gateway's save waited two seconds to be told that it was not sent
- [CI8](CI8.md): the Python suite ran into the check's limit of 15 minutes
- [CL1](CL1.md): after a `reset`, `keel watch` printed a cursor that was past the files that followed it
- [CL2](CL2.md): after a recovery, a snapshot's address gave other files
- [CL2a](CL2a.md): until whoever saw a lost change speaks, others act as if it never was
- [CL3](CL3.md): a read at a time whose saves a recovery had dropped gave other files
- [CL3a](CL3a.md): a read at a time that an earlier release's recovery had dropped gave other files
- [CL4](CL4.md): after a recovery, `sync` undid a dropped `chmod`
- [CL5](CL5.md): any later version hid a dropped save from `sync`
- [CL6](CL6.md): a job under `keel run` sent its files to another store
- [CL7](CL7.md): `fs.rm` of a pattern ignored `maxdepth`
- [CL8](CL8.md): with a leading slash, `fs.mv` saved under wrong names
- [CL9](CL9.md): a mapper and a cache took an outage for a missing file
- [CL10](CL10.md): enabling S3's versioning hid a project's history
- [CL11](CL11.md): a failed transaction saves what `pipe` wrote
- [CL12](CL12.md): a change of key that the first ring lost made another ring's files undecryptable
- [CL12a](CL12a.md): after a recovery had dropped an `unshare`, members saved under the old key
- [CL13](CL13.md): in a job, mode `x` raised `Conflict` for a deleted file
- [CL14](CL14.md): after signing out, the token still worked at a second site
- [CL15](CL15.md): a forked child said that files do not exist, once the package was removed
- [CL16](CL16.md): the site showed no page of a later ring while the first was down
- [CL17](CL17.md): taking a snapshot again, after the first ring had lost it, destroyed the healthy rings' parts
- [CL18](CL18.md): an open zarr array in a removed snapshot read as zeros
- [CL19](CL19.md): with the profile's disk full, `du` said "no such folder" without recording it
- [CL20](CL20.md): writing `run[1-3].zarr` deleted `run1.zarr`
- [CL21](CL21.md): a file that was still open at exit was lost, with exit code 0
- [CL22](CL22.md): a worker's unclosed file was dropped, and the program exited with 0
- [CL22a](CL22a.md): a worker's unsaved file passed unseen if only the workers used Keel
- [CL22b](CL22b.md): a file that was open when a pool ended passed unseen, if only the workers used Keel
- [CL23](CL23.md): `fs.put` of a folder uploaded the user's key
- [CL24](CL24.md): `fs.put` of a name with brackets saved another file, or none
- [CL25](CL25.md): each append put a byte order mark into the middle of a CSV
- [CL26](CL26.md): a failed `open_files` through a cache saved a part
- [CL26a](CL26a.md): a failed program saved a part, if another thread closed its file
- [CL26b](CL26b.md): a failed program saved a part, if a pool closed its file through a lambda or a wrapper
- [CL26c](CL26c.md): a failed program saves a part, if its handler starts a thread to close the file
- [CL27](CL27.md): `fs.put` left out a folder that it could not list
- [CL28](CL28.md): `fs.copy` and `fs.get` of a list left files out
- [CL29](CL29.md): under `keel run`, s3cmd sent a private file to another store
- [CL30](CL30.md): `keel://` dropped a name's final slash
- [CL31](CL31.md): in a transaction, a forked worker's files were never saved
- [CL32](CL32.md): an append through a cache dropped another's append
- [CL33](CL33.md): an append kept s3cmd's MD5 of the old bytes
- [CL34](CL34.md): a public listing missed a delimiter that straddled the folder's end
- [CL35](CL35.md): after a split, a folder's move that was cut short could never end
- [CL36](CL36.md): in a split project, a shared lock was given beside another site's exclusive one
- [CL37](CL37.md): Python left out a file that had a folder's name
- [CL38](CL38.md): `certificate check --local` passed a folder with an added program that held the citation
- [CL39](CL39.md): of two containers with one profile, the second's `sync` replaced the first's results
- [CL40](CL40.md): a `certificate export` that could not write destroyed the older certificate
- [CL41](CL41.md): `mv` across rings in a mount deleted the saved file before it saved the copy
- [CL42](CL42.md): at a full quota, removing a folder's last file left the mount unsaved
- [CL44](CL44.md): MinIO's JavaScript SDK listed only 1,000 objects, or listed for ever
- [CL45](CL45.md): a killed mount saved a work item twice, with no word
- [CL46](CL46.md): while a split project's first ring is down, a mount of another ring's folder can rename nothing
- [CL47](CL47.md): a colleague's lock got into a citation, and `keel publish` ended it
- [CL47a](CL47a.md): an S3 tool's sync of a whole bucket ended a mount's lock
- [CL48](CL48.md): the copy that a mount kept of a colleague's version lacked its labels
- [CL49](CL49.md): tools skipped a file whose bytes were lost, and deleted its last copy
- [CL50](CL50.md): on a disk with coarse times, `cp` saved bytes that the file never had
- [CL51](CL51.md): a failed `COPY` of DuckDB's replaced whole files with parts
- [CL51a](CL51a.md): a failed `COPY` with `PER_THREAD_OUTPUT` saves the file of a thread that had finished
- [CL52](CL52.md): `publish --exclude` opened an excluded file's folder to all
- [CL53](CL53.md): `put` of a folder with a named pipe hung
- [CL54](CL54.md): the mount of a removed snapshot went on serving an erased version
- [CL55](CL55.md): a failed program saves part of a binary file that an `ExitStack` closes
- [CL56](CL56.md): after an uncaught exception, an exit handler saved part of a file
- [CL57](CL57.md): a failed task saves a part, if its handler shields or gathers the clean-up
- [CL58](CL58.md): `sync` and `publish` gave a folder the name of an excluded file
- [CL59](CL59.md): `cp` garbled a name that is not UTF-8, so one file replaced another
- [CL61](CL61.md): `cp -r` within Keel took away a folder's mode 700
- [CL62](CL62.md): `rclone purge` succeeded, and left an object live with a snapshot's old bytes
- [CL63](CL63.md): `rclone --s3-version-at` gave older bytes for the time of an erased version
- [CL63a](CL63a.md): `rclone --s3-version-at` gave older bytes for a time that a recovery lost
- [CL64](CL64.md): without `-r`, `restore` and `rm` of a folder succeeded and touched no file
- [CL65](CL65.md): `diff` hid a folder's permissions, which `publish` then changed
- [CL66](CL66.md): in a shared folder, `sync` reported a `chmod` that had failed
- [CL67](CL67.md): `cp --metadata` of a file onto itself undid a save that raced with it
- [CM1](CM1.md): `verify --local` vouched for a folder that held last copies
- [CM2](CM2.md): `rm -r` emptied a project that keeps no old versions, unasked
- [CM3](CM3.md): `restore --delete` erased files for good, unasked
- [CM4](CM4.md): a sync from Keel changed other files' permissions through a hard link
- [CM5](CM5.md): a sync within Keel saved a new version with the old labels
- [CM6](CM6.md): a zone's name was taken as UTC
- [CM7](CM7.md): a sync of the home folder uploaded the user's key
- [CM8](CM8.md): with the profile's disk full, commands reported only a failure, though they had applied
- [CM9](CM9.md): after a kill, the next sync undid a colleague's delete and restore
- [CM10](CM10.md): a watch saved a mix of two states of a mapped file in a tmpfs
- [CM11](CM11.md): a watch deleted a moved file long before it saved the new name
- [CM12](CM12.md): `keel outcome` said that a publication took effect which never did
- [CM13](CM13.md): one pipe made `sync` exit with 1, also when real files were refused
- [CM14](CM14.md): a sync unlinked a file whose version was about to expire
- [CM15](CM15.md): in an outage, `cp -r` dropped sent saves with no word
- [CM16](CM16.md): after a private project's key changed, `sync` reported a conflict that was none
- [CM17](CM17.md): with `--keep-versions`, a `restore --at` that was killed could never be completed
- [CM18](CM18.md): `keel outcome` said "never" for a mistyped project
- [CM19](CM19.md): a killed `mv -r --if-absent` to another project could not be finished
- [CN1](CN1.md): a folder was never saved if one file took over six minutes to read
- [CN2](CN2.md): copies of different files into one subfolder failed with a false conflict
- [CN3](CN3.md): over 64 copies at once ended each other
- [CN6](CN6.md): the servers dropped what an unfinished `sync` had uploaded
- [CO1](CO1.md): a ring that had its quorum back saved nothing until one member had fetched all content
- [CO2](CO2.md): after its link flapped, a site that was cut off could read nothing
- [CO3](CO3.md): a reader whose right or version ended during a download was told that the bytes were lost
- [CO4](CO4.md): a ring whose disks had just reached their reserve refused small files
- [CO5](CO5.md): in a crowded profile, a read went back past the user's own save
- [CO6](CO6.md): a passing error in reading the map stopped a ring, and its last confirmed saves were then lost
- [CO6a](CO6a.md): a read error in the map ended a copy to `set-aside` early
- [CO7](CO7.md): `recover` denied a loss beside a survivor that had lost its state
- [CO7a](CO7a.md): a member's testimony hid that it had lost its state
- [CO8](CO8.md): `project show` of a private project needed a quorum, even with `--max-stale`
- [CO9](CO9.md): a stray file in the index made a primary drop all its rings' states
- [CO10](CO10.md): a hung content disk passed for well
- [CO11](CO11.md): a torn write of the index, at a power cut, emptied the cluster
- [CO12](CO12.md): two failed reads at a start dropped a ring's whole state
- [CO13](CO13.md): a passing read error dropped sound chunks for good
- [CO14](CO14.md): a read error during a split lost the upper half
- [CO15](CO15.md): a secondary whose disk hung grew without bound
- [CO16](CO16.md): whoever had seen a dropped save could not save in a private project
- [CO17](CO17.md): a child ring with the id of a dropped one lost its files, and stopped a server from starting
- [CO18](CO18.md): a node that could not be read hid a fork
- [CO19](CO19.md): `recover` never ended if the only survivor had missed a move that its leaver remembered
- [CO20](CO20.md): an interrupted `recover`, run again, exited with 0 while one server had the only copy
- [CO21](CO21.md): an interrupted `recover`, run again, did not count the versions without bytes
- [CO22](CO22.md): with no quorum, `ls -r --newest` waited 1.5 s for each ring in turn
- [CO23](CO23.md): `recover` gave up on content that was still arriving
- [CO24](CO24.md): a dropped ring came back after the next split
- [CO25](CO25.md): a child ring whose survivor missed the split could not be recovered
- [CO26](CO26.md): after splits, a save that fitted the quota was refused
- [CO27](CO27.md): `publish` to a file's name made a tree that could not be downloaded
- [CO28](CO28.md): after a restore from before a split, the child ring's last readable versions were deleted
- [CO29](CO29.md): a survivor that lagged deleted the last readable version of a file
- [CO30](CO30.md): a ring that needed a member with a slow disk deposed its leaders without end
- [CO31](CO31.md): `keel status` reported dropped saves, though none was dropped
- [CO32](CO32.md): the old members of a dropped child ring freed no large file of its project
- [CO33](CO33.md): S3 passed over a version that only a snapshot kept
- [CO34](CO34.md): `recover` seated spares whose disks were full or hung
- [CO35](CO35.md): with no quorum, a lagging secondary hid a snapshot
- [CO36](CO36.md): setting small files aside used up the inodes, and stopped every primary
- [CO37](CO37.md): setting private versions aside filled a nearly full survivor
- [CO38](CO38.md): small files drove a primary with a very small disk to 0 bytes
- [CO39](CO39.md): setting a version aside deleted the copy of the same bytes from another project
- [CO40](CO40.md): a survivor that stopped while it set versions aside never finished
- [CO41](CO41.md): a member that had copied a state freed nothing for an hour
- [CO42](CO42.md): `ok-to-stop` counted a member whose every second sync was slow
- [CU1](CU1.md): a member counted though a file of its map was gone
- [CU2](CU2.md): a replay brought erased bytes to a member that never had them
- [DS1](DS1.md): a retried `cp -r` saved a pipe as an empty file
- [DS2](DS2.md): a sync to the top of a split project was not one step, and did not say so
- [DS2a](DS2a.md): a sync to the top of a split project appeared in steps, though its files were in one ring
- [DS3](DS3.md): a marker was saved without its output, if that lay in a folder that could not be read
- [DV1](DV1.md): `unshare` in a private project left the person's other device
- [DV2](DV2.md): whoever may only add could not copy a database
- [DV3](DV3.md): whoever may only add could hide another's folder
- [DV4](DV4.md): `accept-loss` made a lost right with an end into a lasting one
- [DV5](DV5.md): `keel cp -` left an old log beside a new database
- [DV6](DV6.md): no database could be saved where a split cut the names that begin like it
- [DV7](DV7.md): whoever may only add could push out a deleted file's versions
- [DV8](DV8.md): after a recovery, a used invitation made any new key a device
- [DV9](DV9.md): `admin revoke` of a device's key left its person her rights
- [FC1](FC1.md): `get`, `cat` and `copy` called a live file missing
- [FC2](FC2.md): programs that used to save exited with 0, and saved nothing
- [FC3](FC3.md): with zstd, `discard` saved the file
- [FC4](FC4.md): a failed program still saved part of its file, under pyarrow or fsspec's caches
- [FC5](FC5.md): some calls still ignored a condition
- [FC6](FC6.md): `rm` of a pattern with a final slash deleted files
- [FC7](FC7.md): one pattern with no match failed a whole list
- [FC8](FC8.md): compressed UTF-16 lost its byte order mark
- [FC9](FC9.md): `publish` and `sync --delete` deleted a key that they had left out
- [FC10](FC10.md): a key with another ending was still uploaded
- [FC11](FC11.md): in an overlay on a tmpfs, a sync missed a write through a mapping
- [FC13](FC13.md): a command with slow listings never started beside other jobs
- [FC14](FC14.md): an upload let servers confirm guesses at a private file
- [FC15](FC15.md): after files were moved, a watch held back one delete for good
- [FC16](FC16.md): a colleague's key was uploaded if the catalog was slow
- [FC17](FC17.md): two jobs both won `mv -r --if-absent`
- [FC18](FC18.md): a watch deleted a file that was moved twice and could not be saved
- [FC18a](FC18a.md): a watch deleted a file that was moved on by `ln` and `rm` before it could be saved
- [FC19](FC19.md): a watch left a file and a folder of one name
- [FC20](FC20.md): a save from a pipe or Python widened a file's permissions, if the nearest server lagged
- [FC21](FC21.md): `cp` saved a file under a folder's name, if the nearest server lagged
- [FC22](FC22.md): `sync --delete` took another NTFS disk for the same one
- [FC23](FC23.md): a move that failed took the mode from its source folder
- [FC24](FC24.md): `sync --delete` within Keel deleted a relabelled file
- [FC25](FC25.md): a killed `restore --at` could not be completed, if the private project's key had changed
- [FC26](FC26.md): downloads failed with a read-only profile
- [FC27](FC27.md): a recovery that lost nothing cast doubt once the profile had read the catalog
- [FC28](FC28.md): the next job's container still replaced the last job's results
- [FC29](FC29.md): `sync --exclude`, and `cp -r` of two sources, gave a file and a folder one name
- [FC30](FC30.md): `certificate export` changed the old file's permissions, and replaced a link
- [FC31](FC31.md): a citation that counted a mount's lock cannot be exported again
- [FC32](FC32.md): 30d0e7b7 calls a certificate with a list of chunks damaged
- [FC33](FC33.md): a job replaced another's results from a folder that was bound within a bound one
- [FC34](FC34.md): in a user namespace, a download could not replace a file whose ACL named an unmapped user
- [FC35](FC35.md): `sync` gave a file the name of a folder that `--exclude` named
- [FC36](FC36.md): relabelling a folder undid a racing change of its permissions
- [FC37](FC37.md): a sync did not narrow a colleague's folder, and the next upload opened it again in Keel
- [FC38](FC38.md): a sync that only narrowed a colleague's file changed its group and dropped its ACL
- [FC39](FC39.md): `diff` hid the top folder's permissions, which `publish` then changed
- [FC40](FC40.md): below a setgid folder, `diff` listed every subfolder of a fresh download
- [FC41](FC41.md): in a user namespace, an ordinary default ACL still stopped a download
- [FC42](FC42.md): `sync` exited with 0 without saving a folder's new permissions
- [FC43](FC43.md): `rm` refused a folder that was named together with all its files
- [FD1](FD1.md): a failed program saved a part, if a destructor in C closed its file
- [FD1a](FD1a.md): clearing a list saved part of an Arrow stream
- [FD2](FD2.md): a `with` block that `sys.exit(0)` ended saved nothing, and said nothing
- [FD3](FD3.md): sound Python programs failed
- [FD4](FD4.md): `sync --delete` and `publish` deleted a saved key that was renamed
- [FD5](FD5.md): a copy of `user.key` under another name was uploaded
- [FD6](FD6.md): UTF-16 text had no byte order mark
- [FD7](FD7.md): a command whose listings were slow starved beside other jobs
- [FE1](FE1.md): a lock dropped a new file's `chmod`
- [FE2](FE2.md): after one lock in a new folder, a kill split its rename
- [FE3](FE3.md): two sites both renamed a folder to one name, if the quota delayed the first
- [FE4](FE4.md): SQLite in WAL mode used up its own program's error
- [FE5](FE5.md): a recovery ring by ring never repeated the lost revocations
- [FG1](FG1.md): a program that tidies up old versions deleted the live files
- [FG2](FG2.md): after one broken connection, a forked worker's write was still dropped
- [FG3](FG3.md): a request that a proxy sent again applied twice
- [FG5](FG5.md): `exists` raised for a snapshot that had not been taken
- [FG6](FG6.md): a large folder had no page while files moved
- [FG7](FG7.md): a write with a shared id, the same bytes and other labels was dropped
- [FG8](FG8.md): S3 could not delete its own bucket once that had been restored
- [FG9](FG9.md): with versioning suspended, a read at a time gave replaced bytes
- [FK1](FK1.md): a new owner's lost `unshare` was not put back
- [FK2](FK2.md): a revoked user's refused `project recover` undid a removal
- [FL1](FL1.md): `recover` gave up on rings that were back and saving
- [FM1](FM1.md): SQLite in WAL mode lost commits when two sites wrote
- [FM2](FM2.md): another program used up the error that `sync FOLDER` should have given
- [FM3](FM3.md): what was written under a lock went to a conflict copy
- [FM4](FM4.md): a lock's next holder missed saves in a folder that both had made
- [FM5](FM5.md): a kill during the rename of a new folder published a part of it
- [FM6](FM6.md): renaming a new folder needed twice its size in quota
- [FM7](FM7.md): two processes in one mount waited for each other for good
- [FM8](FM8.md): a reader's `flock` failed in a read-only mount, and without a quorum
- [FM10](FM10.md): two sites held one file's lock after a rename of its folder
- [FM10a](FM10a.md): a lock and another site's rename of that file both succeeded
- [FM11](FM11.md): `(flock 9; ...) 9> lock` made `sync` fail
- [FM12](FM12.md): `gzip *.csv` dismissed a conflict
- [FM13](FM13.md): `rsync`, or another program's read, let an unread version be replaced
- [FM13a](FM13a.md): a file that was put back after a `grep` replaced a colleague's version with no copy
- [FM14](FM14.md): a read of a file that was still pending did not count
- [FM15](FM15.md): a file still hid a colleague's folder with no notice
- [FM16](FM16.md): a resumed move took a locked file along
- [FM17](FM17.md): another site could rename the folder above a lock in a new folder
- [FM18](FM18.md): a quota split a saved folder's rename
- [FM19](FM19.md): a refused copy of an unread version made other renames fail
- [FM20](FM20.md): an expired marker stopped a mount of an earlier time
- [FM21](FM21.md): an editor replaced a version that it never read, if another program had the file open
- [FM22](FM22.md): a file that a shell put back left no copy after a `grep`
- [FM24](FM24.md): `keel unmount` waited for ever for a dead container's mount
- [FM25](FM25.md): a read-only mount's shared lock on an empty file kept no writer out
- [FM26](FM26.md): another user's link led out of a mount that ran in a container of its own
- [FM27](FM27.md): a shared lock's holder replaced a colleague's version with no copy
- [FM29](FM29.md): unmounting a killed mount did not tell of a recovery's loss
- [FM30](FM30.md): `keel pending` garbled a recovery's notice
- [FN1](FN1.md): a lost snapshot's name is taken again after `snapshot rm`, and its address gives other bytes
- [FN2](FN2.md): most certificates that an earlier release exported after a save no longer prove their address
- [FN3](FN3.md): in a job, s3fs ignored the gateway that a step named
- [FN4](FN4.md): `project create` calls one's own restored project another's
- [FN5](FN5.md): while a ring's rights differ, each `snapshot create` leaves an unreadable snapshot, and uses up its name
- [FN6](FN6.md): after a recovery that lost nothing, `sync` stopped following files with a short history
- [FN7](FN7.md): a delete in an outage exits with 5, and names no request
- [FN8](FN8.md): a citation confirmed guesses at another folder's name and bytes
- [FN9](FN9.md): `accept-loss` left the addresses of a lost project's snapshots free
- [FN10](FN10.md): a project that was closed before the upgrade gave up its snapshots' addresses
- [FN11](FN11.md): `unshare --added-keys remove` was ignored in a plain project
- [FN12](FN12.md): an export failed on a machine whose clock was two minutes off
- [FP1](FP1.md): a transaction saved half of a file whose writer had failed
- [FP2](FP2.md): `fs.get` of two lists left its folder through a link
- [FP3](FP3.md): `fs.put("link/../f")` saved another file
- [FP4](FP4.md): an append or `r+` through a cache dropped lines
- [FP5](FP5.md): files vanished with exit code 0
- [FP6](FP6.md): `fs.rm("x/")` still deleted the file `x`
- [FP7](FP7.md): a missing name deleted or read its neighbours
- [FP8](FP8.md): `fs.mv` and `fs.copy` of lists dropped folders' modes
- [FP9](FP9.md): a dropped file that `pipe` wrote anew still failed the program
- [FP10](FP10.md): `fs.put` still uploaded a copy of the user's key
- [FP11](FP11.md): `fs.put` of a folder to `target/` in a list failed
- [FP12](FP12.md): zarr through a cache lost its own writes
- [FP13](FP13.md): a failed transaction drops what another thread saved with `open`
- [FP14](FP14.md): a transaction that succeeded lost its own writes
- [FP15](FP15.md): a sound program's file was discarded if its writer thread polled a queue
- [FP16](FP16.md): a failed task saved a part, if a thread closed a text file of `fsspec.open`
- [FP17](FP17.md): clearing a list saves a part, under a text wrapper
- [FP17a](FP17a.md): dropping a plain text wrapper over zstandard or Arrow saved a part
- [FP18](FP18.md): a sound task was failed after it had saved
- [FP19](FP19.md): a worker's unsaved file passes with exit code 0 in Dask
- [FP19a](FP19a.md): a file that a Dask worker never closed was dropped, and the program succeeded
- [FP20](FP20.md): `x/` still deletes or replaces the file `x`
- [FP21](FP21.md): an error that means no change still followed one
- [FP22](FP22.md): a failed transaction saved what pandas, Arrow or DuckDB wrote in it
- [FP23](FP23.md): a handler's job saved a part, if it flushed the file before it closed it
- [FP24](FP24.md): the collector of cycles saved a part, through a text wrapper over Arrow
- [FP25](FP25.md): a `with` block that ended well was not saved, and the program could exit with 0
- [FP26](FP26.md): with a file open, tasks that retried in handlers stalled the event loop
- [FP27](FP27.md): under anyio, one task's handled error dropped another's whole file
- [FP28](FP28.md): the package turned the collector of cycles off for good
- [FP29](FP29.md): Dask's successful retry failed, because of its first attempt's file
- [FP30](FP30.md): more clean-ups save a part of a failed program's file
- [FP31](FP31.md): a transaction in an `ExitStack`, and an exit handler's `with`, save after a failure
- [FP32](FP32.md): a transaction that is retried and saves everything exits with 1, if its pool appends
- [FP33](FP33.md): under gevent, `import keel` prints two tracebacks at every exit
- [FP34](FP34.md): under click 8.1, a text file is not saved, and the program exits with 0
- [FR1](FR1.md): after a restore, `add` removed the servers that had every seat
- [FR2](FR2.md): a recovery from backups filled the disks of all the primaries
- [FR3](FR3.md): `recover` carried out a revocation that had been refused
- [FR4](FR4.md): one ring that was down kept the lost revocations from all the others
- [FR5](FR5.md): an old count vouched for the content of a later save
- [FR6](FR6.md): after a second restore, `recover` stopped half way
- [FR7](FR7.md): after a restore, a file that had been edited and renamed lost its only bytes
- [FR8](FR8.md): `recover` undid a later order for a group
- [FR9](FR9.md): `project show` said that there were no losses when no primary answered
- [FR10](FR10.md): a server that had only been down counted as drained
- [FR10b](FR10b.md): `rebalance` filled a server that was drained after balancing had emptied it
- [FR11](FR11.md): `rotate` appointed a revoked key
- [FR12](FR12.md): private versions with the same bytes overwrote each other when they were set aside
- [FR13](FR13.md): a dropped private project's saves opened only in the profile that made them
- [FR14](FR14.md): at the limit of rotations, an administrator's key could never be revoked
- [FR14a](FR14a.md): at the limit of rotations, a revoked key still counted towards orders
- [FR15](FR15.md): a removed server that was named as stolen got its seats back
- [FR16](FR16.md): a retired key kept its power if the first recovery seated a new server
- [FR17](FR17.md): repeating a lost `rotate` shut out everyone who knew of it
- [FR18](FR18.md): `accept-loss` said nothing of a lost removal that it could not repeat
- [FR19](FR19.md): a restore gave back a right that `share` had lowered
- [FR20](FR20.md): `accept-loss` ended a right that the same profile had given back
- [FR21](FR21.md): `login` dropped the new addresses in a server's file
- [FR22](FR22.md): two stale members hid the true catalog, and `recover` dropped all that it had saved
- [FR23](FR23.md): `recover` failed for a loss of bytes that its plan announced
- [FS1](FS1.md): `ok-to-stop` and `/health` counted a member that `status` said had lost its content
- [FS2](FS2.md): a full content disk stopped the server, if its other disk was just inside its reserve
- [FS3](FS3.md): a member that lacked most of a ring's files counted as whole
- [FS4](FS4.md): two failed reads at a start stopped a ring, and `recover` then dropped its sound state
- [FS5](FS5.md): after passing read errors in the map, rings stayed stopped until a restart
- [FS6](FS6.md): `ok-to-stop` missed one cut link
- [FS7](FS7.md): a primary whose disk hung stopped answering reads once the layout changed
- [FS8](FS8.md): beside a full member, a ring saved nothing until a returning member had all content
- [FS9](FS9.md): after a secondary's restart, an erased version stayed in its cache
- [FS10](FS10.md): one unreadable file of one ring's map kept a primary out of all its rings
- [FS11](FS11.md): a nearly full survivor gave up a file's last readable version
- [FS12](FS12.md): a short surge split a ring that was already busy
- [FS13](FS13.md): `ok-to-stop` counted a member whose disk was so slow that the ring then stalled
- [FS14](FS14.md): a small disk that small files had filled stayed full after they were deleted
- [FS15](FS15.md): a survivor that caught up just before a recovery sets no replaced version aside
- [FS15a](FS15a.md): members that lost a version's bytes freed the one before, if it had just expired
- [FT1](FT1.md): `fs.put(".", folder)` saved one folder deeper
- [FT2](FT2.md): a file that was committed in a transaction made it discard the others
- [FT3](FT3.md): a sound worker failed its parent
- [FT4](FT4.md): `put` and `copy` of lists saved a file under a folder's name
- [FT5](FT5.md): two sites that took turns got conflicts' copies
- [FT6](FT6.md): after a rename in a mount, `keel restore -r` brought back a lease
- [FT7](FT7.md): after a folder's rename, an unread version was replaced with no copy
- [FT8](FT8.md): a read at a time through S3 gave a snapshot's older bytes
- [FT9](FT9.md): shared locks on an empty file kept each other out
- [FT10](FT10.md): a cache hid its own process's save
- [FT11](FT11.md): a failed task saved a part, if a thread closed what `fsspec.open` returned
- [FT12](FT12.md): an editor that made a file and then started `grep` replaced a colleague's version
- [FT13](FT13.md): an export dropped the ACL of the file that it replaced
- [FU1](FU1.md): `recover` left out a second administrator's lost order for a group
- [FU2](FU2.md): after a restore, a renamed folder crowded out an edited file's only bytes
- [FU3](FU3.md): after a restore, an erased file was back as a plain file
- [FU3a](FU3a.md): an erased version stayed on a member, if it would have expired meanwhile
- [FU4](FU4.md): content flooded a slow link, so a member that its ring needed never voted
- [G1](G1.md): a stranger who sent 20 kB a second stopped the replacement of dead servers
- [G1a](G1a.md): beside a stranger's flood, an enrolled user can wait among the strangers
- [G2](G2.md): a frame of 8 MiB decoded to 227 MB, and waited for its turn counted as 8 MiB
- [G2a](G2a.md): each lying primary could hold two messages of 24 MiB
- [G3](G3.md): once a primary's epoch chains passed 8 MiB, `status`, `recover` and `replace` stopped working for good
- [G3a](G3a.md): one ring's epoch chain can still outgrow a frame
- [G4](G4.md): a burst of 5 s left primaries that were short of cores collapsed for good
- [G4a](G4a.md): after a moment's overload, a client's own window failed its saves
- [G4c](G4c.md): a ring that is slow and idle turns saves away
- [G4d](G4d.md): `replace` told the operator to recover rings that were only slow to change their leader
- [G4e](G4e.md): after a moment's overload, a missed answer held up a client's saves for many seconds
- [G4f](G4f.md): after an overload, a lying leader can delay each client's next save by seconds
- [G4g](G4g.md): a save that an overloaded member kept waits up to 8 s more if its answer is lost
- [G5](G5.md): after a pause of 2 s, separate clients kept the primaries' links full for good
- [G5a](G5a.md): a crowd's burst on one ring, behind a narrow link, gets honest leaders replaced
- [G6](G6.md): a reader of four projects stopped everybody's saves of over 8 KiB
- [G7](G7.md): one user took every place for clients
- [G7a](G7a.md): a revoked user's connections kept her share of a server
- [GS1](GS1.md): a guest's symbolic link led a member's read out of the folder
- [GS2](GS2.md): a copy that saved nothing used up a drop box
- [GS3](GS3.md): a revoked owner went on reading through her link
- [GS5](GS5.md): a drop box's limit did not bound the disks
- [GS7](GS7.md): a guest was denied her folder's past, and a link saw old deletes
- [GS8](GS8.md): an adder's second sync overwrote a conflict
- [GS11](GS11.md): an adder set the mode of another's folder
- [GS12](GS12.md): `link rm` did nothing while one ring was down
- [GU1](GU1.md): someone who may add to a nested folder was denied past a split
- [GU2](GU2.md): copying a folder that held one S3 pair made new, unrelated pairs
- [GU3](GU3.md): a mount renamed a folder that was gone
- [GU4](GU4.md): `mkdir` in a mount failed with `ESTALE` below a folder that was gone
- [GU5](GU5.md): `keel cp -` could save an empty file, and exit with 0
- [GU6](GU6.md): two sites both rename one folder, and both succeed
- [GU7](GU7.md): two rivals for a name that a split cuts were both refused
- [GU8](GU8.md): a mount ran a file that its owner may not run
- [GV1](GV1.md): an adder's database came back beside its old log
- [GV2](GV2.md): after a recovery, an adder's sync never saved its lost files again
- [GV3](GV3.md): after a kill, an adder's sync left the wrong bytes in Keel
- [GW1](GW1.md): an S3 copy put a private project's file in a plain project
- [GW2](GW2.md): a large file could not be copied back from a snapshot through S3
- [GW3](GW3.md): `rclone copy --s3-version-at` delivered bytes that were saved after that time
- [GW4](GW4.md): in an outage a bulk delete got 200
- [GW5](GW5.md): a public gateway told strangers a path outside the public folder
- [GW6](GW6.md): a folder of mode 700 came back as 755 after an S3 tool replaced its only file
- [GW6a](GW6a.md): a restored file's folder came back without its permissions
- [GW7](GW7.md): deleting a key that never existed removed an empty folder and its parents
- [GW8](GW8.md): a folder's page on the web site showed half of a publication
- [GW9](GW9.md): the site's Restore gave a file a folder's name
- [GW10](GW10.md): a key that equalled a `NextMarker` was listed twice in a snapshot
- [GW10a](GW10a.md): a key that looked like a `NextMarker` was taken for one
- [I1](I1.md): a user who was removed and revoked came back with a spare invitation
- [I2](I2.md): whoever invited a user could give her a key that he held too
- [I3](I3.md): a retired administrator came back with an order that he had kept
- [I3a](I3a.md): a split project's rings disagreed for good about an owner or a cap
- [I3b](I3b.md): a server that had followed unpublished administrators could never start again
- [I3c](I3c.md): a proof from while the clocks were ahead refuses later administrators
- [I3d](I3d.md): `set-owner` failed because an earlier, killed run had just applied
- [I3e](I3e.md): a profile could not follow a recovery of the catalog that had lost a handover
- [I4](I4.md): a ring that was founded after `admin rotate` obeyed the retired keys
- [J1](J1.md): a save was refused with "the project is being removed" after an abandoned removal
- [JA1](JA1.md): a primary whose disk hung stopped answering reads too
- [JA2](JA2.md): `ok-to-stop` counted a member that had just been cut off
- [JA3](JA3.md): in a reconciliation, a stolen ring can ask for anyone's revocation
- [JA5](JA5.md): a change of rights that only the first ring has lost stays in the others
- [JA6](JA6.md): a program that has a file open loses what it writes after a sync has replaced that file
- [JA7](JA7.md): a first sync overwrites newer permissions
- [JA8](JA8.md): a watch deleted a moved file that it could not save
- [JA9](JA9.md): with no quorum, `--newest` gave an old state's denial without its age
- [JA10](JA10.md): after a recovery, `--newest` told a user of lost saves that she was never shown
- [JA11](JA11.md): the first saves of an overload on narrow links waited for many seconds
- [K4](K4.md): a server forgot its votes in a ring that its `founding.keel` did not list
- [K11](K11.md): a leader that ordered only junk, or only the test request, passed for saving
- [K13](K13.md): old versions expired for good if most of a ring's clocks jumped ahead
- [K18](K18.md): `keel status` could take a handover for a lost quorum
- [K20](K20.md): an upload can lose chunks before it is saved
- [K20a](K20a.md): an upload failed if its ring's members lost their disks in turn
- [K21](K21.md): no owner could put back more than eight lost entries of a keyring
- [K25](K25.md): a leader passed for hard-working with refused saves, and could then hold any request back for ever
- [K27](K27.md): one writer's flood filled a member's pool, and got honest leaders replaced
- [K28](K28.md): one reader made a server refuse everyone's fresh reads of a ring
- [K30](K30.md): no quota counts names or metadata
- [K31](K31.md): a primary's memory had no bound while its checkpoints were late
- [K31a](K31a.md): a member whose checkpoint was late dropped blocks that it had voted for
- [K32](K32.md): lying servers take a small secondary past its limit on memory
- [K33](K33.md): a stranger could take all connections of `keel web`
- [K33a](K33a.md): strangers can cut off the start of an S3 upload of unknown length
- [K33b](K33b.md): one transfer took a gateway well over 60 MiB
- [K35](K35.md): balancing stops after about 25 epochs of the catalog, unless its policy is set again
- [K40](K40.md): strained members that kept stalling never replaced a dead leader
- [K41](K41.md): a network that is far slower than configured changes leaders for ever
- [K43](K43.md): honest leaders are replaced behind a narrow link
- [K45a](K45a.md): one liar could end a copy over a slow link
- [K49](K49.md): any listed server can fetch every project that is not private
- [K51](K51.md): in a private project, more than f liars could show one file under another's name
- [K52](K52.md): `unshare NAME` in a private project believed the catalog
- [K53](K53.md): a flaw of the gateway's S3 library let a signed request apply again
- [K53a](K53a.md): a no-break space let a signed request apply again
- [K54](K54.md): outside the catalog a member keeps its voting key, and the catalog does not hear of a new one
- [K55](K55.md): signing out of `keel web` left its token working
- [K57](K57.md): damage to huge files was found late
- [K57a](K57a.md): a test of the store failed now and then, as the compactor raced it
- [K59](K59.md): a member with an old disk votes in one ring before another shows its loss
- [K60](K60.md): a recovery that must drop a save uses its number again
- [K60a](K60a.md): an update that names a dropped save's number hits the save that has it now
- [K60b](K60b.md): a recovery that drops a gift of room leaves that room in two rings
- [K60c](K60c.md): a request that had applied was reported as failed when it was sent again after a recovery
- [K60d](K60d.md): a record that a recovery of the catalog dropped hides the later ones from a profile that saw it
- [K60e](K60e.md): a recovery that drops a project's freeze leaves its removal unfinished for good
- [K60f](K60f.md): a recovery that drops a whole epoch uses its number again, and the user is not told
- [K60g](K60g.md): a client that has followed a voided recovery order reports a loss that did not happen
- [K60h](K60h.md): a gateway looked no name up after a recovery had dropped what it had seen of the catalog
- [K60p](K60p.md): a listing by a project's id left out a ring that denied the user
- [K60q](K60q.md): two signatures of one update get a leader blamed at a recovery
- [K60r](K60r.md): a project that was gone was listed as empty
- [K67](K67.md): on starved machines, storms leave updates unanswered and reads failed
- [K68](K68.md): two large runs ended with saved versions not read back
- [K72](K72.md): a leader that is slow on purpose can cost more than its bar
- [K73](K73.md): memory grows under a steady load, and takes a small secondary past its limit
- [K73a](K73a.md): an index kept its first size when `memory_bytes` was lowered
- [K73b](K73b.md): an index could stop flushing for good, and grow in memory
- [K74](K74.md): on very slow processors, an idle cluster answers nothing
- [K75](K75.md): slow reads of a map that is larger than memory get honest leaders replaced
- [K78](K78.md): the audit excused more unanswered updates than it had to, and had dropped a command that failed
- [K78a](K78a.md): in the full storm, a large save got no answer while its ring split
- [K89](K89.md): the audit left out many commands and faults
- [K111](K111.md): a ring waited for the operator, and `keel status` did not say so
- [K113](K113.md): some space of expired large files never came back
- [K114](K114.md): `project restore` said that another project had the name, when that was the project itself
- [K115](K115.md): `keel mount` exited with 1 in an outage
- [K116-cache](K116-cache.md): a test of the cache's memory raced with its writer
- [K116-collector](K116-collector.md): the tests of the map's collector raced with its thread
- [K116-deadlock](K116-deadlock.md): a store whose pack had failed could never be closed
- [K116-full-disk](K116-full-disk.md): a server with a full disk sometimes said that the disk had failed
- [K116-injector](K116-injector.md): a test of failed reads took a fault for none
- [K116-memory](K116-memory.md): a slow disk took a small secondary past its memory
- [K116-mount](K116-mount.md): after SIGTERM, a mount waited for good for a file that was closed
- [K116-starved](K116-starved.md): two tests of the commands failed on a starved machine
- [K117](K117.md): `recover` gives up during a slow copy of a ring's state
- [KA1](KA1.md): a server that was killed in its first start never started again
- [KA2](KA2.md): a large transfer deadlocked when the check of the catalog fell due
- [KA3](KA3.md): a recovery left a former member fenced
- [KA4](KA4.md): a paused server ignored new clients for five times as long
- [KA5](KA5.md): the administrators' commands exited with 1, "a fault on this machine", when a ring was unavailable
- [KC1](KC1.md): a nearly full member never freed space again
- [KC1a](KC1a.md): an exhausted member filled its disk whenever it came to lead
- [KC2](KC2.md): a state transfer filled the disk, and the server never started again
- [KC2a](KC2a.md): a copy of a ring's state was written whatever the free space
- [KC2b](KC2b.md): a server that keeps up stores its state whatever the free space
- [KC3](KC3.md): a leaver that had restarted denied the chunks that it was keeping
- [KC4](KC4.md): whoever had one ring's keys could crash every server that copied that ring
- [KC5](KC5.md): a leaver kept for ever the projects that had split off
- [KC5a](KC5a.md): a repeated purge could delete the chunks of a ring that had just split off
- [KC6](KC6.md): one lying member filled the others' disks
- [KC7](KC7.md): servers that started with clocks a year ahead stopped their rings for a year
- [KC8](KC8.md): a member that lagged let the leaver delete a file too soon
- [KC9](KC9.md): a huge file's receipts expired before they were signed
- [KC9a](KC9a.md): a member renewed a receipt for content that it knew to be damaged
- [KC10](KC10.md): an empty file in the index stopped every start
- [KD1](KD1.md): the Python verifier refused a split that a recovery had completed
- [KD2](KD2.md): the list of projects went backward
- [KD3](KD3.md): an old record of a reused name hid a saved file
- [KD4](KD4.md): one secondary could keep a client checking signatures
- [KD5](KD5.md): stallers stretched a reader's waits until no read reached an honest server
- [KD6](KD6.md): an interrupted `sync` had recorded saves that the floors lacked
- [KD7](KD7.md): behind a slow link, the client's own retries made copies fail
- [KE1](KE1.md): a forged `founding.keel` showed the true cluster's id, and the client believed the forger's servers
- [KE2](KE2.md): a download went through a link that a co-writer had planted
- [KE2a](KE2a.md): another profile's link is followed once it has lost both marks
- [KE3](KE3.md): `sync` replaced a local file that existed nowhere else
- [KE4](KE4.md): an `unshare` that was cut short left the owner's recovery key in the later rings
- [KE5](KE5.md): a save went in the clear to a project that had been made anew as private
- [KE6](KE6.md): `project recover` moved a profile onto a removed owner's keyring
- [KE7](KE7.md): `verify --local` vouched for a private file whose bytes no server held
- [KE8](KE8.md): `sync --delete` deleted a file's old name although the new one could not be copied
- [KE9](KE9.md): a download wrote into another local user's draft
- [KE10](KE10.md): a listing of many pages showed half of a move
- [KE10a](KE10a.md): a listing can show half of a move whose old version is not kept
- [KE11](KE11.md): `restore` succeeded at the wrong time, or at nothing
- [KE12](KE12.md): five small faults of the commands
- [KE13](KE13.md): `cp` changed permissions that it promises to keep
- [KE14](KE14.md): `sync` and `cp -r` flooded their own link, and blamed a healthy cluster
- [KE15](KE15.md): a gateway refused a project for ever once it was made anew as private
- [KE16](KE16.md): `sync` missed writes through `mmap`, and then destroyed them
- [KE17](KE17.md): a stranger took a removed project's name, and former members' syncs obeyed
- [KE18](KE18.md): a command called servers unreachable that had refused it, and did not say why
- [KE19](KE19.md): a former member's large save was refused in either of two wordings
- [KF1](KF1.md): S3 operations that the gateway did not know ran as a put or a delete
- [KF1a](KF1a.md): after a refusal, the gateway ended the connection without saying so
- [KF1b](KF1b.md): a tool that was still sending a refused body could miss the refusal
- [KF1c](KF1c.md): XML that did not match its SHA-256 was answered as the gateway's own failure
- [KF1d](KF1d.md): XML that is sent `aws-chunked` is refused
- [KF1e](KF1e.md): XML that is too long is answered as the gateway's own failure
- [KF1f](KF1f.md): a paused process hung every command and gateway of its profile
- [KF1g](KF1g.md): `--timeout` did not apply to the lookup of a name
- [KF1h](KF1h.md): commands failed with a profile on a network file system
- [KF2](KF2.md): the web site made a group an owner
- [KF3](KF3.md): the balancer's memory outgrew a value of the Merkle map, and crashed the catalog's members
- [KF4](KF4.md): a project with a name that S3 does not allow could not be copied from
- [KF5](KF5.md): names changed on their way through XML
- [KF6](KF6.md): erased versions still counted towards `--keep-versions`
- [KF7](KF7.md): one request could take a gateway's memory
- [KF8](KF8.md): a bulk delete said that a live bucket was gone
- [KF9](KF9.md): a retry with a damaged body was told that its call had failed, and another attempt applied
- [KF9a](KF9a.md): a call that was told that there is no bucket applied in a later one
- [KF9b](KF9b.md): a creation whose gateway stopped can apply twice
- [KF9c](KF9c.md): the retry of a `CreateBucket` was told that it had failed, though its call applied
- [KF9d](KF9d.md): a creation that a removal overtook was refused as not valid
- [KF10](KF10.md): a change of metadata brought old bytes back over a confirmed save
- [KF10a](KF10a.md): a change of a large object's metadata brought old bytes back over a confirmed save
- [KH1](KH1.md): a cluster of four or five sites could not be recovered
- [KH1a](KH1a.md): a recovery does not finish if the only survivor does not know the spares
- [KH2](KH2.md): a recovery used an old order, and dropped every save since
- [KH3](KH3.md): a member that an unfinished recovery had fenced never voted again
- [KH3a](KH3a.md): a liar that says it is fenced gets working rings into a recovery's plan
- [KH3b](KH3b.md): `admin recover` takes a server that is still starting for silent
- [KH4](KH4.md): a recovery neither fenced nor heard running members that were named as lost
- [KH4a](KH4a.md): a recovery passed over a ring that saved only with a named liar's votes
- [KH5](KH5.md): `remove` took out a server that had seats
- [KH5a](KH5a.md): `remove` of a site failed when it was run again
- [KH5b](KH5b.md): `remove` failed if the order of a killed run applied meanwhile
- [KH6](KH6.md): of two commands at once, the later undid the earlier
- [KH7](KH7.md): wrong addresses stopped a healthy cluster for good
- [KH8](KH8.md): a removed server's key was listed again
- [KH9](KH9.md): a revoked user went on saving in a ring that `revoke` had missed
- [KH9a](KH9a.md): a removal from a group that the catalog lost holds only in the rings that had applied it
- [KH9b](KH9b.md): a ring that `rotate` had missed obeyed the retired administrators for good
- [KH10](KH10.md): a stranger could replay orders to move seats
- [KH11](KH11.md): a server started on another server's data, and was never admitted
- [KH12](KH12.md): `status` and `/health` said that all was well of a member that prepared nothing
- [KH13](KH13.md): `admin sign` hid an order's voting keys
- [KH13a](KH13a.md): `admin sign` accepts a recovery from an earlier header than the survivors hold
- [KH13b](KH13b.md): `admin sign` accepts a recovery that passes over the epoch which a handover began
- [KH13c](KH13c.md): `admin sign` refuses an honest recovery after a higher lock has turned up
- [KH13d](KH13d.md): `admin sign` accepts a recovery that f+1 to 2f members confirm, with nobody named as lost
- [KH13e](KH13e.md): the keys of an abandoned `rotate` get a working ring into a recovery's plan
- [KH13f](KH13f.md): `recover` said that it was done, and had passed over a stopped ring
- [KH13g](KH13g.md): a move that was ordered before a recovery seated a named liar, and stopped a ring
- [KH13h](KH13h.md): `recover` failed with its work done, if many rings had a silent member
- [KH14](KH14.md): after `rotate`, a server that was copying a ring was never admitted
- [KH14a](KH14a.md): a joiner went on asking for its seat with an order of retired administrators
- [KH14b](KH14b.md): a joiner was seated on a request from before it deleted its copy
- [KH14c](KH14c.md): a stalled handover, or a fall of the ring's time, outlasted a joiner's wait
- [KH15](KH15.md): a server started on the data of another cluster, and destroyed it
- [KH16](KH16.md): ten seconds of clocks 40 days ahead stopped every ring, and erased the history
- [KH17](KH17.md): the alert for a stopped ring could not fire after a power cut, and `recover --ring` and `add` reported false successes
- [KH18](KH18.md): the catalog never grew, and was recovered from below what its followers had
- [KH19](KH19.md): a second administrator's recovery stranded its new members
- [KH19a](KH19a.md): an order whose reservation was voided can still be followed
- [KH19b](KH19b.md): `recover` threw away the signatures that its last order was given while it was not running
- [KH19c](KH19c.md): a move could take its joiner to an abandoned successor
- [KH20](KH20.md): a killed `unshare` or `project set` left a split project's later rings behind
- [KH20a](KH20a.md): an owner can put off her removal from a split project's later rings
- [KH20b](KH20b.md): a `share` that ended as unknown applied after a later `unshare`
- [KH20c](KH20c.md): a ring that split while a quota was being divided had no room at all
- [KH20e](KH20e.md): a split during the division of a quota lets a project exceed it
- [KH20f](KH20f.md): one of an owner's commands never got a turn, and failed
- [KH20g](KH20g.md): a division by figures that are out of date lets a project exceed its limit
- [KH20h](KH20h.md): a split project that is over its limit can fill again what one ring frees
- [KH20i](KH20i.md): a ring that a limit once left no room needs the project's other rings for its next save
- [KH20j](KH20j.md): rounding keeps a split project from the last bytes of its limit
- [KL1](KL1.md): a member signed for a chunk that had rotted on its disk
- [KL2](KL2.md): after a failed sync, a restarted server signed for bytes that never reached its disk
- [KL2a](KL2a.md): a read error in the vote log passed for a torn write
- [KL3](KL3.md): `drain`, run again, and `remove` let a server go that had a needed copy
- [KM1](KM1.md): `sync` took a restored backup for an edit
- [KM2](KM2.md): `sync` lost what a program wrote to a file that it had open
- [KM2a](KM2a.md): `sync` misses a writer that it cannot see
- [KM3](KM3.md): a killed `project rm` left the old versions readable
- [KM4](KM4.md): a writer's malformed private file got honest servers accused
- [KM5](KM5.md): after splits, saves were refused as over a quota that was mostly free
- [KM5a](KM5a.md): a division between two quick splits loses room
- [KM5b](KM5b.md): saves that race for the last of a split project's quota end with exit code 5
- [KM6](KM6.md): members read `Suspended`, which nobody had set
- [KM7](KM7.md): saves that a quota refused filled the disks
- [KM7a](KM7a.md): an upload that paused lost its chunks, in a project within its bound
- [KM7b](KM7b.md): the bound on uploads could end what stood for a receipt's lease
- [KM7c](KM7c.md): a lying leaver kept out all of a project's large saves
- [KM7d](KM7d.md): one writer can keep a project at its bound on unsaved uploads
- [KM8](KM8.md): a bulk delete that did not match its checksum was carried out
- [KQ1](KQ1.md): a power cut just after a recovery's order undid it
- [KQ2](KQ2.md): after a second recovery, a primary accused an honest secondary
- [KQ3](KQ3.md): a replayed fence with a lower header held up a recovery
- [KQ4](KQ4.md): a client can miss that a recovery dropped its save
- [KQ5](KQ5.md): one passing read error dropped a good chunk
- [KQ6](KQ6.md): a kill before a hole was punched leaked its space
- [KQ7](KQ7.md): `--site` refused a site that was added later
- [KQ8](KQ8.md): an S3 key that was too long got 503 after 10 s
- [KQ9](KQ9.md): whoever saw a `set-owner` order whose run failed can use it for a day
- [KQ10](KQ10.md): a private project could be shared with a group, by its key in hex
- [KQ11](KQ11.md): a primary that nobody could reach was not replaced, if it still sent heartbeats
- [KQ12](KQ12.md): idle connections blocked `/health`
- [KQ13](KQ13.md): in an outage beside one liar, a read said that every answer had failed verification
- [KQ13a](KQ13a.md): beside one liar, a read that no other server answers exits with 7
- [KQ14](KQ14.md): a change of a group that meets a change of administrators ends as a conflict
- [KQ15](KQ15.md): a follower that knew of a later epoch than its parent's push accused that parent
- [KR51](KR51.md): another user's link led out of a mount, if its way changed while it was followed
- [KR62](KR62.md): a fresh read times out while rule R2 holds its ring for another
- [KR97](KR97.md): a member was said to have lost content that its full disk had declined
- [KR98](KR98.md): a site that crashes just after a save cannot serve that user without a quorum
- [KR100](KR100.md): a paused machine stopped background work for twice as long
- [LB1](LB1.md): a passed holder's SQLite log undid another site's commits
- [LB2](LB2.md): a contended copy silently went file by file
- [LB3](LB3.md): a copy of new files over a quota saved a part
- [LB4](LB4.md): a move between rings took a file from under its lock
- [LB5](LB5.md): an interrupted copy held its room for a day
- [LB6](LB6.md): a lock wrote an old mapped page over another site's save
- [LB7](LB7.md): a lock file's removal overtook a folder that was made under it
- [LG1](LG1.md): a passed holder took the file by writing to its name
- [LG2](LG2.md): a lock passed on while its holder's files waited behind a refused one
- [LG3](LG3.md): another site's `touch` sent a holder's writes to a conflict's copy
- [LG4](LG4.md): `keel mv -r` moved most of a locked folder
- [LG5](LG5.md): Python's `mv` took a locked file between rings
- [LG6](LG6.md): a rename left its lock behind
- [LG7](LG7.md): a shared lock was given just after another site's exclusive one
- [LG8](LG8.md): SQLite gave "disk I/O error" in contended transactions
- [LG9](LG9.md): a folder's rename reported files as not moved, though they were
- [LH1](LH1.md): a link's page ended at a name that was deleted before it
- [LH2](LH2.md): after wrong clocks, a link read versions from before it
- [LH3](LH3.md): the proof of a guest's own right named other members
- [LH4](LH4.md): a drop box's receipt told that a name had been deleted
- [LK1](LK1.md): an ended link worked again when its maker was an owner again
- [LK2](LK2.md): the manual's `curl` lines failed with a printed link
- [LK4](LK4.md): the site told a drop box's holder the first ring's room
- [LK8](LK8.md): four slow uploads stopped a drop box for its other holders
- [LK9](LK9.md): a guest's move between rings left a symbolic link behind
- [LK10](LK10.md): a guest's mount took `ln -s`, and then saved nothing
- [LK11](LK11.md): after a pass that was held back, a guest's `sync` replaced a colleague's file
- [LM1](LM1.md): by default, every account at the provider could enrol
- [LM2](LM2.md): `admin init` took a threshold of 1 for two administrators
- [LM3](LM3.md): a restore could undo `private-by-default`
- [LM4](LM4.md): a dropped Python file was judged by the clock
- [LM5](LM5.md): in a mount's new folder, two sites could both hold an exclusive file
- [LM6](LM6.md): a default cluster split a project for good, against its owners' setting
- [LR1](LR1.md): a bulk delete said "not saved", and deleted
- [LS1](LS1.md): `numpy.savetxt` could not write to a binary file
- [LS2](LS2.md): `keel cp -` with a closed input saved an empty file
- [MO1](MO1.md): `publish` and `sync --delete` take a marker that is later than their listing
- [MO2](MO2.md): a copy has a marker, and neither its output nor that output's `.gz`
- [MO3](MO3.md): a member that was down got erased bytes, if the ring had split meanwhile
- [MO5](MO5.md): after a mount's kill, another site's `chmod` took the name from a write
- [MO6](MO6.md): another site's `touch` was a rival of an editor's save
- [MO7](MO7.md): `keel mv -r` of a project's top emptied a locked folder
- [MO8](MO8.md): a stalled `keel mv -r` went on after its lease had passed to a lock
- [MO9](MO9.md): a folder that a job renames is copied under both names
- [MO10](MO10.md): `publish` keeps an old run's marker beside a later run's unfinished output
- [MT1](MT1.md): a mount took a restored version for its own lost save, and saved a mixture
- [MT2](MT2.md): a mount listed a renamed file under neither name
- [MT3](MT3.md): a mount gave an old file after it had shown a later save, or its user had made one
- [MT4](MT4.md): with `--fresh`, a mount missed a saved file and showed a removed folder
- [MT5](MT5.md): two sites both won `RENAME_NOREPLACE`, and their folders were merged
- [MT6](MT6.md): an S3 key with an empty part made `ls` of a running mount fail
- [MT7](MT7.md): with several writers, a small journal's disk gave `ENOSPC` though saving freed it
- [MT8](MT8.md): a mount missed its own synced writes to a file that a colleague had removed
- [MT9](MT9.md): one mount's new file hid another's new folder, with no notice
- [MT10](MT10.md): after `keel pending`, `keel unmount` refused a killed mount
- [MT11](MT11.md): after a kill, a new mount said that a synced file did not exist
- [MT12](MT12.md): removing files that a quota had refused filled the quota
- [MT13](MT13.md): in a mount of an earlier time, one expired version made its whole folder unreadable
- [MT14](MT14.md): a `SELECT` through a second mount undid SQLite's commits
- [MT15](MT15.md): after a power cut, a mount saved files whose removal or rename had been synced
- [MT16](MT16.md): `sync FOLDER` succeeded though a change in it had been dropped
- [MT17](MT17.md): each line appended to a large log counted the whole log against the quota
- [MT18](MT18.md): a user who lost her right was told that a sound file's bytes were lost
- [MT19](MT19.md): in an outage, unmounting gave up on an append
- [MT20](MT20.md): a rename that failed removed the empty folder that was its target
- [MT21](MT21.md): `keel pending --copy-to` left out links, empty folders and modes
- [MT21a](MT21a.md): `keel pending --copy-to` left out a pending `chmod` with no word
- [MT22](MT22.md): a mount saved Git's branch before its objects
- [MT23](MT23.md): a file that was open during its rename went on reading its bytes at the old path
- [MT24](MT24.md): a mount that ran through a recovery kept a folder's lost mode
- [MT24a](MT24a.md): after a recovery, the mounted folder itself kept a lost mode
- [MT25](MT25.md): `rm -r` and `sync` succeeded for a folder that stayed
- [NC5](NC5.md): Python's patterns passed over a link that cannot be followed
- [NC6](NC6.md): S3's listing of versions was empty behind a link
- [NC11](NC11.md): `rclone move` onto links deleted the only copy
- [NC11a](NC11a.md): `rclone move --size-only` onto links deleted the only copy
- [ND1](ND1.md): a sync put an old log beside a database that it left alone
- [ND2](ND2.md): a watch committed a marker before its output, if the job's log was closed last
- [ND3](ND3.md): a watch downloaded a marker before its output, whose mode was set afterwards
- [ND5](ND5.md): a watch commits a marker before an unwatched output, whose mode was set afterwards
- [ND6](ND6.md): in a mount, a marker overtook its output while another thread started child processes
- [ND6a](ND6a.md): in a mount, a marker overtook an output of which a slow child had a descriptor
- [ND8](ND8.md): a watch sent a marker 5 s before an output that was made with `O_TMPFILE`
- [ND9](ND9.md): a sync replaced a database beside an old log that was excluded
- [NF1](NF1.md): a confirmation gave the new key to a revoked member
- [NF2](NF2.md): a member on a slow link kept neither version of a file
- [NF3](NF3.md): a confirmation kept an owner whom the keyring had demoted
- [NF4](NF4.md): `accept-loss` could lower its own user before her other changes
- [NF5](NF5.md): after one `admin confirm`, every later `project restore` locked the members out
- [NF6](NF6.md): `accept-loss` misled an owner who had been demoted
- [NO2](NO2.md): `salvage` exported a part of a split project, and exited with 0
- [NO3](NO3.md): `recover` skipped its minute if the quorum had been cut off before it was stopped
- [NO4](NO4.md): a signer who had kept a revocation signed the recovery that undid it
- [NO4a](NO4a.md): a restore undid a revocation whose last signature no signer of the recovery saw
- [NO5](NO5.md): one damaged node made `salvage` leave out every later file
- [NO6](NO6.md): `salvage` exited with 0 when damage had cost it confirmed saves
- [NO7](NO7.md): a version that was erased long before it was due was kept
- [NO8](NO8.md): a file that was moved to another project got no fallback
- [NR1](NR1.md): a removed recovery key took over an unconfirmed project
- [NR2](NR2.md): a confirmation did not show who was in a group
- [NR3](NR3.md): an owner's `ls` forked the keyring of an unconfirmed project
- [NR4](NR4.md): `accept-loss` repeated no lowered right in a private project
- [NR5](NR5.md): after a lost handover, nobody could confirm a private project
- [NR6](NR6.md): a confirmation ended a recovery key in silence
- [NR7](NR7.md): a promoted owner's commands changed no key after a revocation
- [NR7a](NR7a.md): some of an owner's reads changed no key after a revocation
- [NR9](NR9.md): a lost `unshare` stayed lost in a project that the recovery left removed
- [OP1](OP1.md): a server whose address was changed as the manual said never came back
- [OP2](OP2.md): `ok-to-stop` counted a member whose disk was full
- [OP3](OP3.md): `keel status` said "saving" of a ring whose disks were full
- [OP4](OP4.md): content folders hid a nearly full disk
- [OP5](OP5.md): a primary filled one content disk and stopped, though its other was empty
- [OP6](OP6.md): `split --at` cut at a removed project of that name
- [OP7](OP7.md): swapping content disks in turn lost a file, though all was said to be well
- [OP8](OP8.md): after a restore, `add` founded a living ring anew
- [OP8a](OP8a.md): `status` said "all is well" while a server had a ring that the catalog had lost
- [OP8b](OP8b.md): a server that an earlier release had added got a second id, and its ring never came back
- [OP8c](OP8c.md): a catalog that was put back with no recovery gave out a lost ring's number
- [OP8d](OP8d.md): a lost ring was stranded if its server's `founding.keel` was overwritten
- [OP9](OP9.md): a restore brought a removed server back
- [OP10](OP10.md): a new ring that was passed over could not be recovered
- [OP11](OP11.md): an upgrade on a full disk deleted every ring's checkpoint
- [OP12](OP12.md): servers that came back after a recovery deleted their last saves
- [OP12a](OP12a.md): a server that had lost its state deleted the bytes of dropped saves
- [OP13](OP13.md): the upper half of a dropped split was never set aside
- [OP14](OP14.md): a server that was drained while the policy had lapsed got seats from balancing
- [OP15](OP15.md): `add` wrote no files for a server with a removed one's name
- [OP16](OP16.md): `back-up-key` to a stick that was not there wrote to the profile's own disk
- [OP17](OP17.md): a recovery turned `private-by-default` off
- [OP18](OP18.md): wiping servers in turn, as `ok-to-stop` and `/health` allowed, lost files
- [OP19](OP19.md): servers that returned after a recovery ran a second history for good
- [OP19a](OP19a.md): a quorum that a recovery gave up confirmed saves when it came back
- [OP20](OP20.md): `remove` said to wipe the only copies of dropped saves
- [OP21](OP21.md): after the upgrade, a dropped number replaced or erased another user's version
- [OP22](OP22.md): a restore gave a revoked key its rights back
- [OP22a](OP22a.md): a restore brought back a dismissed manager, and a used invitation
- [OP22b](OP22b.md): a restore undoes a revocation if every record of it is restored too
- [OP23](OP23.md): saves were set aside without their labels, and private ones could not be opened
- [OP24](OP24.md): a file's last copy in a secondary was called lost, and then evicted
- [OP25](OP25.md): `admin group --dismiss` with a mistyped group said "Done"
- [OP26](OP26.md): a content folder under `data/cache` was deleted at a start
- [OP27](OP27.md): restored primaries refused newer secondaries, and used version numbers again
- [OP28](OP28.md): a recovery from a secondary's state dropped the backups' version of a file
- [OP28a](OP28a.md): after a restore, a file's only version with bytes expired
- [OP29](OP29.md): `recover` denied a loss while its survivors were still fetching content
- [OP30](OP30.md): a backup that was copied file by file restored nothing
- [OP31](OP31.md): once one version's bytes were lost, no drain succeeded
- [OP32](OP32.md): `admin revoke` locked a private project for good, though no key was lost
- [OP33](OP33.md): a project that an S3 tool had removed was lost with its owner's key
- [OP34](OP34.md): profiles that knew of a removal could neither recover nor reach the removed servers' backups
- [OP34a](OP34a.md): a ring whose only backups were on removed servers could not be recovered
- [OP35](OP35.md): a revoked administrator's key still gave orders
- [OP36](OP36.md): balancing gave seats to the new server of a site that `--except` named
- [OP37](OP37.md): no alert paged for a ring with one member down and one full
- [OP38](OP38.md): a revoked user came back as an owner, with her recovery key
- [OP38a](OP38a.md): a revoked user's recovery key kept an owner's right
- [OP38b](OP38b.md): an earlier release's recovery key was an owner until an owner's first command
- [OP39](OP39.md): naming a manager refilled a group's allowance of invitations
- [OP40](OP40.md): a restore revived an invitation that `revoke` had withdrawn
- [OP41](OP41.md): the `drain` that `recover` advised could never succeed
- [OP42](OP42.md): `keel admin --key A rotate --key B` signed without key A
- [OP43](OP43.md): a revoked key worked for as long as `recover` copied content
- [OP43a](OP43a.md): an earlier loss excused a later recovery's missing content
- [OP44](OP44.md): a restore gave retired administrators their power back, and shut out everyone who knew better
- [OP44a](OP44a.md): a secondary that knew of a lost `rotate` never followed a ring again
- [OP44b](OP44b.md): retired keys and one liar can have a sound catalog fenced
- [OP45](OP45.md): a restored cluster could not be recovered if addresses had changed since its backups
- [OP46](OP46.md): after a restore, a ring that had moved a seat since the backups could not be recovered
- [OP47](OP47.md): after a restore dropped an open file's version, reading it and unmounting seemed to hang
- [OP48](OP48.md): a restore put a removed member back in her group
- [OP48a](OP48a.md): a restore undid an `unshare` that the web site or the library had made
- [OP49](OP49.md): the name of a snapshot that 00a1d654 took is used again after a restore
- [OP50](OP50.md): a revoked key took office through an open nomination
- [OP51](OP51.md): a dismissed manager's invitations were listed as open
- [OP52](OP52.md): `recover` seated a server of a second `add`, and did not list it
- [OP53](OP53.md): a ring that kept a lost `rotate` never again took a revocation
- [OP54](OP54.md): under a repeated `rotate`, `add` succeeded and was forgotten
- [OP55](OP55.md): a user who saw only the first of two lost `rotate`s is shut out of the catalog
- [OP56](OP56.md): one ring that was down made `accept-loss` skip every lost `unshare`
- [OP57](OP57.md): a second new site was refused while the catalog was down
- [OP58](OP58.md): a member that kept a lost `rotate` never votes again
- [OP59](OP59.md): `recover` took working rings back to the history of a lost `rotate`
- [OP60](OP60.md): after a restore at new addresses, `recover` fenced the rings and stalled
- [OU1](OU1.md): a guest's file is a symbolic link in an owner's s3fs-fuse mount
- [OU3](OU3.md): a guest who had lost the right to write still replaced an owner's file
- [PB1](PB1.md): a folder's time did not move with a colleague's new file
- [PB2](PB2.md): an S3 delete of one file removed the folder that a mount had made
- [PB3](PB3.md): `sync --delete` took a missing bind mount for deleted files
- [PC1](PC1.md): a version that was erased during a download stayed in a secondary's cache
- [PC2](PC2.md): an S3 copy in parts made another user's link one's own
- [PC3](PC3.md): `sync --delete` took other files of the same size and date for moved ones
- [PC5](PC5.md): `mv` raised `Denied` after it had replaced the destination
- [PC6](PC6.md): `CreateBucket` succeeded, and dropped the tags that it was given
- [PC7](PC7.md): a jump of the clocks by under 7 minutes expired old versions early
- [PC9](PC9.md): each short surge split a ring
- [PC10](PC10.md): `keel mount` did not start if the profile's disk had no locks
- [PC11](PC11.md): `--exclude` read some lines of a `.gitignore` otherwise than Git
- [PC12](PC12.md): a mount's journal of a later format was called damaged
- [PC13](PC13.md): just after a split, `project rm` said that an empty project still had files
- [PC14](PC14.md): after many changes of administrators, `rotate` failed half way and no server could be replaced
- [PC15](PC15.md): three deletes of a watch waited for each other
- [PC17](PC17.md): `device rm NAME` could not be run again
- [PR1](PR1.md): after a shared folder was renamed or deleted, its link and its guests read whatever next took its name
- [PR2](PR2.md): renaming a large folder stopped at the quota, and left it in two places
- [PR3](PR3.md): a link's holder could not `sync` again once a file had changed
- [PR4](PR4.md): a split folder's zip lacked a file that was moved during the download
- [PR6](PR6.md): `keel serve` took settings that cannot work
- [PR7](PR7.md): a range past the end of a file was answered with the whole file
- [PR8](PR8.md): files from the site's zip had times that were wrong by the user's time zone
- [PR9](PR9.md): an empty drop box said that a name was taken, of one that was too long
- [PR10](PR10.md): `keel share` of one file reported success, and shared nothing
- [PU1](PU1.md): another mount saw a job's marker before the output that was closed first
- [PU1a](PU1a.md): after a power cut, a mount saved a marker whose output was lost
- [PU2](PU2.md): after `gzip` in a mount, Keel deleted the source before it had the result
- [PU3](PU3.md): a watch delivered an instrument's "done" file before its data
- [PU3b](PU3b.md): in a watch, a marker passed a file in conflict
- [PU3c](PU3c.md): a plain sync or copy sent a marker before its data
- [PU3f](PU3f.md): a plain copy finds a job's marker, and misses its output
- [PU4](PU4.md): a synced SQLite database came back with 10 of its 210 rows, and `verify` agreed
- [PU4a](PU4a.md): a copy parted a database from its log
- [PU5](PU5.md): a data set in which one file was a link read back with half of its rows
- [PU6](PU6.md): a request with its bucket in the host name acted on another project
- [PU7](PU7.md): a lock on a shared log fails for good once another mount has written it
- [PU8](PU8.md): on a shared FUSE disk, `sync` unlinked a file that another machine was writing
- [PU9](PU9.md): Amazon's CRT client could not download an empty object
- [PU10](PU10.md): DuckDB could not write partitions to a new `keel://` folder
- [PU11](PU11.md): two mounts that made one file with the same bytes got a conflict
- [PU12](PU12.md): a label with an accent was garbled through S3, and broke boto3's copy
- [PU14](PU14.md): an unexpanded `~` made a folder of that name
- [PU15](PU15.md): a time with no offset was read as UTC
- [PU16](PU16.md): abandoned S3 uploads filled a quota, and were shown as files
- [PU17](PU17.md): `admin init` took slips in the cluster's file
- [PU18](PU18.md): `blockcache::keel://` raised `AttributeError`
- [PY1](PY1.md): closing a compressed file hid a failed save
- [PY2](PY2.md): a writer whose program failed saved part of its file
- [PY3](PY3.md): after Ctrl-C, `fs.rm` went on in the background
- [PY4](PY4.md): a writer was saved after another thread had discarded it
- [PY5](PY5.md): `fs.mv` of a name with brackets moved another file
- [PY6](PY6.md): `fs.rm("x/")` deleted the file `x`
- [PY7](PY7.md): `fs.get` wrote outside its folder
- [RA1](RA1.md): an overloaded ring's leader changes every few seconds
- [RC1](RC1.md): a follower that copied a state across a change of leader set its whole cache aside
- [RC2](RC2.md): a folder that a member was killed in stayed `.unfinished` for good
- [RD1](RD1.md): a split failed a move that was under way, as a conflict
- [RD3](RD3.md): a member took the next epoch's honest leader for a cheat, and stopped voting
- [RG1](RG1.md): a member who had been ended got back in at the lab's site
- [RG2](RG2.md): whoever had invited a site was a stranger at the next one
- [RG3](RG3.md): with a provider that follows the specification, everyone was named `user`
- [RG4](RG4.md): Back signed the next person in after a sign-out
- [RG5](RG5.md): a device that had ended still gave orders
- [RG6](RG6.md): the session of an ended key wrote into her next key's profile
- [RG7](RG7.md): a site's people could not accept a loss
- [RG8](RG8.md): a restore brought back a device that was ended at the site
- [RG9](RG9.md): `unshare` by an ended key left the person in a private project
- [RG10](RG10.md): `group end-devices NAME` could not be run again
- [RG11](RG11.md): one newcomer could stall a lab's site
- [RG12](RG12.md): a site that was dismissed still acted as everyone, and nothing said so
- [RG13](RG13.md): behind a proxy, a stranger held up every sign-in
- [RT2](RT2.md): Python, the Rust library and a race gave a file a folder's name
- [RT3](RT3.md): the site saved a new file whose path had `..` in it
- [RT4](RT4.md): `mv` of a list moved a folder into itself
- [RT5](RT5.md): `get` could write two names to one file, or replace a file with unsynced bytes
- [RT6](RT6.md): the package could not be imported in conda's Python
- [RV1](RV1.md): `fs.get` wrote through a local link
- [RV2](RV2.md): `publish` and `diff` passed over permissions that Keel lacked
- [RV3](RV3.md): `cp -r` erased files for good, unasked
- [RV4](RV4.md): `mv -r` changed an existing folder's mode from 700 to 755
- [RV5](RV5.md): `fs.mv` dropped folders' modes, and deleted empty folders
- [RV6](RV6.md): `keel://` ignored a condition that it does not implement
- [RV7](RV7.md): one `fs.glob` showed half of a publication
- [RV8](RV8.md): `fs.put` left out a link to a folder
- [RV9](RV9.md): `restore -r` gave an old file a live folder's name
- [RV10](RV10.md): a save from a pipe turned a file of mode 600 into one that downloads as 644
- [SC1](SC1.md): a member that refills one ring is accused in its others
- [SC2](SC2.md): a member that was away copies the state again and again
- [SE1](SE1.md): a secondary that restarts as keeper never fetches the map
- [SE2](SE2.md): after a restart, a stand-in keeper hides its map from a recovery
- [SN1](SN1.md): `publish` could not remove a file from a private project
- [SN2](SN2.md): a version that S3 had once undeleted could be neither erased nor expired
- [SN3](SN3.md): five commands took a version that a snapshot kept for gone
- [SN4](SN4.md): a snapshot's address came to mean another project's files
- [SN5](SN5.md): `keel verify` of a snapshot vouched for files that had been erased
- [SN6](SN6.md): with no quorum, a profile that had not used a project could not read its snapshot
- [SN7](SN7.md): after a power cut, a whole snapshot lacked an earlier save and had a later one
- [SN8](SN8.md): after an S3 rollback, `restore` brought back the wrong version, and the limit dropped the right one
- [SN9](SN9.md): under a limit on versions, a `restore --at --delete` that was cut short could never be completed
- [SN10](SN10.md): erasing a version let the one before it outlive the limit on age
- [SN10a](SN10a.md): a sweep dropped a restored version at once, if its own batch replaced the restoration
- [SZ1](SZ1.md): a first sync takes gigabytes of memory
- [SZ2](SZ2.md): a member that was away from a large, busy ring did not vote for minutes
- [TC1](TC1.md): a dead server was not replaced while a job saved and renamed files
- [TL1](TL1.md): `git clone` within a mount always failed
- [TL2](TL2.md): `sync --checksum` of a large folder found a damaged file, and said nothing
- [TL3](TL3.md): a sync of two changes went in several steps, and saved a marker without its output
- [TL4](TL4.md): an archive that was unpacked in a mount left hard-linked files empty
- [TL5](TL5.md): a run of another site's touches took the name from a lock holder's write
- [TL6](TL6.md): `sync --delete` kept a name that had just been removed
- [TL7](TL7.md): a rename onto a named pipe that failed had already removed the pipe
- [TL8](TL8.md): after Ctrl-C of `keel mv -r`, nobody could lock a file in that folder for a minute
- [TO1](TO1.md): `recover --key FILE` left every ring serving nobody
- [TO2](TO2.md): `salvage` exported the files of a dropped split as the latest
- [TO3](TO3.md): what was erased came back with a restore, and nobody was told
- [TO4](TO4.md): a project whose founding a ring had lost refused its own owner
- [TO5](TO5.md): `salvage` knew a restored project by a name that it no longer had
- [TO6](TO6.md): one owner's `accept-loss` silently defeated another's
- [TR1](TR1.md): after a recovery and a rotation, only the retired administrators' invitations worked
- [TR2](TR2.md): `project restore` brought back a stranger's project, and bound the name to it
- [TR2a](TR2a.md): `project restore` accepted a private project's new name on the catalog's word
- [TR3](TR3.md): with `project restore --as`, a name changed hands unnoticed
- [TR4](TR4.md): an edited certificate proved a version that the named project never had
- [TR5](TR5.md): a certificate gave away other files' labels and hashes
- [TR5a](TR5a.md): the proof that a stranger has no right showed her some members
- [TR6](TR6.md): while the catalog was down, a name read and deleted another project's files
- [TR7](TR7.md): a backup of the only owner's key could not open a private project under its new name
- [TR8](TR8.md): `group remove` said "no longer in", and the member kept her rights
- [TR8a](TR8a.md): `unshare` said that a user was out though it could not read her groups
- [TR9](TR9.md): a running watch deleted files in a project that had been restored under another name
- [UC1](UC1.md): a split took nearly full disks to 0, and their servers could not start again
- [UC2](UC2.md): a full member freed nothing while its ring took small saves
- [UC3](UC3.md): `rm -r` of files with long paths used up small, nearly full disks
- [UF1](UF1.md): `restore -r` still stopped half way at the quota
- [UF2](UF2.md): two mounts that made one new folder waited for each other, for up to a minute
- [UF3](UF3.md): a claim never ended while files kept being written and removed in its folder
- [UF4](UF4.md): a move that could not fit ended its folder's shares and links
- [UF5](UF5.md): under a limit on versions, a move still stopped at the quota
- [UF6](UF6.md): a zip garbled the letters of a name with a colon
- [UF7](UF7.md): a rename did not wait for another mount's claim, so two sites won one name
- [UF8](UF8.md): in a private project, a move still stopped at the quota
- [UF9](UF9.md): a claim was given behind a refused file, so two sites held one lock file
- [UO1](UO1.md): `salvage` exited with 0 without a project that its own catalog listed
- [UO2](UO2.md): a ring with many projects reported the size that it had when someone last asked
- [UO3](UO3.md): a lab's site could not go back to 0.3.0
- [UO4](UO4.md): `upgrade check` forgot the users of the release before when servers restarted
- [UO5](UO5.md): balancing never replaced a dead server beside a growing HDF5 file
- [UP1](UP1.md): status advised erasing what a secondary still served
- [UP2](UP2.md): nobody could end a revoked user's turn
- [UP3](UP3.md): `upgrade finish` acted on what it saw before its question
- [UP4](UP4.md): `remove` went by a stale denial
- [UP5](UP5.md): the collector deleted a live version's chunks while its index was away
- [UP6](UP6.md): the upgrade page failed a new operator
- [UP7](UP7.md): `cp -r` left an old log beside a newer database, if a reader had opened it
- [UP8](UP8.md): `cp -r --if-absent` saved nothing beside an open database that Keel had
- [UP9](UP9.md): `cp` of a database from an earlier state left the newer log beside it
- [UP10](UP10.md): `keel restore` put an old database beside a later log
- [UP10a](UP10a.md): `restore -r` brought back a database's old log
- [UP11](UP11.md): two racing syncs left one writer's database beside the other's log
- [UP12](UP12.md): a watch sent a marker without outputs that had got a `chmod`
- [UP13](UP13.md): a watch sent a marker without a database that was only being read
- [UP14](UP14.md): `cp -r` counted each folder as 4 kB of the quota
- [UP15](UP15.md): a copy that was refused for quota made the next one fail
- [UP16](UP16.md): a download of a database conflicted with its own change
- [UP17](UP17.md): a new SQLite database was saved with the journal that empties it
- [UR1](UR1.md): a sign-out from an old page ended nothing
- [UR2](UR2.md): a lost browser got her next key, if the site had restarted
- [UR3](UR3.md): a machine that a lost browser had invited joined after the sign-out
- [UR4](UR4.md): after a restore, the site put a removed person back into the group
- [UR5](UR5.md): whoever got her key since the backup was not told of her lost saves
- [US1](US1.md): a watch never sent a growing HDF5 or WAV file, and did not name it
- [US2](US2.md): the changelog offered `--keep-going` to a watch, which refused it
- [US3](US3.md): `--every` no longer limited a watch's versions
- [US4](US4.md): a watch went on asking for `keel project accept` after that had been run
- [US5](US5.md): when a watch started, a status file could arrive before the output that it named
- [US6](US6.md): a watch saved a SQLite database beside its old log
- [US7](US7.md): a disk that was full for a few seconds ended a watch
- [VC1](VC1.md): a returning server that was killed lost the dropped saves that it was to set aside
- [VF1](VF1.md): restoring a database deleted the log of that very time
- [VF2](VF2.md): `restore -r` put an old log beside a live database
- [VF3](VF3.md): under a limit on versions, a move tore at the quota beside a file that had grown
- [VF4](VF4.md): a move to where its user may not write ended the folder's links and shares
- [VF6](VF6.md): in an outage, `keel mv -r` went on for 30 s after a signal
- [VF7](VF7.md): a database with a path of over 1,016 bytes could not be restored
- [VP1](VP1.md): `restore -r` left out the log of a database that had just been restored
- [VP2](VP2.md): `cp --version` of a database deleted the log of that very state
- [VP3](VP3.md): a database that kept being touched stopped a whole watch
- [VP4](VP4.md): `restore -r` brought back the later log that an earlier restore had deleted
- [VP5](VP5.md): of two racing `cp -r --if-absent`, one added none of its absent files
- [VR1](VR1.md): a save that a sign-out cut off was refused, and applied
- [VR2](VR2.md): `accept-loss` forked the keyring of an erased private project
- [VR3](VR3.md): a newcomer who tried twice was left outside the group
- [VR4](VR4.md): each later recovery emptied a private project that was once erased and kept
- [VR6](VR6.md): a download went on after the sign-out
- [VR7](VR7.md): a restore brought back a withdrawn code
- [VR9](VR9.md): after a mistyped name, the right only to add became the right to read
- [VR10](VR10.md): her own sign-out spent all her devices
- [WB1](WB1.md): after one unrelated upload, the web site replaced a colleague's newer save
- [WB2](WB2.md): the web site could not show a snapshot without a quorum
- [WB3](WB3.md): Delete on a stale page deleted a file of another project of that name
- [WB4](WB4.md): ten small wrong answers of the web site
- [WB5](WB5.md): the site replaced a colleague's new version after a question that did not name her
- [WB6](WB6.md): Delete this folder deleted a version that was saved after the folder was shown
- [WB7](WB7.md): Share lowered a right with no question
- [WB9](WB9.md): a rename merged a private folder into a shared one, unasked
- [WB10](WB10.md): a stale page's move hid a colleague's save
- [WB12](WB12.md): the page of devices had no way to end a lost browser
- [WB13](WB13.md): a rename to a name that was taken said only that something had got there first
- [WB14](WB14.md): a drop box's page went on showing the room that it had at first
- [WB15](WB15.md): sharing with a name that was nearly right said only that nobody is enrolled so
- [WN1](WN1.md): an editor's save replaced a version that the mount had never opened
- [WN1a](WN1a.md): an editor that had only written a file replaced a colleague's later version
- [WN2](WN2.md): the next sync made the deletes that a watch had held back
- [WN3](WN3.md): a watch emptied a folder unasked, if its files went a few at a time
- [WN4](WN4.md): S3 and the web site created private projects with no recovery key
- [WN5](WN5.md): a removed owner still read a private project with another key of hers
- [WN6](WN6.md): a listing at a time showed a subfolder that was made later
- [WN7](WN7.md): in a short outage, `cp` saved a file under a folder's name
- [WN8](WN8.md): `verify --local` passed a file of mode 600 that would come back as 644
- [WN9](WN9.md): `rclone rmdirs` removed a project that `keel` created
- [WN10](WN10.md): `rebalance` gave a drained server seats again
- [WN11](WN11.md): an S3 tool's sync skipped a file whose bytes were lost
- [WN12](WN12.md): only users who had seen a dropped save were told of the loss
- [WN13](WN13.md): `keel s3 --public` decrypted a private project for anyone, and only warned
- [WN14](WN14.md): a gateway served in the clear beyond loopback, and only warned
- [XC1](XC1.md): a sync during one long write saved half of it, for good
- [XC1a](XC1a.md): a sync during another user's direct write saved half of it, for good
- [XC2](XC2.md): the gateway said 200 to writes of forked pyarrow workers, and dropped them
- [XC2a](XC2a.md): a forked worker's write got 200 and was dropped, if its first attempt was lost
- [XC2b](XC2b.md): a proxy's copy of pyarrow's first attempt applied twice
- [XC3](XC3.md): under `nohup`, a watch and a mount ended when the terminal was lost
- [XC4](XC4.md): `keel run` swallowed a SIGINT, and doubled a SIGTERM
- [XC5](XC5.md): a stranger's silent connections made a primary exit, if its limit was 1,024 open files
- [XC6](XC6.md): a resumed download trusted pages that were never written
- [XC7](XC7.md): after a power cut on Btrfs, a sync undid a colleague's `chmod` for everyone
- [XC8](XC8.md): a mount saved zeros in place of bytes that its journal's disk had dropped
- [XC9](XC9.md): on Btrfs, `sync --delete` deleted a file that was never absent
- [XC9a](XC9a.md): on Btrfs, `cp -r` missed a name that was replaced without pause
- [XC10](XC10.md): `sync --delete` took another XFS disk for the same one
- [XC11](XC11.md): a project's writer could overwrite a reader's files through `fs.get`
- [XC12](XC12.md): a watch whose output went to `tee` skipped its last scan
- [XC13](XC13.md): in an overlay on a tmpfs, no sync saved a write through a mapping
- [XF1](XF1.md): undoing a database's delete deleted the log that had just been restored
- [XF2](XF2.md): `restore --version` deleted the live log of those very bytes
- [XF3](XF3.md): `restore --at` deleted a database's log for good, if its past had expired
- [XF4](XF4.md): `restore --version` brought back a spent journal
- [XF5](XF5.md): a restore's own version came back with the later log
- [XT1](XT1.md): `sync` left DuckDB's second log beside a newer database
- [XT2](XT2.md): a watch saved half of an open SQLite transaction without its journal
- [XT3](XT3.md): the site's zip was malformed if a file had over 64 KiB
- [XT4](XT4.md): `sync` and `cp -r` saved half of a transaction that began during their listing
- [XT5](XT5.md): SQLite workers left false conflicts' copies, if their parent had once opened the database
- [ZZ1](ZZ1.md): a passed holder's DuckDB log was saved beside a newer database
- [ZZ2](ZZ2.md): a passed holder's mapped page took the next holder's file

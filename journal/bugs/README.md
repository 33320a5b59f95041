# Bugs

One file for each bug that has been worked on: how it showed, its cause, the fix with its cost, and its tests. The letters of an id mean nothing, but an id with a small letter at its end, such as B7a,
was found while checking the fix of the bug before that letter. *Narrowed* means that a fix has landed and part of the bug remains.
[The known issues](../../README.md#known-issues) list all that is open, including bugs that nobody has worked on yet. [admitted.md](admitted.md) has the weaknesses that came with no reproduction.

## Open

- [C2b](C2b.md): a server that keeps up stores its state whatever the free space
- [C2c](C2c.md): a member that is behind and has almost no space frees none, whatever is deleted
- [D7a](D7a.md): content that travels with a read or an update can still be repeated on a slow link
- [G4b](G4b.md): an overload of minutes takes about a minute to clear
- [K76](K76.md): a test of S3 times out on a starved machine
- [G5a](G5a.md): a crowd's burst on one ring, behind a narrow link, gets honest leaders replaced
- [G5b](G5b.md): after a pause, reads can stay slow behind links with little room
- [H20d](H20d.md): an owner with many keys can put off their removal from a split project's later rings
- [K24](K24.md): a lasting overload by a crowd of clients gets almost no save answered
- [K26](K26.md): a member that copies slowly collects nothing
- [K29](K29.md): relayed uploads, cold reads and pulls are not shared out among users
- [K43](K43.md): honest leaders are replaced behind a narrow link
- [K60](K60.md): a recovery that must drop a save uses its number again
- [K60q](K60q.md): two signatures of one update get a leader blamed at a recovery
- [K67](K67.md): on starved machines, storms leave updates unanswered and reads failed
- [K74](K74.md): on very slow processors, an idle cluster answers nothing
- [K75](K75.md): slow reads of a map that is larger than memory get honest leaders replaced
- [M7d](M7d.md): one writer can keep a project at its bound on unsaved uploads
- [E10a](E10a.md): a listing could show half of a move whose old version is not kept, or to an S3 tool

## Narrowed

- [K44](K44.md): a follower is slow to find a ring that has moved wholly
- [C2a](C2a.md): a copy of a ring's state was written whatever the free space
- [E2](E2.md): a download went through a link that a co-writer had planted
- [E10](E10.md): a listing of many pages showed half of a move
- [K73](K73.md): memory grew under a steady load, and took a small secondary past its limit
- [G2](G2.md): a frame of 8 MiB decoded to 227 MB, and waited for its turn counted as 8 MiB
- [G5](G5.md): after a pause of 2 s, separate clients kept the primaries' links full for good
- [H9](H9.md): a revoked user went on saving in a ring that `revoke` had missed
- [H20a](H20a.md): an owner can put off her removal from a split project's later rings
- [H21](H21.md): a retried `DeleteBucket` removed a project that had been made since
- [K17](K17.md): false conflicts and a lost `chmod` in `sync`, and certificates of joined files
- [K20](K20.md): an upload can lose chunks before it is saved
- [K25](K25.md): a leader passed for hard-working with refused saves, and could then hold any request back for ever
- [K30](K30.md): no quota counts names or metadata
- [K33](K33.md): a stranger could take all connections of `keel web`
- [K37](K37.md): balancing does not replace a member that answers and never votes, and a lying joiner holds up a repair
- [K41](K41.md): a network that is far slower than configured changes leaders for ever
- [K42](K42.md): a flood of handshakes kept out a restarted server's links
- [K45](K45.md): a server that is always just in time slows a copy or a transfer
- [K60a](K60a.md): an update that names a dropped save's number hits the save that has it now
- [K60f](K60f.md): a recovery that drops a whole epoch uses its number again, and the user is not told
- [K60g](K60g.md): a client that has followed a voided recovery order reports a loss that did not happen
- [K72](K72.md): a leader that is slow on purpose can cost more than its bar
- [K89](K89.md): the audit left out many commands and faults
- [M2](M2.md): `sync` lost what a program wrote to a file that it had open
- [M7](M7.md): saves that a quota refused filled the disks

## Fixed

- [K36](K36.md): balancing makes a sudden overload worse
- [H13c](H13c.md): `admin sign` refuses an honest recovery after a higher lock has turned up
- [H1a](H1a.md): a recovery does not finish if the only survivor does not know the spares
- [K39](K39.md): a ring that is taken over can harm the servers of other rings
- [K35](K35.md): balancing stops after about 25 epochs of the catalog, unless its policy is set again
- [G3a](G3a.md): one ring's epoch chain can still outgrow a frame
- [B13](B13.md): members with old disks took each other's word, and used a version number again
- [B13a](B13a.md): a ring whose members start together waits a minute for a silent one
- [E2a](E2a.md): another profile's link is followed once it has lost both marks
- [H2](H2.md): a recovery used an old order, and dropped every save since
- [H19a](H19a.md): an order whose reservation was voided can still be followed
- [I3e](I3e.md): a profile could not follow a recovery of the catalog that had lost a handover
- [K60b](K60b.md): a recovery that drops a gift of room leaves that room in two rings
- [H20j](H20j.md): rounding keeps a split project from the last bytes of its limit
- [H20i](H20i.md): a ring that a limit once left no room needs the project's other rings for its next save
- [H20g](H20g.md): a division by figures that are out of date lets a project exceed its limit
- [K55](K55.md): signing out of `keel web` left its token working
- [B7a](B7a.md): a header that was certified under wrong clocks passes for recent
- [B7](B7.md): clocks that jumped ahead together for seconds stopped every ring until that time came
- [A1](A1.md): a server that was killed in its first start never started again
- [A2](A2.md): a large transfer deadlocked when the check of the catalog fell due
- [A3](A3.md): a recovery left a former member fenced
- [A4](A4.md): a paused server ignored new clients for five times as long
- [A5](A5.md): the administrators' commands exited with 1, "a fault on this machine", when a ring was unavailable
- [B1](B1.md): over 64 MiB of prepared blocks with no certificate stopped a ring for good
- [B2](B2.md): a recovery from a handover dropped what the next epoch had saved
- [B3](B3.md): a ring that was lost just at a handover was never recovered, though the leaver had it all
- [B4](B4.md): an order to move a seat could be used again
- [B5](B5.md): one proposal stopped a ring for good, because nobody could send its block
- [B6](B6.md): a recovery never ended if the survivor with the data had restarted
- [B7c](B7c.md): a `drain` that was given under wrong clocks is not completed by running it again
- [B8](B8.md): the keys of an epoch that ended long ago could disable a ring's present members
- [B9](B9.md): one lying leader blocked nine saves in ten for ever, while `status` said that the ring was saving
- [B9a](B9a.md): a leader's overdue junk keeps a censored save from being relayed again
- [B10](B10.md): an announced handover hid the recovered ring from the operator
- [B11](B11.md): one primary could make every primary too large to survey
- [B12](B12.md): a lying leader made each member hold 500 MB for every ring that it led
- [B12a](B12a.md): a liar that led many rings could have the blocks of honest rings dropped
- [B13b](B13b.md): a ring waits a minute if f+1 members restart together while a liar answers no SYNC
- [B13c](B13c.md): a job failed with its work done, while the catalog waited after a reboot
- [B14](B14.md): after a recovery, members prepared a block on a handover that the recovery had passed over
- [B15](B15.md): a recovery from over 512 heights past the last certificate killed the ring
- [B16](B16.md): a leader that stamped its headers two seconds early kept every joiner out
- [B17](B17.md): a split soon after a move let the leaver delete the upper half
- [B18](B18.md): a recovered catalog never started if its new members had seen one more certificate than the survivors
- [C1](C1.md): a nearly full member never freed space again
- [C1a](C1a.md): an exhausted member filled its disk whenever it came to lead
- [C2](C2.md): a state transfer filled the disk, and the server never started again
- [C3](C3.md): a leaver that had restarted denied the chunks that it was keeping
- [C4](C4.md): whoever had one ring's keys could crash every server that copied that ring
- [C5](C5.md): a leaver kept for ever the projects that had split off
- [C5a](C5a.md): a repeated purge could delete the chunks of a ring that had just split off
- [C6](C6.md): one lying member filled the others' disks
- [C7](C7.md): servers that started with clocks a year ahead stopped their rings for a year
- [C8](C8.md): a member that lagged let the leaver delete a file too soon
- [C9](C9.md): a huge file's receipts expired before they were signed
- [C9a](C9a.md): a member renewed a receipt for content that it knew to be damaged
- [C10](C10.md): an empty file in the index stopped every start
- [D1](D1.md): the Python verifier refused a split that a recovery had completed
- [D2](D2.md): the list of projects went backward
- [D3](D3.md): an old record of a reused name hid a saved file
- [D4](D4.md): one secondary could keep a client checking signatures
- [D5](D5.md): stallers stretched a reader's waits until no read reached an honest server
- [D6](D6.md): an interrupted `sync` had recorded saves that the floors lacked
- [D7](D7.md): behind a slow link, the client's own retries made copies fail
- [E1](E1.md): a forged `founding.keel` showed the true cluster's id, and the client believed the forger's servers
- [E3](E3.md): `sync` replaced a local file that existed nowhere else
- [E4](E4.md): an `unshare` that was cut short left the owner's recovery key in the later rings
- [E5](E5.md): a save went in the clear to a project that had been made anew as private
- [E6](E6.md): `project recover` moved a profile onto a removed owner's keyring
- [E7](E7.md): `verify --local` vouched for a private file whose bytes no server held
- [E8](E8.md): `sync --delete` deleted a file's old name although the new one could not be copied
- [E9](E9.md): a download wrote into another local user's draft
- [E11](E11.md): `restore` succeeded at the wrong time, or at nothing
- [E12](E12.md): five small faults of the commands
- [E13](E13.md): `cp` changed permissions that it promises to keep
- [E14](E14.md): `sync` and `cp -r` flooded their own link, and blamed a healthy cluster
- [E15](E15.md): a gateway refused a project for ever once it was made anew as private
- [E16](E16.md): `sync` missed writes through `mmap`, and then destroyed them
- [E17](E17.md): a stranger took a removed project's name, and former members' syncs obeyed
- [E18](E18.md): a command called servers unreachable that had refused it, and did not say why
- [E19](E19.md): a former member's large save was refused in either of two wordings
- [F1](F1.md): S3 operations that the gateway did not know ran as a put or a delete
- [F1a](F1a.md): after a refusal, the gateway ended the connection without saying so
- [F1b](F1b.md): a tool that was still sending a refused body could miss the refusal
- [F1c](F1c.md): XML that did not match its SHA-256 was answered as the gateway's own failure
- [F1d](F1d.md): XML that is sent `aws-chunked` is refused
- [F1e](F1e.md): XML that is too long is answered as the gateway's own failure
- [F1f](F1f.md): a paused process hung every command and gateway of its profile
- [F1g](F1g.md): `--timeout` did not apply to the lookup of a name
- [F2](F2.md): the web site made a group an owner
- [F3](F3.md): the balancer's memory outgrew a value of the Merkle map, and crashed the catalog's members
- [F4](F4.md): a project with a name that S3 does not allow could not be copied from
- [F5](F5.md): names changed on their way through XML
- [F6](F6.md): erased versions still counted towards `--keep-versions`
- [F7](F7.md): one request could take a gateway's memory
- [F8](F8.md): a bulk delete said that a live bucket was gone
- [F9](F9.md): a retry with a damaged body was told that its call had failed, and another attempt applied
- [F9a](F9a.md): a call that was told that there is no bucket applied in a later one
- [F9b](F9b.md): a creation whose gateway stopped can apply twice
- [F9c](F9c.md): the retry of a `CreateBucket` was told that it had failed, though its call applied
- [F9d](F9d.md): a creation that a removal overtook was refused as not valid
- [F10](F10.md): a change of metadata brought old bytes back over a confirmed save
- [F10a](F10a.md): a change of a large object's metadata brought old bytes back over a confirmed save
- [G1](G1.md): a stranger who sent 20 kB a second stopped the replacement of dead servers
- [G1a](G1a.md): beside a stranger's flood, an enrolled user can wait among the strangers
- [G3](G3.md): once a primary's epoch chains passed 8 MiB, `status`, `recover` and `replace` stopped working for good
- [G4f](G4f.md): after an overload, a lying leader can delay each client's next save by seconds
- [G4g](G4g.md): a save that an overloaded member kept waits up to 8 s more if its answer is lost
- [G4c](G4c.md): a ring that is slow and idle turns saves away
- [K27](K27.md): one writer's flood filled a member's pool, and got honest leaders replaced
- [G4](G4.md): a burst of 5 s left primaries that were short of cores collapsed for good
- [G4a](G4a.md): after a moment's overload, a client's own window failed its saves
- [G4d](G4d.md): `replace` told the operator to recover rings that were only slow to change their leader
- [G4e](G4e.md): after a moment's overload, a missed answer held up a client's saves for many seconds
- [G6](G6.md): a reader of four projects stopped everybody's saves of over 8 KiB
- [G7](G7.md): one user took every place for clients
- [G7a](G7a.md): a revoked user's connections kept her share of a server
- [H1](H1.md): a cluster of four or five sites could not be recovered
- [H3](H3.md): a member that an unfinished recovery had fenced never voted again
- [H3a](H3a.md): a liar that says it is fenced gets working rings into a recovery's plan
- [H3b](H3b.md): `admin recover` takes a server that is still starting for silent
- [H4](H4.md): a recovery neither fenced nor heard running members that were named as lost
- [H4a](H4a.md): a recovery passed over a ring that saved only with a named liar's votes
- [H5](H5.md): `remove` took out a server that had seats
- [H5a](H5a.md): `remove` of a site failed when it was run again
- [H5b](H5b.md): `remove` failed if the order of a killed run applied meanwhile
- [H6](H6.md): of two commands at once, the later undid the earlier
- [H7](H7.md): wrong addresses stopped a healthy cluster for good
- [H8](H8.md): a removed server's key was listed again
- [H9b](H9b.md): a ring that `rotate` had missed obeyed the retired administrators for good
- [H10](H10.md): a stranger could replay orders to move seats
- [H11](H11.md): a server started on another server's data, and was never admitted
- [H12](H12.md): `status` and `/health` said that all was well of a member that prepared nothing
- [H13](H13.md): `admin sign` hid an order's voting keys
- [H13a](H13a.md): `admin sign` accepts a recovery from an earlier header than the survivors hold
- [H13b](H13b.md): `admin sign` accepts a recovery that passes over the epoch which a handover began
- [H13d](H13d.md): `admin sign` accepts a recovery that f+1 to 2f members confirm, with nobody named as lost
- [H13e](H13e.md): the keys of an abandoned `rotate` get a working ring into a recovery's plan
- [H13f](H13f.md): `recover` said that it was done, and had passed over a stopped ring
- [H13g](H13g.md): a move that was ordered before a recovery seated a named liar, and stopped a ring
- [H13h](H13h.md): `recover` failed with its work done, if many rings had a silent member
- [H14](H14.md): after `rotate`, a server that was copying a ring was never admitted
- [H14a](H14a.md): a joiner went on asking for its seat with an order of retired administrators
- [H14b](H14b.md): a joiner was seated on a request from before it deleted its copy
- [H14c](H14c.md): a stalled handover, or a fall of the ring's time, outlasted a joiner's wait
- [H15](H15.md): a server started on the data of another cluster, and destroyed it
- [H16](H16.md): ten seconds of clocks 40 days ahead stopped every ring, and erased the history
- [H17](H17.md): the alert for a stopped ring could not fire after a power cut, and `recover --ring` and `add` reported false successes
- [H18](H18.md): the catalog never grew, and was recovered from below what its followers had
- [H19](H19.md): a second administrator's recovery stranded its new members
- [H19b](H19b.md): `recover` threw away the signatures that its last order was given while it was not running
- [H19c](H19c.md): a move could take its joiner to an abandoned successor
- [H20](H20.md): a killed `unshare` or `project set` left a split project's later rings behind
- [H20b](H20b.md): a `share` that ended as unknown applied after a later `unshare`
- [H20c](H20c.md): a ring that split while a quota was being divided had no room at all
- [H20e](H20e.md): a split during the division of a quota lets a project exceed it
- [H20f](H20f.md): one of an owner's commands never got a turn, and failed
- [H20h](H20h.md): a split project that is over its limit can fill again what one ring frees
- [I1](I1.md): a user who was removed and revoked came back with a spare invitation
- [I2](I2.md): whoever invited a user could give her a key that he held too
- [I3](I3.md): a retired administrator came back with an order that he had kept
- [I3c](I3c.md): a proof from while the clocks were ahead refuses later administrators
- [K60d](K60d.md): a record that a recovery of the catalog dropped hides the later ones from a profile that saw it
- [K60e](K60e.md): a recovery that drops a project's freeze leaves its removal unfinished for good
- [H9a](H9a.md): a removal from a group that the catalog lost holds only in the rings that had applied it
- [I3a](I3a.md): a split project's rings disagreed for good about an owner or a cap
- [I3b](I3b.md): a server that had followed unpublished administrators could never start again
- [I3d](I3d.md): `set-owner` failed because an earlier, killed run had just applied
- [I4](I4.md): a ring that was founded after `admin rotate` obeyed the retired keys
- [J1](J1.md): a save was refused with "the project is being removed" after an abandoned removal
- [K4](K4.md): a server forgot its votes in a ring that its `founding.keel` did not list
- [K11](K11.md): a leader that ordered only junk, or only the test request, passed for saving
- [K13](K13.md): old versions expired for good if most of a ring's clocks jumped ahead
- [K18](K18.md): `keel status` could take a handover for a lost quorum
- [K20a](K20a.md): an upload failed if its ring's members lost their disks in turn
- [K21](K21.md): no owner could put back more than eight lost entries of a keyring
- [K28](K28.md): one reader made a server refuse everyone's fresh reads of a ring
- [K31](K31.md): a primary's memory had no bound while its checkpoints were late
- [K31a](K31a.md): a member whose checkpoint was late dropped blocks that it had voted for
- [K33a](K33a.md): strangers can cut off the start of an S3 upload of unknown length
- [K33b](K33b.md): one transfer took a gateway well over 60 MiB
- [K40](K40.md): strained members that kept stalling never replaced a dead leader
- [K45a](K45a.md): one liar could end a copy over a slow link
- [K51](K51.md): in a private project, more than f liars could show one file under another's name
- [K52](K52.md): `unshare NAME` in a private project believed the catalog
- [K53](K53.md): a flaw of the gateway's S3 library let a signed request apply again
- [K53a](K53a.md): a no-break space let a signed request apply again
- [K57](K57.md): damage to huge files was found late
- [K57a](K57a.md): a test of the store failed now and then, as the compactor raced it
- [K60c](K60c.md): a request that had applied was reported as failed when it was sent again after a recovery
- [K60p](K60p.md): a listing by a project's id left out a ring that denied the user
- [K60h](K60h.md): a gateway looked no name up after a recovery had dropped what it had seen of the catalog
- [K60r](K60r.md): a project that was gone was listed as empty
- [K32](K32.md): lying servers took a small secondary past its limit on memory
- [K73a](K73a.md): an index kept its first size when `memory_bytes` was lowered
- [K73b](K73b.md): an index could stop flushing for good, and grow in memory
- [K78](K78.md): the audit excused more unanswered updates than it had to, and had dropped a command that failed
- [K78a](K78a.md): in the full storm, a large save got no answer while its ring split
- [L1](L1.md): a member signed for a chunk that had rotted on its disk
- [L2](L2.md): after a failed sync, a restarted server signed for bytes that never reached its disk
- [L2a](L2a.md): a read error in the vote log passed for a torn write
- [L3](L3.md): `drain`, run again, and `remove` let a server go that had a needed copy
- [M1](M1.md): `sync` took a restored backup for an edit
- [M2a](M2a.md): `sync` misses a writer that it cannot see
- [M3](M3.md): a killed `project rm` left the old versions readable
- [M4](M4.md): a writer's malformed private file got honest servers accused
- [M5](M5.md): after splits, saves were refused as over a quota that was mostly free
- [M5a](M5a.md): a division between two quick splits loses room
- [M5b](M5b.md): saves that race for the last of a split project's quota end with exit code 5
- [M6](M6.md): members read `Suspended`, which nobody had set
- [M7a](M7a.md): an upload that paused lost its chunks, in a project within its bound
- [M7b](M7b.md): the bound on uploads could end what stood for a receipt's lease
- [M7c](M7c.md): a lying leaver kept out all of a project's large saves
- [M8](M8.md): a bulk delete that did not match its checksum was carried out
- [Q1](Q1.md): a power cut just after a recovery's order undid it
- [Q2](Q2.md): after a second recovery, a primary accused an honest secondary
- [Q3](Q3.md): a replayed fence with a lower header held up a recovery
- [Q4](Q4.md): a client can miss that a recovery dropped its save
- [Q5](Q5.md): one passing read error dropped a good chunk
- [Q6](Q6.md): a kill before a hole was punched leaked its space
- [Q7](Q7.md): `--site` refused a site that was added later
- [Q8](Q8.md): an S3 key that was too long got 503 after 10 s
- [Q9](Q9.md): whoever saw a `set-owner` order whose run failed can use it for a day
- [Q10](Q10.md): a private project could be shared with a group, by its key in hex
- [Q11](Q11.md): a primary that nobody could reach was not replaced, if it still sent heartbeats
- [Q12](Q12.md): idle connections blocked `/health`
- [Q13](Q13.md): in an outage beside one liar, a read said that every answer had failed verification
- [Q13a](Q13a.md): beside one liar, a read that no other server answers exits with 7
- [Q14](Q14.md): a change of a group that meets a change of administrators ends as a conflict
- [Q15](Q15.md): a follower that knew of a later epoch than its parent's push accused that parent

## No bug

- [K59](K59.md): a member with an old disk votes in one ring before another shows its loss
- [B8a](B8a.md): the keys of an ended epoch can lead a member that is still behind that epoch's end onto a fork
- [K54](K54.md): outside the catalog a member keeps its voting key, and the catalog does not hear of a new one
- [K49](K49.md): any listed server can fetch every project that is not private, which is a stated limit
- [B7b](B7b.md): after a long outage, old versions stay past their limit, which is a stated limit
- [K68](K68.md): two large runs ended with saved versions not read back

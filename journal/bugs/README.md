# Bugs

One file for each bug that has been worked on: how it showed, its cause, the fix with its cost, and its tests. The letters of an id mean nothing, but an id with a small letter at its end, such as B7a,
was found while checking the fix of the bug before that letter. *Narrowed* means that a fix has landed and part of the bug remains.
[The known issues](../../README.md#known-issues) list all that is open, including bugs that nobody has worked on yet. [admitted.md](admitted.md) has the weaknesses that came with no reproduction.

## Open

- [B7b](B7b.md): after a long outage, old versions stay past their limit
- [B7c](B7c.md): a `drain` that was given under wrong clocks is not completed by running it again
- [B13a](B13a.md): a ring whose members start together waits a minute for a silent one
- [F9a](F9a.md): a call that was told that there is no bucket applies in a later one
- [G3a](G3a.md): one ring's epoch chain can still outgrow a frame
- [H3a](H3a.md): a liar that says it is fenced gets working rings into a recovery's plan
- [H13a](H13a.md): `admin sign` accepts a recovery from an earlier header than the survivors hold
- [H19a](H19a.md): an order whose reservation was voided can still be followed
- [H20a](H20a.md): an owner can put off her removal from a split project's later rings
- [H20b](H20b.md): a `share` that ended as unknown applied after a later `unshare`
- [I3c](I3c.md): a proof from while the clocks were ahead refuses later administrators

## Narrowed

- [B7](B7.md): clocks that jumped ahead together for seconds stopped every ring until that time came
- [B7a](B7a.md): a header that was certified under wrong clocks passes for recent
- [B13](B13.md): members with old disks took each other's word, and used a version number again
- [E2](E2.md): a download went through a link that a co-writer had planted
- [G2](G2.md): a frame of 8 MiB decoded to 227 MB, and waited for its turn counted as 8 MiB
- [H2](H2.md): a recovery used an old order, and dropped every save since
- [H7](H7.md): wrong addresses stopped a healthy cluster for good
- [H9](H9.md): a revoked user went on saving in a ring that `revoke` had missed
- [H20](H20.md): a killed `unshare` or `project set` left a split project's later rings behind
- [H21](H21.md): a retried `DeleteBucket` removed a project that had been made since
- [I3](I3.md): a retired administrator came back with an order that he had kept
- [I3a](I3a.md): a split project's rings disagreed for good about an owner or a cap
- [K25](K25.md): a leader passed for hard-working with refused saves, and could then hold any request back for ever
- [M1](M1.md): `sync` took a restored backup for an edit

## Fixed

- [A1](A1.md): a server that was killed in its first start never started again
- [A3](A3.md): a recovery left a former member fenced
- [B1](B1.md): over 64 MiB of prepared blocks with no certificate stopped a ring for good
- [B2](B2.md): a recovery from a handover dropped what the next epoch had saved
- [B3](B3.md): a ring that was lost just at a handover was never recovered, though the leaver had it all
- [B4](B4.md): an order to move a seat could be used again
- [B5](B5.md): one proposal stopped a ring for good, because nobody could send its block
- [B6](B6.md): a recovery never ended if the survivor with the data had restarted
- [B9](B9.md): one lying leader blocked nine saves in ten for ever, while `status` said that the ring was saving
- [B10](B10.md): an announced handover hid the recovered ring from the operator
- [B11](B11.md): one primary could make every primary too large to survey
- [B14](B14.md): after a recovery, members prepared a block on a handover that the recovery had passed over
- [B15](B15.md): a recovery from over 512 heights past the last certificate killed the ring
- [B17](B17.md): a split soon after a move let the leaver delete the upper half
- [B18](B18.md): a recovered catalog never started if its new members had seen one more certificate than the survivors
- [C3](C3.md): a leaver that had restarted denied the chunks that it was keeping
- [C5](C5.md): a leaver kept for ever the projects that had split off
- [C5a](C5a.md): a repeated purge could delete the chunks of a ring that had just split off
- [C7](C7.md): servers that started with clocks a year ahead stopped their rings for a year
- [C8](C8.md): a member that lagged let the leaver delete a file too soon
- [C10](C10.md): an empty file in the index stopped every start
- [D1](D1.md): the Python verifier refused a split that a recovery had completed
- [D2](D2.md): the list of projects went backward
- [D3](D3.md): an old record of a reused name hid a saved file
- [D6](D6.md): an interrupted `sync` had recorded saves that the floors lacked
- [E1](E1.md): a forged `founding.keel` showed the true cluster's id, and the client believed the forger's servers
- [E3](E3.md): `sync` replaced a local file that existed nowhere else
- [E4](E4.md): an `unshare` that was cut short left the owner's recovery key in the later rings
- [E5](E5.md): a save went in the clear to a project that had been made anew as private
- [E6](E6.md): `project recover` moved a profile onto a removed owner's keyring
- [E7](E7.md): `verify --local` vouched for a private file whose bytes no server held
- [E8](E8.md): `sync --delete` deleted a file's old name although the new one could not be copied
- [E9](E9.md): a download wrote into another local user's draft
- [E15](E15.md): a gateway refused a project for ever once it was made anew as private
- [E16](E16.md): `sync` missed writes through `mmap`, and then destroyed them
- [E17](E17.md): a stranger took a removed project's name, and former members' syncs obeyed
- [F1](F1.md): S3 operations that the gateway did not know ran as a put or a delete
- [F2](F2.md): the web site made a group an owner
- [F3](F3.md): the balancer's memory outgrew a value of the Merkle map, and crashed the catalog's members
- [F5](F5.md): names changed on their way through XML
- [F6](F6.md): erased versions still counted towards `--keep-versions`
- [F8](F8.md): a bulk delete said that a live bucket was gone
- [F9](F9.md): a retry with a damaged body was told that its call had failed, and another attempt applied
- [F10](F10.md): a change of metadata brought old bytes back over a confirmed save
- [F10a](F10a.md): a change of a large object's metadata brought old bytes back over a confirmed save
- [G3](G3.md): once a primary's epoch chains passed 8 MiB, `status`, `recover` and `replace` stopped working for good
- [H1](H1.md): a cluster of four or five sites could not be recovered
- [H3](H3.md): a member that an unfinished recovery had fenced never voted again
- [H4](H4.md): a recovery neither fenced nor heard running members that were named as lost
- [H4a](H4a.md): a recovery passed over a ring that saved only with a named liar's votes
- [H5](H5.md): `remove` took out a server that had seats
- [H6](H6.md): of two commands at once, the later undid the earlier
- [H8](H8.md): a removed server's key was listed again
- [H10](H10.md): a stranger could replay orders to move seats
- [H11](H11.md): a server started on another server's data, and was never admitted
- [H13](H13.md): `admin sign` hid an order's voting keys
- [H14](H14.md): after `rotate`, a server that was copying a ring was never admitted
- [H15](H15.md): a server started on the data of another cluster, and destroyed it
- [H16](H16.md): ten seconds of clocks 40 days ahead stopped every ring, and erased the history
- [H18](H18.md): the catalog never grew, and was recovered from below what its followers had
- [H19](H19.md): a second administrator's recovery stranded its new members
- [I1](I1.md): a user who was removed and revoked came back with a spare invitation
- [I2](I2.md): whoever invited a user could give her a key that he held too
- [I3b](I3b.md): a server that had followed unpublished administrators could never start again
- [I4](I4.md): a ring that was founded after `admin rotate` obeyed the retired keys
- [J1](J1.md): a save was refused with "the project is being removed" after an abandoned removal
- [K4](K4.md): a server forgot its votes in a ring that its `founding.keel` did not list
- [K11](K11.md): a leader that ordered only junk, or only the test request, passed for saving
- [K13](K13.md): old versions expired for good if most of a ring's clocks jumped ahead
- [L1](L1.md): a member signed for a chunk that had rotted on its disk
- [L2](L2.md): after a failed sync, a restarted server signed for bytes that never reached its disk
- [L2a](L2a.md): a read error in the vote log passed for a torn write
- [L3](L3.md): `drain`, run again, and `remove` let a server go that had a needed copy
- [M3](M3.md): a killed `project rm` left the old versions readable
- [M4](M4.md): a writer's malformed private file got honest servers accused
- [M6](M6.md): members read `Suspended`, which nobody had set
- [M8](M8.md): a bulk delete that did not match its checksum was carried out

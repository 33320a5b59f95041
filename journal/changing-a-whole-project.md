# Changing a whole project

**Decided.** A project's first ring decides on its settings and rights, and an owner copies the result to its other rings by
compare-and-set (`execution/src/settings.rs`, `client/src/handle/settings.rs`). A removal is a two-phase commit, which the catalog
decides on certified proof (`execution/src/removal.rs`, `client/src/handle/removal.rs`). The administrators give a project an owner by
an order that each ring checks for itself (`execution/src/takeover.rs`).
**Status:** holds, except that no client copies settings or rights any more, and none need finish a removal. The rings' members do:
see [Changes that outlive their command](changes-that-outlive-their-command.md).

Nothing here was timed. These are rare operations, and the options were weighed by what each lets go wrong.

## Settings and rights

`keel project set` read all the settings, changed one, and wrote them all back. A script that ran two at once showed one undoing
the other. A limit that had been lifted came back, and dropped a version. Sending only the change mends that in one ring. In a project
that has split it is not enough: two changes of the *same* setting, or a `share` and an `unshare`, can reach the rings in
different orders, and both commands succeed while the rings disagree for good.

| option | why not |
|---|---|
| The other rings take a certificate of the first ring | A ring would have to follow its siblings' epochs. Whoever stole 2f+1 old keys of the first ring would own every other. |
| The first ring numbers each change, and the highest number wins | The other rings have only the owner's word for the number. An owner who names the highest possible one for her own right can never be removed. Each removed user also needs a tombstone. |
| **Read a ring's revision, read the first ring, and copy if the revision is unchanged** | Chosen. It adds no trust, and one counter. It costs two or three round trips for each further ring. |

Each copy that succeeds was read from the first ring after the copy before it had applied, so a ring's values only move forward. It is tempting to
skip a ring that already shows the right value. That is wrong: a delayed copy of an older value could land there afterwards.
The copy is needed for the revision that it uses up.

A client that is killed between rings still leaves some of them behind. No ring can act by itself, so this is made visible and cheap to mend:
`project show` and `project members` compare the rings, and any `project set` copies all the settings. Until then there was no way at all
to list a project's members, which someone who takes over from a stolen key needs.

## Removal

`keel project rm` checked that no ring had files, and then closed the rings one after another. A save that came between the check and the second
ring made the command say "refused", with the first ring's history erased for good.

No order of one-phase steps avoids this, since some ring has to erase first. So each ring first *freezes*: it promises to stay empty.
Somebody then has to decide, and a freeze must not outlast a client that was killed.

| option | why not |
|---|---|
| A freeze ends after a time, and the commit must come before it | A ring would still need proof that no commit came. A refused removal would also block the other rings' saves until the time was up. |
| The first ring decides | The rings would have to check each other's certificates, as above. Freeing the name would be a further step. |
| **The catalog decides** | Chosen. Rings check its facts already, it knows every ring's members, and it frees the name in the same request. |

A writer who meets a freeze has the catalog cancel the attempt, as a Percolator client resolves a lock that it finds. The cancellation needs proof of the
freeze and of the writer's right, or anyone could obstruct a removal for ever. The proofs come one ring to a request, so that a project of a hundred rings
needs no large request. A ring erases only what it has frozen itself, so a forged catalog erases nothing.

The refused save then has to be signed again. Its nonce is taken from the refused request's id, so that a caller who submits the first request twice gets the same
second request, and the save still applies once.

Found on the way:

- A project's creator could delete its record in the catalog at any time, even with files in it and after she had lost all her rights. Now only a removal does.
- `--erase-history` was checked by the command. A save and a delete that came after the check lost a version without consent. Now the freeze checks it.
- The gateway's check that a versioned bucket is empty had the same race. It now runs between the freeze and the commit.
- `project create` told a creator who had handed her project over that it was hers. `share` said that a revoked key "may read".

Wrong guesses, both caught by rereading and not by a test:

- The first version gave up with "frozen" if it could not reach the catalog. But an earlier call with the same request may have got its successor saved, and
  the caller would be told "refused" of a save that had applied. The successors are now always asked for.
- The first version committed whichever freeze it found. After a cancellation that may be another client's, which has passed no check.
  `a_removal_commits_only_the_freeze_that_passed_its_check` now holds that.

What is left: a client that is killed between the commit and the erasure leaves old versions on the disks, readable by former members who still know the
project's id, until someone runs `project rm` again or tries to save there. If the name is taken again first, only the second way remains.

## A new owner

When a project's only owner lost her key, nobody could read it again.

The short way was a record in the catalog, which the rings would import. The catalog's numbering would stop replays, and its history is public. But 2f+1 keys of the
catalog would then be enough to take every project, which so far they are not. So each ring checks the administrators' signatures, as it does for a split.

A ring keeps every such order's digest, with the new owner and the time, for as long as the project lasts. That one list stops a replay and is what the members see.
Keeping only the last would let the administrators hide one takeover behind a second. An order that is never used expires after a day. It carries the project's
whole record, since the id is a hash of the name: an administrator who signs with no network can check that she is not shown a harmless name for another project.

The order takes no right away. Revoking the lost key is a separate step, which existed already.

## The request that an error names

`keel outcome ADDRESS REQUEST` looked the request up in the ring of ADDRESS, and said "saved as version 1 of ADDRESS" whichever file the request had been for. Storing the file
with each outcome would mend that, but not the worse case: asked of another ring, a request that was saved is proved never to apply. So the name that an error gives
now ends in a digest of the file and the request (`client/src/ticket.rs`), and the client refuses any other pairing.

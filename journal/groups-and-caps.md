# Groups, caps, and a folder at a moment

**Decided:** a group is a key that nobody holds, and it sits in a project's rights like any user's key. Every ring imports who is in
which group, as it imports revocations. The administrators' quota, the *cap*, is a second limit in the ledger, and their order
itself divides it among a project's rings.
**Status:** holds, except that a ring no longer depends on a command to bring it a membership or a cap: see [Changes that outlive their command](changes-that-outlive-their-command.md). **Code:** `proof/src/cluster/group.rs`, `proof/src/state/rights.rs`, `execution/src/groups.rs`,
`execution/src/cap.rs` and `client/src/handle/{groups,people,past}.rs`.

The problem came from trying Keel as a new user. A lab of 300 people needed 300 `keel share` commands for each project, each new
student needed two administrators, and an owner could raise the only quota that there was. Only the chosen designs were built, so
the comparisons below are arguments and not measurements.

## Where a membership lives

| option | why not |
|---|---|
| `keel share` expands a group into its present members | A student who leaves keeps every right, and a new one gets none. Those two days are what a group is for. |
| One record lists a group's members | A record has at most 4,096 bytes, or about 120 keys. The labs average 300 people. |
| The user's own record lists the user's groups | An order names the version that it replaces. A manager could keep changing that record, and so block its revocation. |
| The reader shows a proof of membership with each request | A proof cannot show that it is the newest, so removal would need expiry times, and the catalog would have to be up for every read. |
| **One record for each group and user, imported by every ring** | Chosen. It costs one request to each ring for each change, and a removal is not complete while a ring is out of reach. |

A ring keeps the record's version number, and ignores older ones. So a former member cannot replay the proof of joining. A ring that is
founded later must be told of the memberships that have ended too, and `keel admin add` does that. Until it has, a former member
could replay an old proof there. The same gap exists for revocations.

Because a group is only a key, `Share`, `CopyRights` and `Members` did not change. A writer's or an owner's request looks up nothing
new. A reader's costs one more lookup, and one for each group that the reader is in.

**A trap, found by reading.** In a split project, `share` copied a user's right from the first ring by asking `Query::Right`. Once that
query counted groups, `keel unshare` of a lab's member would have written the lab's right into the other rings as the member's own, where it
outlasts the membership. The copy now reads the grants. `cli/tests/cluster/groups.rs` has the case.

A private project cannot be shared with a group. Its key would have to follow the membership, and then a manager, or a forged
catalog, could add a reader.

## What a manager may do

An enrolled user is a sponsor, with a share of every queue. So the number of invitations is limited, and the catalog counts it down in
the group's record. A manager's invitee is named `NAME@GROUP` in plain ASCII, so a manager cannot imitate another lab's user. Names are
still not unique: a command that is given a name with two keys refuses, and every name is shown with the start of its key.

## The cap

The first idea was a flag that locks the existing quota. But an owner divides that quota among a split project's rings, and no ring can
check the sum, so an owner could give each ring the whole of it. The order therefore lists each ring's range with its share. A ring that
has split since refuses the order, and a ring that splits afterwards halves its room. The price is that only the administrators can
even out the room again.

A server shows an administrator the ledger of any project, and nothing else of it. The client does not accept a denial of that query,
although the proof that the administrator is no member is sound: otherwise one lying secondary could hide a project's size.
That had a side effect, found on rereading: `GetBucketVersioning` had learnt of a removed project from the denial, and so answered 200 to an administrator. It now asks for the right too.

## A folder at a moment

The version at a moment is the newest one that is not later. That is wrong if a version in between has expired or been erased, since its
time went with it. Numbers have no gaps, so the client can tell: it needs the very next number to be later than the moment. Otherwise it
reports the file and leaves it alone.

## What an attack on this code found

A second model attacked the finished code. Each row has a test now.

| attack | how it was found | what we do |
|---|---|---|
| Move a file, and restore its folder with `--delete` when the old name cannot come back. With `--keep-versions 0` the only copy was gone. | on a demo | Deletes come last, and only if nothing has failed, as in rsync. Refusing `--delete` only where no history is kept was the other option, but the copy would still be lost when its history expired. |
| A manager adds an accomplice, and then removes the accomplice in the catalog alone. No list shows the accomplice, whose rights outlast the manager's dismissal. | by reading | `keel admin group` carries all of the group's memberships to every ring. |
| Each invitation makes a version of the group's record, which outdated the order for the manager's dismissal while administrators signed it. The table above rejects a design for this very flaw. | by reading | The catalog notes the last version that an order wrote. Only a later order outdates an order. |
| An invitation enrolled any key, held or not. A manager could name a guest's key, have the guest's saves shown under that name, and have the key revoked with it. | by reading | The key signs the invitation's ticket, as a voting key signs its server's identity. |
| A group named `example.edu` lets its manager make up mail addresses, which are what administrators name users by. | by reading | A group's name has no dot. |
| If a new ring had no quorum yet, `keel admin add` failed and asked to be run again. The second run founded no ring, so it carried no membership. | by reading | Every run carries them, and only to the rings that were added after the founding. |
| `keel unshare` said "may no longer use" of a user who still had a group's right. | on a demo | It asks the ring, and says what is left. |

We then ran a demo for 100 s, and every 6 s killed one primary and paused another for 3 s. Meanwhile a member was added or removed 112 times, a cap was raised and
filled 354 times, and a folder was restored 42 times, with 26 runs of `restore` killed midway. Each of the three projects split. No removed member got in, no folder differed, and no cap
was exceeded. Right after its split, a project showed 792 kB under a cap of 400 kB, because each half still counted the other's files. That was gone 3 s later.

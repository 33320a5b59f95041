# A person's devices

**Decided:** a person is named by her first key, and adds others by a chain of signatures that each ring checks (rule W27). A plain project's rights go by the person, and a private one's by the device.
**Status:** holds. **Code:** `proof/src/cluster/device.rs`, `proof/src/state/keys.rs`, `execution/src/devices.rs`, `keel/src/devices.rs`.

**The problem.** A user was one key. A second machine needed a copy of it, so revoking a lost laptop shut out every machine, and each of her projects then needed an order or a new `share`.

Only the chosen designs were built, so the comparisons are arguments.

## Who says whose a key is

| option | why not |
|---|---|
| The catalog, as for a group's members | A group gives at most the right to write, just because the catalog's word is not enough for more. Here a thief of the catalog's keys would have become an owner of every plain project. |
| Each request and read carries the chain | It needs no import to add a device. But an end needs one anyway, and every save would pay two more checks of signatures. |
| **The record proves itself, and the catalog's log only orders it** | Chosen. A ring checks three signatures once for each device. |

The invitation is signed offline, so `device invite` writes nothing. It cannot be withdrawn, which is why it lasts an hour. Ending the inviter voids it.

## Where a ring keeps it

A new section of the map was the first plan. But a proof of a right is inside stored blocks, as in a removal, and it must verify by today's lookup when those are replayed. A lookup of a new section would have needed nodes that old proofs lack.
So a device's entry is in the section of revoked keys, whose values were empty. A key that is no device costs the lookups that it did. A device costs two more, which the memo of rights hides.

## A split project

A later ring checks that an owner signed each change, and passes over one that fails for good. It may hear of a new device after the change, and would then have kept a removed member.

| option | why not |
|---|---|
| Believe the first ring about the device | A thief of that ring could make changes up, which rule W4 rules out. |
| Put the whole chain in the entry | It needs no catalog, but every ring must keep 270 bytes for each device, and a chain needs a limit. |
| **The entry says how far the first ring had read, and the later one waits for that** | Chosen. It waits only if it does not know the device. With the catalog down in just that second, the project's later changes wait too. |

## A recovery

- **A lost addition.** If rings kept the device, a thief's could act and be in no list. So they drop it, as they do a membership. A lost "add the desk, end the laptop" then locks her out, until the administrators revoke and enrol her. We first let a device add itself again for 30 days, which let anyone with the old file become her ([DV8](bugs/DV8.md)).
- **A lost end.** Rings that have it keep it, and count no device that the ended one invites. If every ring has lost it too, the key is back until she runs `accept-loss`, and `project confirm` shows each member's devices. Revocations come back sooner, since servers keep the signed orders (rule O5). An end could be kept in that way, and is not yet.
- **Both lost.** The thief's device could add itself again, within its invitation's hour. So ending a key that the catalog does not know bars it.

**A wrong first draft** ignored a device whose inviter did not count. A private project may have given that key a right of its own, which would then have outlasted its person's revocation. The ring now notes it as ended.

## A leaver

The study had her group end each device. A revocation does the same with one entry, frees her name, ends her invitations, and shows in every list. So `group end-devices` revokes her, if the group enrolled her under ruleset 3.

## Next

- **A new device from the administrators,** after a thief has ended all of hers. Today that takes `revoke` and `set-owner`.
- **Shares of a server's time** still go by key, so a person with 16 devices has 16 shares of her sponsor's.

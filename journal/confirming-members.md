# After a lossy recovery, a project is shared with nobody until its members are confirmed

**Decided:** a provisional epoch leaves its ring's projects unconfirmed. Only owners have rights, no snapshot is taken and nothing is encrypted, until one owner confirms the members, or the administrators confirm
the plain projects. This holds, as rule W24 of [the protocol](../docs/protocol.md#changes-to-several-rings). The code is in `execution/src/confirm_members.rs`, `proof/src/state/confirmed.rs` and
`client/src/handle/confirm_members.rs`. It ends [CL2a and CL12b](bugs/CL2a.md), [JA5](bugs/JA5.md) and [OP22b](bugs/OP22b.md).

## The problem

A recovery that drops saves can drop an `unshare`, a change of key, a revocation or a snapshot. The ring then reopened with the old rights, and a removed member read new work. Each earlier cure replayed the
decision from whoever still had it: a profile, a later ring, a secondary. The four bugs are the runs in which nobody who has it has spoken yet. `bugs/CL2a.md` proves that no server can tell such a run from one
in which nothing was decided, so the only cure is to wait in both. It had rejected waiting for *every* owner. Waiting for any one is cheap, and a refused save can be repeated where a leak cannot be undone.

## Options

All of these were weighed on paper. Only the chosen ones were built.

| question | options | chosen, and why |
|---|---|---|
| Where is the mark? | In each project's rights, or once in the ring. | Once. The first block of an era must do bounded work, and a ring has any number of projects. A project's own entry only says in which era it was confirmed. |
| How is a reader refused? | `Query::Right` says "none", or a proof of its own. | Its own. Old blocks hold proofs of `Right`, which must replay, and a member must be told why, not that she is a stranger. So `keel ls` still lists the project. |
| What does the owner sign? | The whole list; its digest; or the changes that make every ring's list the one shown, and then the eras. | The last. A request holds about 1,700 members. A digest makes the ring walk a list of any length. And a whole list would give back a right that another owner took away while the prompt was open. As built, a confirmation grants nothing. |
| Which right, where rings differ? | The first ring's, or the least. | The least. A later ring may have an `unshare` that the first has lost. A lost `share` is dropped too, and is shown to the owner. |
| How does a writer learn of it? | A query once for each era, or a flag in each page of the keyring. | The flag. The query was written first. It cost two more reads in every process after any recovery, and had to come before the keyring's read. The flag is in the same proof, and only a confirmed page gives a lease. |
| What do the administrators confirm? | Each project, or a ring. | A ring, by one order, whatever the number of projects. Not a split project: they may not read its members, so JA5 would be back. |
| Is a project that is founded afterwards confirmed? | Always, or by its claim's time. | By the time. A project that was lost whole is founded again from its old claim, and its founder would put back an old keyring. |

## What went, and what stayed

A writer no longer compares the keyring's copies in later rings, and JA5's design is not needed. The replay of ended rights in `accept-loss` stays whole. It is what corrects the list before an owner confirms it,
and what takes a right away again after someone else has confirmed a wrong one. The first plan was to delete it, and that would have made a bulk confirmation undo each lost `unshare` for good.

## What a first try at breaking it found

A model found six bugs in half an hour, [NR1](bugs/NR1.md) to [NR6](bugs/NR6.md). They had three causes.

| cause | cure | what we did not do |
|---|---|---|
| The rule saw only people's own grants. | A recovery key is suspended too. The list shows each group's people, and each holder who will be dropped. | Suspend a group until its manager confirms it. That is a second confirmation, and the owner could not end it. |
| Entries were made before the lost ones were back. | `accept-loss` puts back all that an owner has seen. No review makes one meanwhile, nor a `share` that needs none. | Refuse every entry until the confirmation. An owner must be able to `unshare` first. |
| A restored entry brought no right with it. | A lowered right is repeated from the profile's note, as in a plain project. A raised one is repeated by hand. | Give each restored entry's holders their rights. That ends NR4 to NR6 in part or whole, but an owner who saw a promotion and missed the later removal would let that person back in. |

Our first draft only added the notes. A keyring's entry was no decision under rule W8, so an old note would have undone another owner's later `share`, with no loss at all.

## Costs and limits

- A right that is not cached takes two more lookups in one small section. That was not timed.
- `keel status` asks about each project of a ring that has ever had such a recovery, 128 at a time. It reports the unconfirmed ones and stays healthy, since an abandoned project would otherwise warn for ever.
- An owner whose own removal or revocation was lost is an owner again, and can read and confirm.
- An owner who confirms a private project without having seen its lost entries forks the keyring for those who have, as any `share` did before ([CL12c](bugs/CL12c.md)).
- A private project with no owner who holds the key cannot be confirmed. `keel admin set-owner` lets a member read it.
- A store that an earlier release recovered has no mark, and stays open. If that recovery took a change of key from a first ring, and no owner has changed the keyring since, a writer no longer notices.
- If a ring was recovered under clocks that were far ahead, each project that is created there before that date needs a confirmation.
- The rule has no model. The simulator confirms after each recovery, and does not look for a leak before that.

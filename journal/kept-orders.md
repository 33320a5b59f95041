# Signers and servers keep what ends a power

**Decided:** each signer and server keeps every change of administrators and every revocation beside its key, and thresholds are majorities. It holds, as rule O5 of
[the protocol](../docs/protocol.md#orders). The code is in `proof/src/cluster/kept_orders.rs`, `admin/src/kept_orders.rs` and `cli/src/commands/admin/signer_files.rs`. The model is `Signers` in `spec/model_restores.py`.
It ends [OP44b](bugs/OP44b.md), [OP55](bugs/OP55.md), [OP58](bugs/OP58.md), [JA3](bugs/JA3.md) and [FR14a](bugs/FR14a.md), and made [OP53a](bugs/OP53a.md) rare, which has been fixed since. The first form took no revocation from a recovery's other signers ([NO4](bugs/NO4.md)).

## The problem

`keel admin sign` stored nothing. With 2 of 3 keys needed, a signer of a `rotate` signed the recovery that undid it in 3 runs of 3. The old rule O5 mended that fork afterwards, and had had 11 bugs.

## What the first plan missed

**The shared signer may have signed first.** Two majorities share a signer, but she may never have seen the order with all its signatures, so her copy proves nothing. If only whole orders count, the model undoes a change in seven steps.
If her copy ended the appointment outright, an abandoned `rotate` would stop her from signing anything. So an unfinished change stops only recoveries, and `--unproven` lifts that.

**A change must be possible to call off.** A confirmed order that the catalog never published is in its last signer's file. She would refuse the `rotate` that ends it, so another change is always allowed.
Other orders are refused until `rotate` has been run again. `recover` puts such a change in force, since rule O4 says that it counts.

**Retired keys can sign a revocation with any date.** So "it proves itself" would have let one liar with old keys revoke anyone. A server's copy counts only if its appointment is the one that the catalog went back to, or a later one.

**A key given with `--key` is a signer too.** Its file is beside it. If that cannot be written, as on a locked stick, the command says so and goes on.

## Options

| question | option | verdict |
|---|---|---|
| How does a server get a revocation? | From the catalog's blocks | Rejected. A follower that copies the state sees no block, and a block also holds orders that were refused. |
| | In the catalog's state, and each ring's register | Rejected. An order of 50 revocations does not fit in a record, and the state is what a restore takes back. |
| | The command leaves it with every server | Chosen. One message, and no change to execution. A server that is down gets the revocation with the catalog, and no signed order. |
| The file | One document, rewritten | Rejected. Two commands at once would lose an order. |
| | Documents appended | Chosen. No lock, and a torn end costs only itself. |
| A lower threshold from an earlier release | Demand n − t + 1 signers for a recovery that may lose saves | Not built. It needs an option for keys that are gone, and the way out below covers those clusters. |
| Two founders | Refuse 1 of 2 | Rejected for `init`, since 2 of 2 does not outlast a lost key. `keel status` reports it, and `rotate` refuses it. |

## What could not be deleted

We meant to delete the second recovery, `appoint_again` and rule W7's second case. But a fork still begins if the signers' files are put back with the servers, or under an old threshold. The second recovery is the only way out of that.
Whoever notices such a fork repeats the `rotate` first, and without `appoint_again` everyone who saw the lost one would be shut out for good ([FR17](bugs/FR17.md)). A recovery that simply replaced any rival chain would need a new form of order, since members could not verify it,
and a catalog that overwrites its records of changes. So the old way out stays, and now reaches members and more users too. What went is the limit on changes, and revocations on a ring's word.

## Orders that leave changes out

An order carries the latest changes that fit in 38 KiB. Up to the old limit that is all of them, so no existing order changes. Carrying only the last would be smaller, but a client, a joiner or a ring that imports the catalog's recoveries may know an earlier one.
The list is not signed, and our first form let any relay cut it down to one, which rings would have kept. So a verifier demands eight.

## Costs

A `revoke` asks every server once more, beside its request, and so waits up to 3 s for one that hangs. `recover` asks every server two or three more times, and any administrator's command once if the catalog is silent.
A member now replaces its chain on the catalog's announcement, as followers did. So retired keys together with a stolen catalog can make it set its state aside, where they could only deceive its clients before.
A revocation from an earlier release is only in the profile that ordered it. If that is lost with the catalog, the rings that had it keep it, and `recover` names the key.

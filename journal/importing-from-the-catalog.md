# How a ring learns of a project

**Decided:** a ring learns of projects and revocations from the catalog's proofs, and keeps the catalog's newest committee in its state. A project's id is a hash of its name and owner.
**Status:** holds. A ring's members now import revocations by themselves, from a log: see [Changes that outlive their command](changes-that-outlive-their-command.md). **Code:** `execution/src/import.rs`, `proof/src/cluster/catalog.rs`.

Execution may read only the ring's state and the batch, so a new project or a revoked user arrives as an
entry with the catalog's proof. Two holes turned up, both by reading and not in a run.

## A liar could end all imports

At first every import carried all of the catalog's handovers since its founding, and needed no state to check
(`7300992`, "Execute batches: files, sharing, imports, new keys and the catalog's rules"). But a handover is
848 bytes at f = 1, more at f = 2, and a request has at most 64 KiB. One member of the catalog may end an epoch
every 512 s by asking for a new key. After 77 epochs, some ten hours, nobody could ever again create a project
or revoke a user.

A larger limit only puts that day off. Now each ring keeps the catalog's newest committee in its state, and a
long chain comes in pieces (`Op::FollowCatalog`). A bad proof is therefore a certified refusal, where it used
to make its batch invalid. The test is `a_liar_in_the_catalog_cannot_stop_imports_by_forcing_epochs`.

The client still sends the pieces from the founding on, one more save for every 38 epochs at best. It could ask
the ring how far it is.

## A user could take another's project

A project's record named its id freely. Someone who saw a new record could publish their own with the same id,
import it first, and own whatever was then saved under the victim's name. The record now carries the salt that
the id was made with, and the catalog checks that the id is the hash of the name and the owner.

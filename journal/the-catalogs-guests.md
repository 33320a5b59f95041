# The catalog's guests

**Decided:** only enrolled keys, administrators and servers read the whole catalog. Any other key may list the layout, and look up what it names (rule Q13). The records that anyone may have proved are copied to sections of their own.
**Status:** holds. **Code:** `proof/src/state/{catalog_guests,open_records}.rs`, `reads/src/serve/lookup.rs`, `reads/src/read_server.rs`. Only the chosen design was built, so the comparisons are arguments.

**The problem.** A link gives a stranger the servers' addresses, and anyone could read the catalog: every person's, group's and project's name ([GS10](bugs/GS10.md)).

## The first plan was not enough

It was to deny lists, and countersign a guest's lookups (Q12). The names were in three more places.

| where | why | cure |
|---|---|---|
| The cluster's file, which a link gets | It has the layout's proof, whose first and last leaves hold up to 30 other records. In a small cluster that is all of them. | A copy of the layout in its own section. |
| Every certificate | It proves the project's name, with a leaf of 15 other projects. A guest exports certificates, and needs that proof. | A section for each project's record, named by a hash. So has a removal, which an owner must show to the rings. |
| Each ring's register, and each server's kept revocations | They copy the catalog, and anyone could ask. | The server asks its own copy of the catalog who may. |

| option for the first two | why not |
|---|---|
| Countersign them too | A file must be checked years later, from the founding document, and identity keys do not end with an epoch. A site that is cut off could not serve them. |
| Pad the records' neighbourhood | A branch's keys are paths too. |
| Move the records | Execution, histories and the feed would all change. A copy has one writer and two readers. |

**Stored proofs still verify.** A verifier demands exactly the nodes that its lookup visits, and the lookup now searches for the layout's copy first. That section's name directly follows the name of the catalog's files, so in an old state the search ends in the same leaf.
The upgrade copies the layout in one block, and then 1,024 projects a second. Until its turn, a project's guests get countersigned answers, and export no certificate.

## Who asks

A client looked names up under a key that it had made up, with floors that it gives up after a recovery. It keeps those floors, and signs as its first user. An administrator's command signs with any administrator's key that it has.
So an enrolled user's commands send the same messages as before. A server looks up her enrolment for each read of the catalog, as it did already to charge her account.

## What a guest still learns

- Whether a name that she guesses is or was a project's, with its founder's key, or a group's. She needs the first to find her own project, since the catalog does not know her rights.
- Whose a key is, and its label if it is a device. She has the keys of her files' authors, and `keel login URL` must say whose device this machine is to become.
- The sites, servers and rings, and where a project is split.

## What a key that is not enrolled has lost

It cannot finish a recovery that may have lost saves, unless it has an administrator's key at hand. It shares by key and not by name, and cannot confirm the members of a project that has a group. Its `project ls` shows only its own projects. Its `sync` does not know another user's bare key from a hash.

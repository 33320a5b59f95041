# TR6: while the catalog was down, a name read and deleted another project's files

**State:** fixed

## How it showed

A model found it, testing names and restorations. Bob had used `survey`, which was then removed and restored as `archive`. While the catalog had no quorum, his `cat` and `rm` of `keel://survey/...` reached `archive`.

## Cause

`User::project` dropped the result of its confirmation. The ring proved the cached record outdated, the catalog did not answer, and the record was used anyway. An old copy of the catalog was believed if the user had any right in its project.
Both were safe while a removed project denied everyone.

## Fix

- A record that a ring refutes is forgotten, until the catalog is next read fresh. An old copy of the catalog needs the ring's confirmation of that very record.
- `User::project` cannot simply fail when nobody confirms, since a later ring must work while the first ring and the catalog are down. So the check is where every interface passes: `User::ask` for answers about files, and `submit_once` for updates. That also ends TR9.
- An answer is checked after it has come, by its header's time. It has raised the floor, so the server that gave it can confirm the name with no quorum. A check before the read would lapse while the read waits.
- An update is checked only before it is first sent. Afterwards a refusal by the client could be false.
- `Client::project` never answers from the cache. That ends OP6.

## Cost

A program that keeps a project open makes one more small read every 4 s while it reads, and one every 2 s while it deletes, moves, or saves in a private project. Plain saves did so already. Each read and update takes two more uncontended locks.
A project that was restored under its old name cannot be used by a profile that has not heard of that, while no copy of the catalog can be reached.

## Tests

In `cli/tests/cluster/names.rs`: `a_record_that_its_ring_refutes_is_not_used_while_the_catalog_is_down`, and the seeded `no_run_of_removals_and_restorations_leads_a_name_to_the_wrong_project`. Planted: `w18-old-copy-of-the-catalog-is-believed`.

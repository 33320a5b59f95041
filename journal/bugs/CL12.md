# CL12: a change of key that the first ring lost made another ring's files undecryptable

**State:** fixed

## How it showed

A model found it, testing the clients. An owner ran `unshare`, and saved a file in a later ring. A recovery of the first ring dropped the new key. A second owner, who had not seen it, shared. From then on only profiles that had seen the lost entry could read the file.

## Cause

Only the first ring kept the keyring, though every ring's files need it. The second owner's entry took the lost one's position, and a fork cannot be mended.

## Fix

- Under ruleset 2, a later ring keeps each entry that it applies. `Query::Keyring` picks its ring by a key.
- A writer seals a version only once the file's ring has applied all that she has seen in the first. Without that, a save could outrun its key by as long as the ring lags.
- A reader who lacks a key looks in the copies. Entries prove themselves, so a copy needs no more trust than the first ring.
- Once the first ring has been recovered, an owner reads every copy before she appends, and puts back what is missing.

Putting the entry in each version's envelope would need no copies, but an entry has up to 48 KiB, and metadata 4 KiB. Reading the copies before every append was rejected, since one ring that is down would hold up a removal in a project that never lost anything.

What is left: an entry that a later ring applied under ruleset 0 or 1 is not in its copy. That matters only if the first ring is recovered from a state that is older than that entry. Forks that exist already stay.

## Cost

Ruleset 2, and a changed query. A process's first save in each later ring of a private project takes two more nearby reads, as does its first after a change of key, and waits if that ring lags. After any recovery of the first ring, `share` and `unshare` take a fresh read of each ring, and decide nothing while one is down.

## Tests

In `client/tests/core/private_projects.rs`: `a_key_that_the_first_ring_has_lost_comes_back_from_the_ring_whose_files_need_it` and `a_file_is_not_saved_under_a_key_that_its_ring_lacks`. In `execution/tests/execution/keyrings.rs`: `every_ring_of_a_project_has_its_keyring`.
Planted: `later-ring-keeps-no-keyring`, `share-takes-a-lost-entrys-place` and `save-outruns-its-key`.

# OP19: servers that returned after a recovery ran a second history for good

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

Three of four members were given up, and the rings were recovered onto machines that were added meanwhile. The three came back when the survivor was off. They refused the new members' links, and went on in epoch 0. A fresh read missed a save, and a confirmed save was not in the recovered ring.

## Cause

A server learned the layout only from servers that it already listed, or from `recover` while that ran. So a caller that it did not list could tell it nothing.
A second gap lay behind that. A member asked the members of a later era only if the catalog had announced it, and the catalog does not announce its own.

## Fix

Rule R5. A server that a primary refuses as unlisted calls again as a client, and shows the catalog's proof of the layout (`net/src/unlisted.rs`). Added primaries, and the added secondaries that a roll call would ask, keep a link to every primary, so the refusal comes even if they have nothing to send.

The primary takes the proof on the terms on which it would follow the catalog (`take_shown` in `reads/src/layout.rs`). It then asks the newest members of each ring, the catalog too, and rule F6 does the rest.

## What else was considered

- The caller could show the administrators' order that added it. Servers do not keep those orders, so no existing cluster would have them. An order also says nothing of a later removal.
- The proof could be checked from the founding, as a file is. Then the keys of any past epoch could give a false layout.
- The proof could be in the greeting. That would need limits of its own on size and work, which admission already sets for a client's messages.

## Cost

There is one new message, `ShowLayout`. Each added primary, and up to two added secondaries at each site, keep an idle connection to each primary. They dial one that is down two to four times a second.

## What is left

Returning servers that are a quorum can still save until a new server has reached them. Rule F6 sets those saves aside. Nobody dials a server that has been removed.

## Tests

`restores::r5_servers_that_return_after_a_recovery_hear_of_it_from_members_that_they_never_listed` runs the case on real servers. `reads/tests/reads/unlisted.rs` has the proofs that must be refused.

The cluster test first demanded a `keel_ring_epoch` line, and failed with the fix. The servers' logs showed epoch 102 in every ring, but `/metrics` has no line for a seat that is given up. It now reads the epoch of each ring from the log. A second model found this, and reviewed the fix.

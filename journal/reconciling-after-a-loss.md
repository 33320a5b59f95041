# After a recovery that loses saves, reconcile before reopening

**Decided:** such a recovery begins a provisional epoch. A provisional ring serves nobody until it has read the catalog's log, and a provisional catalog changes no name until the administrators have
given it what the rings know. Clients check nothing. This holds, as rules W16 and W17 of [the protocol](../docs/protocol.md#changes-to-several-rings). The code is in `execution/src/reconcile.rs` and
`admin/src/reconcile/`, and the model in `spec/reconciliation.py`. It ends [K60d](bugs/K60d.md), [K60e](bugs/K60e.md) and [KH9a](bugs/KH9a.md).

## The problem

A client asks only a project's ring whether the project still has its name, so that projects work while the catalog is down. A recovery that loses saves can make that answer wrong: the ring loses a
removal, or the catalog loses a claim and gives the name out again. A save then goes where nobody looks, perhaps in the clear under a name that is now private.

The earlier cure had every command read a copy of the catalog, wait up to 0.5 s for a recent one, and look each name up again after a recovery. It took three leases and four timers, cost each command
0.5 s while the catalog was down, and still failed whenever no copy was in reach. The journal proved that no client can do better, which is true. The proof assumes that a recovered ring must save without
the catalog, and that names must be given out without every ring. Giving that up, for this one case, leaves the client nothing to find out.

## What the model found

The rule was first argued on paper: the ring imports the log under a header that is stamped after its order, and the catalog takes no new name until `recover` has read every ring. The model explores two projects
of one name, with recoveries from any earlier state and late delivery of anything that was ever certified. That rule failed in each of these ways, and each is now one of its weakenings.

| the run | the rule now |
|---|---|
| The ring imports a later header. The catalog then commits a removal on a freeze from the dropped history. | The ring reopens on an entry that its own announcement puts in the log. No clock is involved. |
| Both were recovered. The ring reopens on the catalog's log, which has lost the removal too, while another ring serves the name's next project. | A provisional catalog reopens no ring. |
| The provisional catalog cancels a removal that it had committed, and the frozen project is in use again. | It changes no name in any way. |
| The operator reads a ring, and a claim from the dropped history reaches the ring afterwards. | The ring must first have followed the recovery. |
| The catalog loses a ring's announcement, and takes an old freeze after it has reopened. | Each ring is announced again first. |
| A second recovery brings back a claim that the first had dropped, and its ring founds the project. | No ring founds a project on a provisional catalog's word. |

With two recoveries the model has about 70,000 states. With three it found one more run, in 22 steps: the latest claim was of a project that was never founded, and took the name from one in use. So a project
in use now wins whatever its number, which also keeps a stolen ring from outbidding one. Three recoveries then passed, in 3,954,909 states and some minutes. That run is not part of the checks.

One run is left. A ring that is recovered after it was read forgets the catalog's era, and can be shown a dropped removal from a group. That only takes a right away. `keel status` reports it, as before.

## Options

- **Where "provisional" lives.** A note in the state would do for execution, but a lying secondary could still serve such a header, and a lookup of the note would lengthen every proof. A flag in each header costs
  every message a byte. A flag in the committee costs nothing, since a client has the committee of each header that it verifies, and reopening is then an ordinary handover.
- **Which rings may close a project that they have not frozen.** Only provisional ones, was the first plan. But a ring that was passed over must do so too. Letting any ring do it was tried next, since a forged catalog can already revoke
  every user for good. That would have weakened two checks of forged removals. So it takes a recovery of the ring or of the catalog, which only the administrators can order, or a project with no claim, as the first release left them.
  A ring still erases only what an owner has let that ring erase.
- **Refusing a provisional ring's updates, or letting them wait.** Refusing was tried, and failed five of the simulator's tests: a save that had waited through the outage was refused a second before the ring reopened. Members now
  decline it, so that its client tries again, and set aside what they had pooled. Execution still refuses it, which only a lying leader brings about. The catalog refuses at once, since it may be waiting for people.
- **One state or two.** A removed project that keeps its history, and one whose removal a ring had lost, are the same closed state. A second state that stayed readable by id would have gone on confirming its name.
- **Claims in the catalog's log,** so that rings get them for free. Rejected: every ring would import every creation. A ring keeps the claim that founded the project, and its members fetch those that it lacks.
- **Reading the rings through a user's client.** Rejected: its floors are exactly what the recovery has dropped, and the simulator could not run the job. It asks the members, and verifies their proofs itself.

## Costs and limits

- A ring that may have lost saves is down for as long as the catalog is. One dead ring keeps a provisional catalog, and so every provisional ring, waiting until the operator passes it over.
- One more file to sign, and two handovers.
- A ring that was passed over, and that comes back by itself, serves its projects under their old names until `recover` is run again.
- A catalog that is put back to before the upgrade cannot get the names of projects whose rings had not yet fetched their claims, which takes some seconds after the upgrade.
- A ring whose own founding the catalog has lost cannot be announced, and must be passed over.

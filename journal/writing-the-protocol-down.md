# Writing the protocol down

**Decided:** the rules of safety are numbered and argued on one page, a small model checks them exhaustively, and a fence outlasts a handover.
**Status:** holds, with two gaps in recovery that the page names. **Code:** [docs/protocol.md](../docs/protocol.md), `spec/model.py`, `ring/src/fences.rs`.

**The problem.** The rules were spread over the heads of a dozen files, and no document named the PBFT paper. Nobody could check one against the other.

## The argument found a hole

We wrote each rule from the code, with the reason that it suffices. For recovery the reason was "after the fence, nothing more can be saved". That is true
of the fenced epoch. But if the highest prepared head is a handover, the recovery signs a second order that ends the *next* epoch at that same head, and
nothing had fenced that one. A member forgot its fence on entering any epoch.

So a liar keeps a handover's certificate to itself, waits for the orders to be signed, and then shows it. In the simulator, with f = 1, one liar and one lost site, the fenced
members entered the new epoch, and a client was told that version 2 was saved. The signed orders went on from a head without it. The member that the handover replaced had also deleted its copy, and the recovery
never ended. No storm had found this. A test of a handover beside a recovery existed, but in it the certificate's holder stayed down.

| option | why not, or why |
|---|---|
| A fenced member refuses to follow the handover. | If the recovery is abandoned and the ring goes on, the member can never catch up. |
| The fence carries through every later handover. | Members that an abandoned recovery fenced would stay out for good. |
| The administrators complete the handover, and then recover the next epoch in the usual way. | The cleanest, and it would close the gap with splits. It needs a new kind of epoch change, which every client must verify. Not built. |
| **The fence carries through one handover.** | No message changes. A server logs the epochs in which it was fenced, and does not sign in an epoch that a handover from one of them began. |

The list belongs to the server and not to the ring, since a split's handover begins a ring that has no log yet. The members alone are not enough: a joiner, a liar and one member that
the operator did not wait for are a quorum of four. So a recovery from a handover waits for every survivor and every joiner. Each half has a test and a planted bug (`fence-ends-`, `fence-misses-`).

## The model

The first model took it as given that a member votes along one chain in a view. The new one explores the steps within a view, so it has P2 and crashes, and it adds late commits, lost logs and
recoveries. Two reductions keep it small. Views are explored one after another, and of the sets of heads that a view can prepare only the largest are kept, since a liar need not show a quorum that it has.

With every rule, no property fails in 84,476 states of three views, nor in 860,295 states of four. Each of 25 removals gives a counterexample.

**Two wrong guesses.**

- We listed a 26th removal, comparing a fresh read's attestations by height alone, and the model found nothing wrong with it. The model is right. An honest signer's lock descends from what it signed, so it is never lower,
  and all certificates lie on one chain. Ordering by view first matters for the base of a view, and not for the safety of a fresh read.
- We tried the tree without a handover first, for plainer counterexamples. The run went from 9 s to almost 7 minutes, and we went back.

The removals of H4, E2 and E4 are weak evidence: the stalls that they cause are checked by a direct condition on each state, and not by a search for progress.

## Events as an enum

Rare events were strings. Turning them into an enum showed that one test had long been watching for an event that no code emitted any more, so half of its assertion could not fail.
It now counts the changes of leader.

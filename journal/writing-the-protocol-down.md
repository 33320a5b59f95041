# Writing the protocol down

**Decided:** the rules of safety are numbered and argued on one page, a small model checks them exhaustively, and a fence outlasts a handover.
The certificate's format has a page from which a second verifier reads its types.
**Status:** holds, but the option that was not built below has been built since: a recovery completes a handover, and then recovers the next epoch ([B2](bugs/B2.md)). **Code:** [docs/protocol.md](../docs/protocol.md), `spec/`, `consensus/src/fences.rs`.

**The problem.** The rules were spread over the opening comments of a dozen files, and no document named the PBFT paper. Nobody could check one against the other.

## The argument found a hole

We wrote each rule from the code, with the reason that it suffices. For recovery the reason was "after the fence, nothing more can be saved". That is true
of the fenced epoch. But if the highest prepared header is a handover, the recovery signs a second order that ends the *next* epoch at that same header, and
nothing had fenced that one. A member forgot its fence on entering any epoch.

So a liar keeps a handover's certificate to itself, waits for the orders to be signed, and then shows it. In the simulator, with f = 1, one liar and one lost site, the fenced
members entered the new epoch, and a client was told that version 2 was saved. The signed orders went on from a header without it. The member that the handover replaced had also deleted its copy, and the recovery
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
recoveries. Two reductions keep it small. Views are explored one after another, and of the sets of headers that a view can prepare only the largest are kept, since a liar need not show a quorum that it has.

With every rule, no property fails in 84,476 states of three views, nor in 860,295 states of four. Each of 25 removals gives a counterexample.

**Two wrong guesses.**

- We listed a 26th removal, comparing a fresh read's attestations by height alone, and the model found nothing wrong with it. The model is right. An honest signer's lock descends from what it signed, so it is never lower,
  and all certificates lie on one chain. Ordering by view first matters for the base of a view, and not for the safety of a fresh read.
- We tried the tree without a handover first, for plainer counterexamples. The run went from 9 s to almost 7 minutes, and we went back.

The removals of H4, E2 and E4 are weak evidence: the stalls that they cause are checked by a direct condition on each state, and not by a search for progress.

## The certificate's format

A page of prose about bytes goes stale at the first new variant. So the types on [the page](../docs/reference/certificate.md) are in a notation of a few lines, and the Python verifier reads them from the page. A test feeds it a sample
of every record and command, so a change to the Rust fails until the page has it too. The checks themselves are prose on the page and code in the verifier, and 21 vectors hold the two verifiers together.

The page is longer than we expected, because a split or a recovery carries an order, an order may hold any of the catalog's records, and Borsh cannot skip a value that it does not know. An order that was signed as
opaque bytes would cut the types by a third. We did not change that. The page and the verifier have one author, who had read the Rust, so it is not yet shown that a stranger could write a verifier from the page alone.

Reading the types for the page showed that a new field had made them recursive: an epoch change held a proven order, which held the catalog's epoch changes. One frame could then have overflowed a server's stack. Those epoch changes now stay encoded.

## Events as an enum

Rare events were strings. Turning them into an enum showed that one test had long been watching for an event that no code emitted any more, so half of its assertion could not fail.
It now counts the changes of leader.

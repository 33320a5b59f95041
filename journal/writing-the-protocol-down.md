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

## Each departure from PBFT

A "§" is a section of the paper.

| | PBFT | Keel | why |
|---|---|---|---|
| what is ordered | requests, in independent numbered slots (§4.2) | blocks that each name their parent, up to 256 in flight | One certificate or lock stands for all that came before. |
| sending a request | to the primary, and after a timeout to all (§4.1) | to the leader and a witness, and to one more member at each retry | A leader cannot tell which requests it may ignore, and retries do not flood a full link. |
| large requests | ordered by their digest, like any other (§4.2) | need 2f+1 receipts before they can be ordered (X2) | An upload never holds up ordering. |
| execution | after the commit, or tentatively once prepared (§4.2, §5.1) | before the prepare vote (H2) | The commit votes certify the result, with no further round. |
| the proposal | signed, and counts as the primary's vote; prepared takes 2f more (§4.2) | unsigned; the leader votes like any member, and prepared takes 2f+1 | The proposal does not wait for a signature or a sync. |
| one vote for each slot | no second digest for a view and number (§4.2) | one chain for each view (P1), which a member may rejoin (P2) | A vote also covers the header's ancestors. |
| committing | needs the pre-prepare (§4.2) | needs the block, from any source (C1) | A member that the leader starves can still vote. |
| becoming final | 2f+1 commits in the replica's present view, for each slot in turn (§4.2) | a certificate from any view, for the block or any descendant (C3) | Lost votes need no repair. |
| water marks | a window above the last stable checkpoint (§4.3) | 512 heights above the newest certificate, the lock or the epoch's start (H1) | There are no checkpoint rounds, and views can prepare without committing. |
| authentication | MACs in the normal case (§5.2) | signatures, in batches (D1, D2) | Untrusted caches must be able to show the votes to others. |
| the reply | f+1 matching replies (§4.1) | one certificate and a Merkle proof, from anyone | The same proof serves later readers. |
| at most once | one request at a time from each client, by timestamp (§4.1) | outcomes in the state, by hash and expiry (X1) | A user has many requests in flight, from many machines. |
| checkpoints | a round of their own, which moves the water marks (§4.3) | none: each certificate proves a state, and each member writes its own to disk when it likes | Every header names its state. |
| catching up | fetches a stable checkpoint's state, and missing messages (§4.3, §4.4) | fetches blocks by hash or by range, or a certified state from anyone | Every block and state proves itself. |
| an idle service | sends nothing | certifies an empty block each second. A ring with no project does so every four, unless a member has just started or an operator asks for its status. | A reader can tell an idle ring from a stale answer. |
| leaving a view | on the replica's own timer (§4.4) | on 2f+1 complaints, voting until then (V1) | One member's bad link does not take it out of the ring. |
| the next view | v+1, with a doubling timeout (§4.5.2) | any later view, to skip unfit leaders or to return home. Deadlines follow the measured delay, and grow by a step for each f+1 failed views. | See [Leaders and load](../docs/inside/leaders.md#who-leads-next). Neither has a cap, so progress needs no known bound on delay. Doubling would let f liars prolong an outage many times over. |
| a slow leader | stays while it beats the timeout | is timed against what the network costs, and the delay that the members measure | See [Leaders and load](../docs/inside/leaders.md). |
| VIEW-CHANGE | a checkpoint, and each prepared request since (§4.4) | one lock (V2) | The lock's ancestors come with it. |
| NEW-VIEW | proposes each open slot again, or a null request (§4.4) | names one base, and proposes nothing again but a handover (V3, E2) | The first new certificate makes the base final. |
| a new leader's missing requests | fetched after the view begins (§4.4) | it counts a VIEW-CHANGE only once it holds the lock's block (V4) | It must execute the base before it can propose. |
| an epoch's first view | view 0, once | carries on from the handover's view, with no NEW-VIEW | The handover is the base, and a deposed leader does not come back. |
| joining a view | by its NEW-VIEW | also by a header that was prepared in it (P2) | A member that was away needs no old message. |
| read-only requests | 2f+1 matching replies (§5.1) | any server's certified answer, above the floor (Q2); or a fresh read (Q3, Q4) | Reads scale with the caches, and a fresh read does not fail when it meets a write. |
| time | the primary proposes a value, and the backups check it (§4.6) | the same, within 3 s (H3). So progress needs clocks that agree, which PBFT's own does not. | Requests, receipts and old versions expire by this time. |
| crashes | a replica that loses its memory is faulty | votes are synced (D1), and a lost log costs its key (R1 to R3) | Power cuts and restored backups are ordinary. |
| membership | fixed | epochs, splits and recovery | Servers come and go, and sites burn. |

## What each model explores

**An exhaustive model,** [spec/model.py](../spec/model.py), explores every behaviour of three honest members and a liar that leads every view and controls the network. It looks for a fork, a
stale fresh read, a save that a recovery drops, and three kinds of stall. It then removes each of 24 conditions from H4, P1, P2, C1, C2, D1, V2, V3, R3, Q3, Q4, E1, E2, E4, F1 and F3, and requires a counterexample for each.

```sh
python3 spec/model.py               # 84,476 and 622,328 states; one to two minutes of processor time
python3 spec/model.py V3-by-view    # prints the run that forks if locks are ranked by height
python3 spec/model.py F5-complete   # prints the run that loses a save if a handover's epoch is skipped
```

The model is small: f = 1, three views, and chains of two blocks. It has no messages, clocks, content or splits, and of the next epoch only whether it can save. Reads and recoveries begin between views. It was written
from this page, and nothing ties it to the Rust.

A second model in that file takes agreement for granted. It has a handover with a joiner, and two recoveries that overlap, reach any of the members, and stop at any step. It removes eight conditions from F1, F4 and F5.
It has one header in each epoch, no third recovery, and no followers.

[spec/model_restores.py](../spec/model_restores.py) goes beyond f faults. It puts back any disks at any time, and removes seven conditions from R1 and R2. It hands out orders that may lose saves, in any order, and removes four from F6. It recovers from before a handover whose state is lost, with five more conditions of F6, and past a lost change of administrators, with eight of O5. It has no files and no splits, so nothing that is set aside or taken back.

**A model of quotas,** [spec/quota.py](../spec/quota.py), explores three rings under W10 and W12 to W15, with holds, a split, changes of the limit, old certificates and a recovery that loses anything since one.
It looks for a save past the limit, for room that is lost or made, and for a ring that stays closed. It removes 15 conditions. It has no liars, and no names. [spec/overlaps.py](../spec/overlaps.py) checks W20 on one file, with four weakenings.

[spec/history.py](../spec/history.py) checks T1 to T5. It builds every tree of headers that four steps can make, from saves, new leaders, splits, restores and recoveries that may lose saves. It compares the client's verdict with the tree, and requires a counterexample for each of 12 weakenings.

[spec/snapshots.py](../spec/snapshots.py) checks the rules of snapshots with four models: one file through six steps, several rings with splits and recoveries, a call that is cut short, and reads at a time across recoveries under ruleset 2. They have 24 weakenings. [spec/publishing.py](../spec/publishing.py) checks U1 to U4, with six.

[spec/epochs.py](../spec/epochs.py) checks E6 to E8 against a thief who has one ring's keys, with ten weakenings.

[spec/rotation.py](../spec/rotation.py) checks O4, and [spec/reconciliation.py](../spec/reconciliation.py) checks W16 and W17 with two projects and two recoveries from any earlier states. It passes over no ring.

## Reasons that are not about safety

The protocol's page states these rules. They serve progress or cost, for these reasons.

**H1.** The two limits on heights bound what waits for votes. Safety does not need them. From 1,024 heights past the last certificate an honest leader proposes only one block in its view.

**X13.** A leader that withholds the empty blocks only delays the upkeep, and one that floods them is bounded by H3.

**P2.** Without it, a leader could put f honest members on a fork, and lose their votes until the view ends.

**C3.** A lost vote needs no repair, since a later certificate covers it.

**V1.** f liars alone cannot depose a leader or choose the next, and a member that is cut off does not run ahead.

**E2.** Without it, a handover that was prepared and not certified could be neither extended nor replaced.

**M4.** That is how a member learns that it was replaced while it was cut off.

**W9.** Each owner adds a bounded backlog to the log, which a later ring applies one entry at a time.

**W13.** Neither a split nor a recount has to wait for shedding.

**V4.** A liar cannot hand an honest leader a base that it is unable to extend.

**R1.** The exception for view 0 lets a new ring start. A recovery that makes a log sound is the operator's way out of the wait.

**R3.** The doubling wait keeps a liar from forcing epochs at will.

**Q7.** A listing at a time reads all the deleted names because it knows no serial number.

**E7.** With the anchor, a decision's size does not depend on the catalog's age.

**W19, W20.** Deleting a file, or dropping a version, needs no room.

**O2.** If a new key changed the seating, a liar could void every order for its own replacement. A recovery has no expiry, since everyone must be able to verify it for ever.

## How the code paces some rules

No argument of safety uses these details.

**H4.** A chain of any length is fetched in memory that is bounded for the whole server, and the peer that has sent the most loses its blocks first. What a member executes for one leader before any quorum has voted for it is bounded too, except that each view may have 1 MiB.

**X3.** With under a quarter of the reserve left, it pools and proposes no request, and executes no block, that adds a name, and so falls behind until it
copies the state. Writes count from when they are decided, and a block counts twice, for the log and the pack. A follower then executes only the catalog's blocks. A copy of a state waits while less than half the reserve is left, or a thirty-second of it on a member.

**X5.** A follower likewise executes no push, but for the catalog's, that would leave more than one and a half checkpoints in memory. A checkpoint waits for nothing but the disk.

**X6.** A member guarantees no request (L2) while the one that it names waits in its pool without a guarantee.

**X13.** If the first block of a second leaves some expiry, chore or shedding undone, the state notes a *backlog*. An empty block that comes 20 ms or more after its parent then does a whole second's share, and a leader proposes one after each such pause.

**S8.** It samples its updates' projects and first characters. If no boundary gives each half a sixth of the sample, it goes by its files.

**W12.** A hold is granted whole or not at all, so
two writers never wait for each other's. A save's last five attempts are each made under a hold, so others cannot take the room that it has brought, and one recount does not end it.
Of one client's saves in a project, one collects credit at a time. The others wait for that for up to 10 s.

**H6.** So a short fault of a shared time source is never certified. The member believes the jump as soon as none of its rings has a certified header within 10 s of the old time.

**S7.** The store copies the parent's nodes again. A start replays the dropped ring's records first, and then follows the recovery and the new split together.

**X2.** Since a split or a handover can void receipts, a client gathers new ones once f+1 members reject its request.

**R4.** A secondary stores its states when it is stopped, so that they are not below its readers' floors when it starts.

**R6.** A damaged member that is offered no state reads its own again, and retries the logged blocks that a start could not replay.

**Q10.** A member may delay a keeper's saves by 500 ms while nobody reads there, and no other kind of update.

**L3.** Late blocks get larger and fewer because a processor pays mostly by the block.

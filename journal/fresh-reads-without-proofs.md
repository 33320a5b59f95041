# Fresh reads need no prepared proofs

**Decided:** a member attests only its position, and a read is fresh once its certificate is at or past any 2f+1 attestations.
**Status:** holds, as rules Q3 and Q4 of [the protocol](../docs/protocol.md#reads). **Code:** `proof/src/consensus/fresh.rs`, `reads/src/serve/fresh.rs`.

**The problem.** A client can hold a certificate before any member knows of the commit. So a fresh read asks
the members how far they have *prepared*, and accepts only a certificate at or past that. A liar could name a
position that never comes, and hang the read.

**The first design** had each member send the proof of its position: five more signatures and about 1 KB in
each of five answers. The read then waits for the highest of the first 2f+1 answers.

**What we built** turns the test around. Ask all 3f+1, and answer as soon as *any* 2f+1 attestations are at or
below the certificate in hand.

- It is as safe. A saved update has 2f+1 commit votes, so any 2f+1 attestations include one from an honest
  voter, whose position is at or past that update.
- It is as live. The 2f+1 honest members name real positions, which a certificate will reach. A liar that
  names too high a one is just a member that did not answer.
- It is never slower, since it takes the best 2f+1 and not the first.
- An attestation is a position and a batch signature: about 200 bytes, and one signature to check.

This was settled on paper; the first design was never built. The rule is in `crates/proof/src/consensus/fresh.rs`.

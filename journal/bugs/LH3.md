# LH3: the proof of a guest's own right named other members

**State:** fixed. A model found it, as a link's holder.

Anyone may ask for her own `Right` or `Standing`. The proof is a leaf of the project's rights, and only someone with no right was spared it. The catalog tells whose each key is.

**The rule:** a guest is given no proof from a project's rights. Those two answers are countersigned (Q12), which costs her a round trip among the members. Only owners and readers show such proofs to another ring.
A guest of an unconfirmed project was shown the same leaf, as the proof of her suspension. She is now denied.

We went through the other proofs that she can get. Those of outcomes and of `IsConfirmed` name nobody. Two are open: [LH3a](LH3a.md) and [LH3b](LH3b.md).

The test is `grants::q12_a_guests_own_right_comes_with_no_proof_of_anyone_elses`.

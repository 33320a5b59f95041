# TR5a: the proof that a stranger has no right shows her some members

**State:** open

## How it showed

A model noted it as a lead, testing trust between users, and another showed it on a running cluster through the client's library. A key that the cluster had never heard of asked for its own right in a project. The proof held a member's key. No command prints it, and no file's name or bytes are in it. It breaks P44.

## Cause

A proof of absence is a whole leaf of the project's rights, with up to 16 keys and their rights.

## What was weighed

None of these was built.

- **Hash the keys in the map.** The catalog lists every user's key, so a stranger could try them all. A secret salt would have to be shown to her, or she could not check the proof.
- **Deny with no proof, and believe f+1 members.** A denial would then need members in reach, where one secondary does today. `Query::Right` and `Query::Standing` would need the same, and removals use their proofs as evidence.
- **Prove a denial by a refused request,** as rule W23 does for certificates. Each denied read would then need a quorum, and cost a block.

The second is the likeliest. It changes the messages.

## Tests

`the_proof_that_a_stranger_has_no_right_names_no_member` in `cli/tests/cluster/names.rs` is expected to fail.

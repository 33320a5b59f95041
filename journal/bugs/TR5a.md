# TR5a: the proof that a stranger has no right showed her some members

**State:** fixed

## How it showed

A model noted it as a lead, testing trust between users, and another showed it on a running cluster through the client's library. A key that the cluster had never heard of asked for its own right in a project. The proof held a member's key. No command printed it, and no file's name or bytes were in it. It broke P44.

## Cause

A proof of absence is a whole leaf of the project's rights, with up to 16 keys and their rights.

## Fix

Rule Q9. A denial has a header and no proof, and counts only from f+1 members. A read of one's own right or standing is denied in the same way, and the library turns that into "no right". Removals use only proofs that a right exists, so they needed no change.

The first denial makes the client ask the f+1 nearest members together. Asking them in turn, as after a refusal, would have taken f+1 round trips. It also goes on through its route, so a lying secondary cannot stop a site that is cut off from reading its other servers. A denial counts against its sender only if another server then answers.

Two other ways were weighed, and not built.

- **Hash the keys in the map.** The catalog lists every user's key, so a stranger could try them all. A secret salt would have to be shown to her, or she could not check the proof.
- **Prove a denial by a refused request,** as rule W23 does for certificates. Each denied read would need a quorum, and cost a block.

## Cost

A denied read takes f+1 or f+2 requests and a round trip to the farthest of those members, where it took one request. So does each project in which `keel ls` finds no right. With fewer than f+1 members in reach, a stranger is told "unavailable", and which servers denied her. A member's read costs what it did.

These are medians in ms for a new process, over the lab's eight sites and delays, on a busy machine. The new side was a development build.

| a stranger's command | 569b872d | now |
|---|---|---|
| `cat` | 469 | 981 |
| `cat --max-stale 1m` | 316 | 685 |
| `ls`, with 101 projects | 348 | 764 |

## Tests

`the_proof_that_a_stranger_has_no_right_names_no_member` in `cli/tests/cluster/names.rs`, `a_stranger_is_denied_with_no_proof_and_a_borrowed_delegation_is_refused` in `reads/tests/reads/serving.rs`, and four named `q9_` in `client/tests/core/reads.rs`. Planted: `q9-one-member-denies`, `q9-secondaries-deny`, `q9-a-strangers-own-right-is-proved`.

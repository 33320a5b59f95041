# K55: signing out of `keel web` left its token working

**State:** fixed. The last section has the fix of a split's boundary.

## How it showed

After signing out, the address in the browser's history signed in again.

## Cause

Signing out replaced only the cookie.

## Fix

It replaces the token too, and with HTTPS the file `web.token`.

What a gateway's reads show to servers is unchanged, and breaks no promise. Keel does not promise secrecy from servers, P51 leaves out names even in a private project, and a read's hints go only to servers.

### A split's boundary

Honest servers show it to users who are no members, in the ring's range, and it is the start of one name. [guarantees.md](../../docs/understand/guarantees.md) lists that among its limits, but P44 makes no exception for it.

It was already the shortest prefix that divides the files near the middle. But it named any folder that lay across the middle eighth of a project, and it cut into a project whose end was close to the middle, since only a project's start was considered.
Now a ring goes up to a quarter of its files from the middle, to either end of a project or to a prefix with fewer folders. So it cuts only a project, and names only a folder, that has over about half of the files. "About", since the ring samples its map and does not count. After an earlier split the samples can be far off, as the table under Cost shows, so a much smaller project or folder can pass for half.

**Open:** such a project or folder, against P44. Two boundaries that show less were built, and tried on 2,000 files in `patients/2026/`:

| boundary | first split | second split |
|---|---|---|
| as it is | at `patients/2026/1`, with 1,000 files in each half | at `patients/2026/14`, with 400 and 600 |
| cut to 4 characters | at `pati`, with all files in one half | refused |
| only between projects | at the project's start, with all files in one half | refused |

Both leave a busy or large folder in one ring for good, against P90, so neither was kept. No other choice can do better: whatever lies between two names that begin with `patients/2026/` begins so too.
What is left is to hide the range, which was not built. Each signed header holds it, a client finds a key's ring by it, and rule E3 checks it at each handover, also in an exported certificate, whose verifier is no member.
A plain hash would not hide a short prefix. It would take a salted commitment, opened only to members, in every header, committee and proof.

## Cost

To sign in again without HTTPS, the site must be started again. Another site that is running on the same profile keeps the old token until it stops.

The halves are less even, so a ring may need more splits. The rule aims at no less than a quarter, but that is no bound. We split 160 random layouts of up to 12 projects, four deep, under both rules.
Each row is about 2,090 splits of 20 files or more, and the shares are the smaller half's:

| the ring | rule | median | under 25% | under 10% | least |
|---|---|---|---|---|---|
| has shed nothing | old | 46% | none | none | 29% |
| has shed nothing | new | 45% | 1.0% of splits | none | 18% |
| has shed its earlier splits' other halves | old | 44% | 8.1% of splits | 2.1% of splits | 0.9% |
| has shed its earlier splits' other halves | new | 42% | 8.6% of splits | 1.9% of splits | 0.9% |

No split was refused, and no half was empty. So the worst splits are as old as the sampling. It takes all nodes of the map to be equally full, but shedding leaves thin ones at the edge, and nodes are never merged.
With the same files in a map that was built anew, no half was that small. The share of boundaries that named a folder fell from 60% to 40%.

The boundary is part of executing a split, so all of a ring's members must run a build with the same rule.

## Tests

`signing_out_ends_the_token_too` in `cli/tests/cluster`, and for the file the test with HTTPS in `web/tests/test_devices.py`. The planted bug is `web-token-outlives-signing-out`.
For the boundary, `a_ring_splits_between_projects_unless_one_has_most_of_its_files` and `the_boundary_that_a_ring_chooses_names_no_folder_with_well_under_half_of_the_files` in `execution/tests/execution/splits.rs`, with the planted bugs `boundary-`.

## No cut without leave

The attempts above asked for a boundary that divides a folder and does not name it. There is none. So rule S6 asks first: a ring cuts into a project only if its owners, or the policy, have set `--split-by-name`.

| a way to more rings for a project that has not allowed it | |
|---|---|
| Split at the starts of projects until it has a ring to itself | built. It shows only project ids, which the catalog lists. |
| An administrator names a boundary that the owners say is no secret | was there already, as `keel admin split --at` |
| Halve the space of names blindly | not built. `patients/2026/` needs about a hundred splits to reach, and each ring's public count of updates then spells the folder. |
| Divide a project by a keyed hash of each name | not built. It would hide all, but each listing and each move would need every ring, and a header's range would no longer be a range. |
| A salted commitment to the range | not built, as above |

The permission travels in the order, since a ring does not know the policy. For a decision of the catalog the ring reads the signed policy itself, so a stolen catalog cannot grant it.
An old policy does not say so, and therefore allows nothing. Boundaries that were chosen before stay public.

The cost is that a busy project stops at one ring until somebody decides. The decisions to split it are abandoned at doubling intervals, and `keel status` says why.

The tests are `s6_` in `execution/tests/execution`, with the planted bugs `s6-`, and `splits::a_split_shows_no_name_to_someone_who_is_no_member` in `cli/tests/cluster`.

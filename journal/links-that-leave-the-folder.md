# Links that leave the folder

**Decided.** A download makes another author's link only if it cannot lead out of the folder. An upload names the links that do, and follows them on request. The code is in `crates/sync/src/local/links.rs` and `walk.rs`.
**Status:** holds. It replaces the fixes of [KE2](bugs/KE2.md) and [KE2a](bugs/KE2a.md).

## The problem

A co-writer saves `data -> ../../.ssh`, and a later `keel cp keel://p/key work/data/` goes through it. Keel used to make that link, and then had to know it for ever. It had four marks: in the profile, in the account,
in a Bloom filter in an extended attribute, and an access time in 2100. `rsync` wiped the last two, and no other program looked at any.

The other direction gave a wrong answer. A pipeline fills `results/` with links into a scratch disk. `sync` saved 43 bytes of 1 MB, and `verify --local` said "byte for byte".

## Which links to make

| rule | result |
|---|---|
| none that lead out | A user's own Python environment would not come back. |
| the target is inside once it is normalised | `x -> d/..` and `y -> x/..` escape. |
| it resolves inside when it is made | `x -> y/..` and then `y -> d/..` escape. |
| every `..` comes first and stays in the top, and it does not *now* pass through an outward link | Built first, and wrong. With the user's own `d/o`, `x -> y/o` and then `y -> d` escape. |
| the same form, and no part of the target is *named like* a link that leads out | Chosen. |

The fourth rule fell when the test of all pairs of links was given one link of the user's own. Any rule that resolves a path is at the mercy of the order of downloads. But a path through a link must name that link's last part
somewhere, so a rule about names needs no order. Its price is a false refusal if a harmless target shares a part with an outward link, and one walk of the destination, without `stat`, in a download that makes another author's link.
The user's own links are made first, so that the walk sees them.

## Whose link it is

The author of a version is whoever saved it, so `keel sync keel://theirs keel://mine` would have made every link the user's own. A copy of another's link now gets the label `keel.link-of`.

At first a move inside a ring, a restore and a copy through S3 still made the link the mover's. They now add the label too: see [the review](review-of-the-tools.md). The opposite label, a signature on the target that is made when a link is saved from a disk, was not built.
Links that the user saved through S3 or the library would all need `--trust-links`, so would those of 59e05953 once moved, and a co-writer could still copy a signed target to a name of their choice.

## Saying what is not saved

`verify` still exits with 0 for such a folder. The link would come back as it is, deleting the folder loses nothing, and every Python environment has one. But it names the links, and no longer says "byte for byte".
`--follow-links` follows only the links that lead out, as `rsync --copy-unsafe-links` does. Following all would store a folder's `latest -> run-7` twice.

It costs one `readlink` for each link, and a `realpath` for each whose form allows it to lead out.

# Rights that end

**Decided:** a recovery key has a grant that allows one operation, which makes an enrolled user an owner (rule W25). An owner's client reads the list of members along with its lease, and changes the key if one is revoked (rule W26).
A private project's creator must say whether it gets a recovery key.
**Status:** holds. **Code:** `execution/src/recovery_keys.rs`, `client/src/handle/private/recovery.rs` and `review.rs`. Only the chosen designs were built, so the comparisons are arguments.

**The problem.** `admin revoke` did not end all that a user could do. Her recovery key stayed an owner ([OP38a](bugs/OP38a.md)), and a private project kept the key that she had until an owner remembered to `unshare` her.

## What a recovery key may do

| option | why not |
|---|---|
| A revocation takes the user's recovery keys along | She is also revoked when she loses her laptop, which is when the key must work. |
| A right below `Read` that may read the keyring, and append an entry along with an enrolled owner | This was our first design. The ring does not read entries, so a revoked user could name any present owner, and append an entry that drops every holder but her own spare key. Each check that asks only whether a user has some right would also have needed a look. |
| As that, and the ring parses the entry | The ring would need the keyring's format, and the key still could not put back entries that a recovery had lost. |
| **The key only gives an enrolled user an owner's right. She reads the keyring, and submits the entry that the key signs.** | Chosen. The library could do the second step already, for a user's former key. The lookup of a right hides this grant, so no read and no other operation had to change. |

The operation applies to a closed project, as a takeover does, and the new owner then restores it. So the catalog's exception for a restorer who is not enrolled ended with ruleset 2, and both checks in the client went.

Whoever has the file can still make any enrolled user an owner, with no consent from her. She gets no key that way, but may delete files. That lasts until the recovery key is removed.

### Keys of earlier releases

They have an owner's grant, and only the keyring says what they are. At first only an owner's review lowered the grant, so a project that no owner touched kept such a key for good ([OP38b](bugs/OP38b.md)). Now the ring does too.

| why we thought that it could not | the answer |
|---|---|
| Decoding every keyring at the upgrade is not bounded. | It is a chore, of 128 entries or 1,024 projects a second. It walks back only to the last change of key, which lists every holder. |
| Later rings lack the entries from before ruleset 2. | Only the first ring reads them, and puts the keys in the project's log. |
| A split project's rings would differ while they upgrade. | A later ring takes that entry only under ruleset 3. Until then it is behind, and does not differ. |
| The ring would need the keyring's rules. | It needs only the old entries' layout, which can never change. It checks no signature, since whoever could append was an owner. |

The review still lowers a key that the chore has yet to reach.

**A wrong first draft** lowered it as `share` would. If another owner had removed the key since the review's read, that would have given it the new project key. The change now goes with an empty entry, whose position makes it conditional.

## A new key after a revocation

Only an owner can make a key, so the question is how her client learns of the revocation at no cost to a save.

| option | why not |
|---|---|
| Ask the catalog about each holder | Up to 400 reads, and projects must work while the catalog is away. |
| The ring refuses saves until the key has changed | A member has the bytes before it refuses, and writers would stop while the owners are on holiday. |
| Put the revoked members in the keyring's answer | Every reader and writer would pay for a proof that only owners use. |
| **A page of members says who is revoked, and an owner reads it while she waits for another read** | Chosen. |

Two calls start a review, and every interface passes through one of them. The lookup of a name starts one beside its own read, so that `keel ls` counts as a command. It gives up quietly, and any member's does it, since she may have been promoted ([NR7](bugs/NR7.md)). The renewal of a writer's lease starts one too, and an owner's save fails if that does.
An owner's command thus sends one more request, to the same nearby server, and a busy writer one every 3 s. Only a profile that does not yet know that it is an owner waits for one more answer, once.
Over the lab's delays, on a busy machine, an owner's `keel cp` of a small file took 385 ms against 401 ms with 569b872d, and her `cat` 184 ms against 189 ms. Those are medians of 21 runs.

A review may be 5 s old, so `admin revoke` waits that long if the cluster has a private project. Otherwise a script that revokes and then saves would use the old key.

**Keys that the revoked member brought in stay.** `unshare` makes the owner choose, and a review cannot ask. Removing them would empty most projects when their founder leaves. Removing only those that are not enrolled would cut off pipelines and outside colleagues unasked. They are listed, and `unshare` with `--added-keys remove` still works afterwards.

**Her recovery keys go,** since each would get the new key. That can leave a project with none. The command says so, a gateway logs it, and `project show` and the site keep warning. A Python program is told nothing ([OP38c](bugs/OP38c.md)).

## Deciding on a recovery key

`project create --private` used to warn after the fact. It now needs `--recovery-key FILE` or `--no-recovery-key`, and so does a plain `create` where projects are private by default. S3 and the site already created no private project, and Python creates no project at all.

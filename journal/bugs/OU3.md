# OU3: a guest who has lost the right to write still replaces an owner's file

**State:** open. A model found it.

**What goes wrong.** Bob's `keel sync` has staged a replacement of the owner's file. The owner lowers him from `write` to `add`, and that succeeds. His plain `cp` over the file now exits with 6. His sync goes on, exits with 0, and replaces the file, with a version dated after the change.

**Rank** 2 or 3: a change without the right. The old version stays in the history.

**It takes** a sync under way, and that he keeps `add` over the folder. The script pauses his sync only to fix the timing, and a 20 s pause worked too. By the code, a bundle lives while it stages something every five minutes.

**Promise.** P43, P45, and projects.md on `add`: she replaces only her own files.

**Expected:** exit 6, and the owner's file stands. **Got:** `a.txt` v2, by bob.

**Cause.** `is_an_addition` (`execution/src/guests.rs`) lets any adder publish a bundle: "Each of its changes has been judged already". They were judged under the right that he had when he staged them. `changes_of_bundle` checks only numbers and clashes, and a change of rights ends no bundle. Rule U5 has the same gap.

**Seen** 4 of 4 times:

- a folder's `write` lowered to `add` (twice)
- `unshare` of the folder, for someone with `add` on the project
- the whole project's `write` lowered to `add`

A full `unshare` holds. The control exits with 0.

**Elsewhere,** from reading only: staged deletes and symbolic links, a `write --until` that ends beside a lasting `add`, and an adder's one day.

**A fix:** judge each staged change again at publication, or end an author's bundles when her rights shrink.

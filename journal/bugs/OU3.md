# OU3: a guest who had lost the right to write still replaced an owner's file

**State:** fixed

**Found by:** a model.

## How it showed

Bob's `keel sync` had staged a replacement of the owner's file. The owner lowered him from `write` to `add`. His sync went on, exited with 0, and replaced the file.

## Cause

Whoever may add can publish a bundle, since each of its changes had been judged already. That was under the right that he had when he staged it.

## Fix

From level 4 on, if a bundle's author has no right to write in the whole project, each change is judged again when it is published. The code is that which judges a plain save, so it covers deletes, links, others' folders and an adder's one day.

To end an author's bundles when her rights shrink would miss a grant that ends by itself, beside one that lasts.

## Cost

A guest's bundle takes a few more lookups for each change. The hole stays open until `upgrade finish`.

## Tests

`u5_each_change_is_judged_by_the_right_that_its_author_has_when_it_is_published`, in `execution/tests/execution/bundles.rs`, at both levels.

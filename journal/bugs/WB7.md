# WB7: Share lowered a right with no question

**State:** fixed

## How it showed

A model found it, using the site in a browser. The form's default is Reader. An owner typed a writer's name, or her own, and pressed Share.

## Cause

The form set a right, and never read the one that was there.

## Fix

`Project::plan_grant` reads it, and a `Grant` that lowers needs consent. The site asks on a page of its own. The yes names the right that it gives up, so it is void if that has changed.

`keel share` had the same default. Without `--right` it now asks a person, and tells a script. To refuse the script too would break programs, over a change that the remaining owner can undo.

## Cost

One read of the first ring's members, beside the lookup of the name. With a key in place of a name there is no such lookup, so that is one more round trip. `--right` spares it.

## Tests

`test_a_right_is_lowered_only_after_a_question` and `test_a_yes_to_lower_one_right_lowers_no_other`, in `crates/web/tests/test_whose_work.py`, and `consent::a_share_that_names_no_right_asks_before_it_lowers_one`.

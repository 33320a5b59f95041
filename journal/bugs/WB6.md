# WB6: Delete this folder deleted a version that was saved after the folder was shown

**State:** fixed

## How it showed

A model found it, using the site in a browser. A colleague saved over a file while the folder's page was open. The question counted the files, which were as many as before, and her version went with the rest.

## Cause

The digest that guarded the delete was made when the question was asked, and not when the folder was shown.

## Fix

The button carries the page's moment in each ring, a `keel::Shown`. `Removal::FoldersAsShown` makes no plan if any version below the folder is later, and the site names that file and its author. The plan's digest then guards the time between the question and the yes.

## Cost

The user's own uploads count too, so she must look at the folder again after one. No rule depends on who saved.

## Tests

`test_a_folder_that_has_changed_since_it_was_shown_is_not_deleted`, in `crates/web/tests/test_whose_work.py`.

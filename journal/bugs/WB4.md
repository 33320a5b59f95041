# WB4: ten small wrong answers of the web site

**State:** fixed

## How it showed

A model found them, testing the site in a browser.

## Cause

Each was a slip of its own.

## Fix

- "Gone for good" adds "unless a snapshot has it". Deleted goes by `last_kept`: see [SN3](SN3.md).
- An upload over a file keeps its mode: see RV10.
- A search says that it left out subfolders, and compares names in one Unicode form. Its form carries the folder in hex, since a browser changes line breaks.
- A preview drops a broken last character only if it has cut the file there. A link is shown as one.
- Removing the only recovery key says so in its question. People shows each takeover.
- New project, with a name that you have, says so.

## Cost

People makes one more read.

## Tests

`crates/web/tests/test_true_words.py`, in a browser, and `the_site_creates_no_project_that_would_be_private_without_a_recovery_key`.

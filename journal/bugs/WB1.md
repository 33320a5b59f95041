# WB1: after one unrelated upload, the web site replaced a colleague's newer save

**State:** fixed

## How it showed

A model, testing the site in Chromium, opened a page, had a colleague save a file in a subfolder, uploaded another file, and then uploaded that subfolder. Her version was replaced, though no page had shown it.

## Cause

The script compared each file's time with one time of the page, which was inside the part that is refreshed after an upload. That time also came from one ring, and was compared with the times of others.

## Fix

A file that has a row may be replaced only at the version in that row. Any other is compared with the moment at which the page was first shown, in the file's own ring, by time and then by height. No refresh moves those moments.
The script also remembers the versions that it saved itself.

## Cost

A writer's page takes one more read for each ring of the folder that the listing did not touch. If such a ring is down, the page waits for that read to fail. After a colleague's save in a subfolder, the page must be reloaded before that file can be replaced.

## Tests

`test_an_earlier_upload_does_not_make_an_unseen_save_count_as_seen` in `web/tests/test_stale_pages.py`, in Chromium, with one ring and with three.

## What else was weighed

Only moving the time out of the refreshed part would refuse a second upload of one's own file, and of a file whose new version the list has shown.

# GW8: a folder's page on the web site showed half of a publication

**State:** fixed

## How it showed

A model, testing the site, published two releases of 2,202 files in turn. Of 116 pages, 3 had files of both.

## Cause

The site read each 1,000 names with a call of its own, and did not hold the later ones to the first one's moment.

## Fix

A folder's page and the page of deleted files are read with `Lister`, as every other listing is. A link to the next page still loads a new page, at a new moment.

## Cost

A page reads on until it has its 10,000 names. It used to stop after 100 reads, which only a folder with very many deleted files needs.

## Tests

`test_a_long_folder_is_shown_at_one_moment` in `web/tests/test_stale_pages.py`. It moves files, since publications came too seldom to show the bug in 40 pages.

# WB16: small faults of the lab's site

**State:** open

## How it showed

A model found them, in a browser.

- Reloading the page of a new link makes a second live link.
- At a project's top, a guest's other tabs all lead to "Not allowed".
- Messages assume a terminal, as in "see `keel project show`". An upload without a quorum lists 15 servers.
- One person has two different short keys, under People and beside her files.
- If a proxy answered a large upload with a page of its own, the row stayed at "Waiting".

## Cause

`create_link` in `web/src/forms.rs` answers its form with the page itself, since nothing keeps the link. The others were not traced.

## Fix

The last is fixed, and so is the first wherever the page's script runs: it turns a reload into a plain visit. The other three were not tried again.

## Tests

`audit/bugs/WB16.sh`, which is expected to fail. It shows the first, with no script. `test_a_reload_makes_no_second_link` has it in a browser, and `test_an_upload_that_a_proxy_answers_with_its_own_page_is_not_left_waiting` has the last.

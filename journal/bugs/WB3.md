# WB3: Delete on a stale page deleted a file of another project of that name

**State:** fixed

## How it showed

A model, testing the site in Chromium, left a file's page open while its project was removed and made again. Delete then removed the new project's file.

## Cause

A form named the project and a version's number, and numbers begin again in each project.

## Fix

Each address that changes anything has the id of the project that its page showed: upload, delete, restore, new folder, folder's delete and share. `Target`, through which all requests pass, refuses another id with 409.

## Cost

None.

## Tests

`test_a_page_changes_nothing_in_a_later_project_of_its_name` in `web/tests/test_stale_pages.py`.

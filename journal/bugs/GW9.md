# GW9: the site's Restore gave a file a folder's name

**State:** fixed

## How it showed

A model found it, testing the gateways.

## Cause

Only uploads and new folders looked for a clash.

## Fix

Restoring a deleted file looks too.

## Cost

None.

## Tests

`test_a_restored_file_brings_back_its_folder_and_takes_no_folders_name`, in a browser.

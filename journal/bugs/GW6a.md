# GW6a: a restored file's folder came back without its permissions

**State:** fixed

## How it showed

A model found it while fixing [GW6](GW6.md). A folder of mode 700 came back as 755.

## Cause

Restoring one file left the markers above it deleted.

## Fix

`Handle::restore_folders_above` brings back each marker that was deleted after the version was saved, if its folder does not exist.

## Cost

Two reads for each folder above the file.

## Tests

`test_a_restored_file_brings_back_its_folder_and_takes_no_folders_name`, in a browser.

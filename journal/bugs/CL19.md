# CL19: with the profile's disk full, `du` said "no such folder" without recording it

**State:** fixed

## How it showed

A model, testing the clients, found it.

## Cause

`Session::files_in` returned that error before it recorded the answer, and a command's own error hid a failure to record at its end.

## Fix

It records first. At the end of any command, a failure to record takes the place of "not found".

## Cost

None.

## Tests

`folders::mounts::a_full_disk_hides_no_update_and_no_answer_goes_unrecorded`.

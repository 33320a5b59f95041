# WN7: in a short outage, `cp` saved a file under a folder's name

**State:** fixed

## How it showed

A model, reading the manual's warnings, found it.

## Cause

After 2 s without an answer, the destination was taken for a file.

## Fix

The lookup has the usual timeout, and if it fails nothing is saved.

## Cost

A save to a file's name needs one server that can read. One to an address that ends in `/` does not.

## Tests

`folders::copies::a_copy_does_not_guess_in_an_outage_whether_its_destination_is_a_folder`. Planted: `cp-guesses-that-there-is-no-folder`.

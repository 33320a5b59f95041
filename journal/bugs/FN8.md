# FN8: a citation confirmed guesses at another folder's name and bytes

**State:** fixed

## How it showed

A model found it, testing TR5's fix. From the citation of `open/` alone, it worked out what `patient/result` held.

## Cause

The proof of an outcome has the ids of neighbouring requests. Every export's request had the nonce 0, and a plain citation has no other secret field. So its id was a hash of what could be guessed.

## Fix

Each export draws a random nonce. It is apart from the client's counter, so publishing it still says nothing of other requests.

## Cost

None.

## Tests

`w23_a_readers_certificates_show_nothing_of_other_files` in `cli/tests/cluster/certificates.rs`.

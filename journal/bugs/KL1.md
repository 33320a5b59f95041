# KL1: a member signed for a chunk that had rotted on its disk

**State:** fixed

## How it showed

A saved file was damaged on every disk, and saved again from a good copy. The save was confirmed, and could not be read.

## Cause

An entry in the index stood for the chunk: in the answer to an offer, in dropping the bytes that were sent all the same, in the receipt, and in the word on which a leaver deletes.

## Fix

Each of these now needs bytes that were just written, or were read back past the page cache and matched their hash (`chunks/src/read_back.rs`). The reading is done on the store's threads, and users take turns.

- An offer waits for its chunks to be read back, and bytes that are sent always go to the store, which skips them only for a sound copy.
- A receipt reads back all content up to 32 MiB. Above that it skips the chunks that were written or read back since this upload began, as their leases show. Reading a huge file once more would outlast the receipt.
  A chunk of such a file that rots during its own upload is left to the scrub, like one that rots just after its receipt.
- After a member has left, each member reads the ring back once, and notes that on its disk. Only then does its inventory count for rule M3. It is withdrawn if a damaged chunk cannot be replaced.

Trusting whatever was written in the last few minutes was rejected, since the first reproduction damages its file after five seconds.

## Cost

Saving, copying or restoring content that is stored already reads it once on each member. Each move makes each member read its ring once, unpaced, and the passes of the rings that share its founder wait meanwhile.
The scrub and a repeated write read from the device. None of this was measured. An inventory and the scrub's note have one more field.

## Tests

In `sim/tests/content.rs`: `a_save_of_bytes_that_have_rotted_stores_them_again`, `bytes_that_are_sent_without_an_offer_replace_a_rotten_copy`,
`no_receipt_is_given_for_rotten_chunks_that_were_not_sent_again` and `a_receipt_reads_back_what_an_unfinished_upload_left`.
Also `a_member_whose_chunks_have_rotted_does_not_let_the_leaver_go` in `sim/tests/seats/leavers.rs`, and `a_chunk_is_sound_only_if_the_device_has_it` in the store's tests, which needs a loop device.
The planted bugs begin with `receipt-for-` and `rotten-chunk-`, and there is `leaver-deletes-on-the-word-of-rotten-disks`.

## Attacked

Above 32 MiB, any upload's lease was trusted, so a member signed for rotten chunks of an upload that had been abandoned up to 48 hours before. A request for a receipt now says how long ago its upload began, which is a new field,
and older leases do not count. A writer who lies about that harms only its own save. Reading back everything was rejected: members would finish a huge file further apart than a receipt lasts.
The test is `a_receipt_for_a_large_file_does_not_trust_an_earlier_upload`, and the planted bug `receipt-for-an-earlier-upload`. The path of a slow receipt held, and now has `receipts_that_were_too_slow_are_quicker_the_next_time`.

The store's test `a_read_that_will_not_wait_takes_nothing_for_damaged` had begun to fail now and then. It made the disk cold with `is_sound`, which now reads past the page cache and counts no waits. It uses ordinary reads now.

By reading, one read-back for a leaver is enough: a later pass or the scrub withdraws the member's word, and rot after it is no worse than rot after the leaver has gone.

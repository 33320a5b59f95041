# LG9: a folder's rename reported files as not moved, though they were

**State:** fixed. A test with lost answers found it, once the model's leases had heights ([LG7](LG7.md)).

A move that is taken up walks its old name, and then its new one. A request that had been held up applied between the two, so its files seemed to be under both. The mount said that it had left them, and the folder's `fsync` failed. Nothing was lost.

It now walks the old name again before it says so. The test is `a_request_that_applies_long_after_its_rename_has_failed_splits_no_folder`.

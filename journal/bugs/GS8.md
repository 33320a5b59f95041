# GS8: an adder's second sync overwrote a conflict

**State:** fixed. A model found it.

She cannot read, so a sync saved unconditionally if an earlier request might have applied. That note stayed after a conflict too. The ring now lets her replace only what the same device saved, not the same person.

**GS8a.** The first fix also marked a conflict among the name's requests. But a kill between a request's note and its sending left no mark, and two folders on one device then replaced each other's file.
She is now shown the record of a version that she may replace, with no bytes, and compares its request with her notes as any writer does. The mark and the unconditional save are gone.

A guard "the latest version is by one of these requests" would tell her less, but needs a new form of request. The outcome of her own request is kept for only five minutes.
The cost is that the thief of an instrument learns the size and hash of what it saved in the last day. The test is `a_sync_that_may_only_add_replaces_no_file_but_its_own_after_a_kill`.

# LH4: a drop box's receipt told that a name had been deleted

**State:** fixed on the site. A model found it, as a link's holder.

"Saved as version 4" showed that the name had had a file. A drop box's receipt now has no number, in words or in JSON, so a browser and `curl` learn nothing from it. The ring's answer still has it: see [LH4a](LH4a.md).

The test is `test_a_drop_boxs_receipt_is_the_same_for_a_name_that_was_deleted`.

# LH4a: a drop box's outcome tells that a name had been deleted

**State:** open. It is what remains of [LH4](LH4.md).

A holder who uses `keel link open` gets the certified outcome of her save. That has the version's number, which counts on from the deleted file's (T2). By reading, a conflict with a condition on the number tells her the same, and leaves no file. She must guess the name. A link to read sees such a number on each live file.

| option | why not |
|---|---|
| Refuse the name as taken | P402 allows that, but she would still learn that it was used, and the name could never be dropped again. |
| Count from 1 again | Two versions would share a number, which conditions, histories and certificates rely on. |
| An outcome with no number | It would do, for conflicts too. But the outcome is what a save's certificate proves, so each reader of one would need a second form. Not built. |

The expected failure is `w29_a_drop_box_cannot_tell_a_name_that_was_deleted_before_it`.

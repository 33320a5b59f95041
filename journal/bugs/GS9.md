# GS9: one changed log stops an instrument after a quiet day

**State:** open. A model found it.

She may replace her own file for a day, so that a stolen instrument cannot overwrite its past. A later change is refused for good, and holds all else back.

**A cure that failed.** We saved such a change as `NAME.DATE`. A second model broke that within minutes. It is how logs are rotated, so it replaced a real file (LK5). And `done` then arrived beside the old bytes, with no error (LK6). A loud stall is better than either, so it was taken out.

The cure is to let her append to her own file at any age. The ring can check that already (rule W20), but the proof needs the old file's index, which she cannot read. Her record could keep its last chunks' hashes.

A file that an owner has moved away is now saved as new (LK7).

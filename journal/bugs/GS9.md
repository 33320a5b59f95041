# GS9: one changed log stopped an instrument after a quiet day

**State:** fixed. A model found it.

She may replace her own file for a day, so that a stolen instrument cannot overwrite its past. A later change was refused for good, and held all else back. It is now saved under the name with that day's date.
Letting the others pass would break the order of a pass. Allowing any append would be better, but she would need the old file's index to prove one, and cannot read it.

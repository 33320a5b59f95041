# PU15: a time with no offset was read as UTC

**State:** fixed. A model found it.

## Cause

That was the documented rule, but people type what their own clock shows. `09-12` was also read as nine o'clock at an offset of twelve hours.

## Fix

Such a time, or a date alone, is refused unless the machine's zone is UTC all year. The message gives both readings. Reading it as local time would have changed silently what existing scripts mean. A time of day needs its colon. A `TZ` that cannot be loaded is not taken for UTC (NC12).

## Test

`a_path_or_time_or_stream_that_could_mean_something_else_changes_nothing`, in `cli/tests/cluster/typed.rs`. `a_time_needs_its_offset_unless_the_zone_is_utc` is beside the code.

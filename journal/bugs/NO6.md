# NO6: `salvage` exited with 0 when damage had cost it confirmed saves

**State:** fixed. A model found it, trying to break the command.

## Cause

It printed what it could not read, and did not count that. It did not notice a missing log, or a replay that stopped early.

## Fix

It succeeds only if it has read everything, and has reached the newest certified block that the folder has. A log that has lost only its end still looks like that of a server which stopped earlier. A damaged log gives none of its saves.

## Tests

`salvage::a_folder_whose_log_is_damaged_or_gone_is_exported_and_fails`. No test has a replay that stops early.

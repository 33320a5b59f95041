# ND2: a watch committed a marker before its output, if the job's log was closed last

**State:** fixed

**Found by:** a model, testing the rules on order and on databases.

## How it showed

`{ echo started; mkdir run; write run/out; touch done; } > log` arrived as `done`, `log`, `run/out`.

## Cause

Noticed files were ordered by their closes, and each got no later a time than those behind it. A close moves no time, so the log's was that of its last write. That put `done` before `out`, which had no notice in its new folder.

## Fix

Files are ordered by the notice of their last edit, which did move their time. That keeps the promise, since a file that was closed before another began was edited before it too. A close with no noticed edit goes by the file's own time.

Raising the log's time to those before it was weighed. A file that changes after the round began would then push all later ones behind their markers.

## Cost

A `write` sets the time when it begins, and is noticed when it ends. So another program's one long call can still lower a time by that much. This comes from reading the code.

## Tests

`sync::order::a_log_that_is_closed_last_moves_no_sign_ahead`.

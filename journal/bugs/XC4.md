# XC4: `keel run` swallowed a SIGINT, and doubled a SIGTERM

**State:** fixed

## How it showed

A model, testing Keel under process tools, counted the signals that a job got.

## Cause

`keel run` guessed from a signal's number whether the job had got it too.

## Fix

A sibling of the job, in the same process group, notes the signals that it gets (`cli/src/commands/job_signals.rs`). One that it got too is not passed on, unless the job has left the group.

## Cost

One more small process for each job. A signal is passed on 50 ms later.

## Tests

`jobs::a_job_gets_a_signal_once_whether_it_is_sent_to_the_process_or_to_its_group` in `cli/tests/cluster`. Planted: `run-passes-every-signal-on`.

## What else was weighed

- `si_code` tells a typed key from `kill`, but not `kill` of a group from that of a process.
- With a group of its own, the job would need the terminal handed to it, and would outlive a SIGKILL of the group.
- Becoming the job by `exec`, with the gateway in a child, changes the exit status that a program sees. And a job that is a container's first process then ignores SIGTERM.

# AG4: in a quiet ring with many projects, old versions outlast their limit

**State:** open

## How it showed

A model found it. With 80 projects at `--keep-for 16s`, 60 old versions were still served after 32 s. P7 allows 18 s. By arithmetic it takes 8 projects that are due together at a limit of a minute, or 450 at an hour.

## Cause

`sweep` in `execution/src/sweep.rs` takes the queue's first project, and reports only whether that one is unfinished. So no backlog is noted, and an idle ring sweeps one project a second. By reading, `do_chores` does likewise after 64 chores.

## Fix

None has been tried. A backlog should mean that a queue's first entry is still due.

## Tests

`audit/bugs/AG4.sh`, which is expected to fail.

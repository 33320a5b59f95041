# KM7c: a lying leaver kept out all of a project's large saves

**State:** fixed

## How it showed

A former member kept handing over junk in a project with a quota of 2 MB. Ten minutes later an honest save of 0.5 MB was still declined as over the quota.

## Cause

The junk counted as the project's unsaved uploads ([KM7](KM7.md)), and was taken even at the bound. So the project was never idle, and the junk never made way. A leaver's share of the disk ([KC6](KC6.md)) is far larger than a small quota.

## Fix

A member takes nothing from a leaver while the project is at its bound, and from one leaver at most four times that bound.

## Cost

A liar can still fill the bound four times, and each time the project's uploads are declined for two minutes. The sum is kept in memory, so a member's restart allows four more.

## Tests

`a_leaver_cannot_keep_a_project_at_its_bound` in `sim/tests/seats/full_disks.rs`, and the planted bug `junk-keeps-a-project-at-its-bound`.

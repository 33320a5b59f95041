#!/usr/bin/env python3
# marks: timing alone
"""One enrolled user sends empty saves over 50 connections to each server, and ignores the rate. The others save 400
times a second. It needs eight idle cores. The control has no flood."""

import os

from noisy_lab import Run, control, end, median

first, *others = range(len(os.sched_getaffinity(0)))
run = Run(seconds=18, saves=400, users=400, projects=20, pins=[(".", others, 0, 18), ("-p0", [first], 0.01, 18)])
if not control:
    run.tables = '[flood]\nby = "user"\nsend = ["saves"]\nmegabytes_s = 5\nconnections = 50'
usual = median([it.ms if it.is_answered else 1e5 for it in run.operations() if it.kind == "save" and it.due >= 10])
end(int(usual > 150), f"from 10 s on, the other users' saves had a median excess of {usual:.0f} ms")

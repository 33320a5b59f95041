#!/usr/bin/env python3
# marks: timing alone; needs: taskset
"""Boston's five gateways share one core, which carries their load. Other programs crowd that core from 3 s to 17 s.
It needs eight idle cores, and a load near that core's limit: set $READS for another core. The control has no crowd."""

import os

from noisy_lab import Run, control, end, median

*others, last = range(len(os.sched_getaffinity(0)))
run = Run(seconds=42, saves=400, reads=int(os.environ.get("READS", 12500)), settings="site_weights={boston=30}")
run.pins = [(".", others, 0, 42), ("users/boston", [last], 0.01, 42)]
if not control:
    run.crowds = [(last, 20, 3, 17)]
operations = run.operations()
reads = [it for it in operations if it.kind == "read" and it.site == "boston"]
before, after = (
    median([it.ms if it.is_answered else 1e5 for it in reads if start <= it.due < until])
    for start, until in [(1, 3), (37, 42)]
)
failed = sum(not it.is_answered for it in operations if it.kind == "save" and it.due >= 37)
end(
    2 if before > 100 else 1 if after > 300 or failed else 0,
    f"a read at Boston took {before:.0f} ms at first, and {after:.0f} ms from 37 s on, when {failed} saves failed",
)

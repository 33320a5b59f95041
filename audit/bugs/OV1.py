#!/usr/bin/env python3
# marks: timing alone; needs: root
"""4,000 reads and 100 saves a second, on links with no limit and no loss. Each site's packets are held up for a few ms
at a time. It needs eight idle cores. The control has no jitter."""

from noisy_lab import Run, control, end, median

run = Run(seconds=28, saves=100, reads=4000, projects=20, files=200, size=8192, longest_stall=2)
run.settings, run.flags = "network={mtu=9000}", ["--wan=packets"]
if not control:
    run.stalls = [("wire", 8, 0.7, 4, 28)]
operations = run.operations()
reads = [it for it in operations if it.kind == "read" and 12 <= it.due < 28]
slow = sum(not it.is_answered or it.ms > 1000 for it in reads) / len(reads)
saves = median([it.ms for it in operations if it.kind == "save" and it.is_answered])
end(
    0 if slow <= 0.02 else 1 if saves < 500 else 2,
    f"{slow:.1%} of plain reads failed or took over 1 s. Saves' median excess was {saves:.0f} ms",
)

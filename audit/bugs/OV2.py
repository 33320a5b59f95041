#!/usr/bin/env python3
# marks: timing alone; needs: root
"""A steady 1,500 saves a second through gateways. Every server and client loses its cores for a quarter of the time,
in bursts of about 40 ms, and one leader is slow. It needs eight idle cores. The control has only the slow leader."""

from noisy_lab import Run, control, end, median

run = Run(seconds=32, saves=1500, users=1200, projects=20)
run.tables = '[[fault]]\nat_s = 3\ndo = "slow_leader"\ntarget = { role = "leader", count = 1 }'
if not control:
    run.stalls = [(r"^[a-z]+-[ps]\d|desks(bos|ham|ber|lis)", 40, 0.3, 0, 32)]
saves = [it for it in run.operations() if it.kind == "save"]
refused = sum("too busy" in it.error for it in saves)
usual = median([it.ms for it in saves if it.is_answered])
# A median of a second would mean that this machine cannot carry the load.
end(
    2 if usual > 1000 else 1 if refused > len(saves) / 1000 else 0,
    f"{refused} of {len(saves)} saves were refused as too busy. The others' median excess was {usual:.0f} ms",
)

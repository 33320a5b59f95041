#!/bin/bash
# marks: timing; needs: keel-sim
# Replays one simulated storm, in which a member never ends its replay.
said=$(keel-sim --faults disasters --seed 92 2>&1 | tail -1 | cut -c1-200)
echo "$said"
[[ $said = "seed 92, "* ]] || exit 2
[[ $said != *"BROKEN honest members vote again"* ]]

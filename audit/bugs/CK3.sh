#!/bin/bash
# marks: timing; needs: keel-sim
# Replays one simulated storm, which ends with a power cut beside three liars.
said=$(keel-sim --faults upgrades --seed 617 2>&1 | tail -1 | cut -c1-200)
echo "$said"
[[ $said = "seed 617, "* ]] || exit 2
[[ $said != *"BROKEN what is saved can be read"* ]]

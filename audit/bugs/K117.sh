#!/bin/bash
# marks: timing slow; needs: cargo
# In this simulated disaster, `recover` gives up twice during a copy of about 70 s. --control takes the next seed.
seed=12400213; [ "$1" != --control ] || seed=12400214
cd "$KEEL_REPO" || exit 2
said=$(cargo xtask sim --faults disasters --from $seed --seeds 1 2>&1) && exit 0
grep "a recovery ends" <<< "$said" || exit 2
exit 1

#!/bin/bash
# marks: timing slow; needs: cargo
# Plants the survivor. A first build may take too long, and the next run goes on with it.
# --control plants a bug that is caught.
cd "$KEEL_REPO" || exit 2
[ "$1" = --control ] && name=refused-read-never-pauses || name=dropped-child-rings-log-is-replayed-as-one
said=$(cargo xtask mutants $name); code=$?; echo "$said"
grep -q "^$name  *SURVIVED" <<< "$said" && exit 1
[ $code = 0 ] || exit 2

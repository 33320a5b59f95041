#!/bin/bash
# marks: timing; needs: root /dev/fuse
# shellcheck disable=SC1091,SC2154,SC2086
# Two sites claim one job by renaming its folder. With --control the folder has a marker, as after `cp -r`.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
bob() { KEEL_HOME=$PWD/bob keel "$@"; }
must keel admin invite bob --yes; must bob login bob.invite --site singapore; must keel share demo bob --right write
mkdir job; echo x > job/x; N=20
for i in $(seq $N); do
  if $trigger; then keel cp job/x keel://demo/t$i/job/x; else keel cp -r job keel://demo/t$i/job; fi &
  keel cp job/x keel://demo/t$i/keep &
done; wait
must keel mount -b keel://demo a; must bob mount -b keel://demo b
both=$(python3 - $N <<'P'
import os, sys, time, threading
both = 0
for i in range(1, int(sys.argv[1]) + 1):
    won = []
    def claim(m):
        try: os.rename(f"{m}/t{i}/job", f"{m}/t{i}/{m}"); won.append(m)
        except OSError: pass
    for m in "ab": os.listdir(f"{m}/t{i}/job")
    first = threading.Thread(target=claim, args="b"); first.start()
    time.sleep(i * 0.06); claim("a"); first.join()
    both += len(won) == 2
print(both)
P
)
keel unmount a; bob unmount b
[ -n "$both" ] || say 2 "cannot tell"
[ "$both" = 0 ] && say 0 RIGHT
say 1 "BUG: both renames succeeded, $both times of $N"

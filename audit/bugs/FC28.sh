#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# The first job runs in no container.
$trigger && set -- --host
mkdir out; : > id
for job in 1 2; do
  $trigger || printf '%032d\n' "$job" > id
  if [ "$1$job" = --host1 ]; then dir=out; else dir=job$job; mkdir "$dir"; fi
  echo "result $job" > "$dir/r$job"; echo "of job $job" > "$dir/summary"
  unshare -m bash -c 'mount --bind id /etc/machine-id && { [ "$1" = out ] || mount --bind "$1" out; } || exit 99
    keel sync --delete out keel://demo/res' - "$dir"
  code=$?; [ "$code" != 99 ] || say 2 "cannot tell: no bind mount"
  inode[job]=$(stat -c %i "$dir"); echo "> job $job: inode ${inode[job]}, exit code $code"
  [ "$dir" = out ] || rm -r "$dir"
done
echo "> Keel has: $(keel ls keel://demo/res/ | xargs)"
got=$(keel cat keel://demo/res/summary) || say 2 "cannot tell: no summary"
[ "$got" = "of job 1" ] || say 1 "BUG: the summary is now '$got'"
[ -n "$1" ] || [ "${inode[1]}" = "${inode[2]}" ] || say 2 "cannot tell: the inode was not used again"
say 0 RIGHT

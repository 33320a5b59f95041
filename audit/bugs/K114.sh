#!/bin/bash
# marks: timing
# `project restore` runs while an earlier one's request is on its way. With --control the earlier one has ended.
# That one is left to run here, since a kill would have to come just after it has sent the request.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
for delay in $(seq 0.01 0.01 0.40); do
  name=reef-${delay/./-}
  must keel project create $name; must keel cp - keel://$name/a <<< kept; must keel rm keel://$name/a
  must aws s3api delete-bucket --bucket $name
  keel project restore $name & if $trigger; then sleep $delay; else wait; fi
  keel project restore $name 2> error; code=$?; wait
  [ $code = 4 ] && grep -q 'another project' error && say 1 "$(head -1 error)"
done
say 0 "no restore said that another project has the name"

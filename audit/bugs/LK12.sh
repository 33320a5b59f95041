#!/bin/bash
# marks: timing
# shellcheck disable=SC1091,SC2154
# A drop box refuses many uploads under a name that is taken, and is then sent a file that fits. The control sends two.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
box=$(keel link create keel://demo/in/ --right add --limit 1MB --web "$KEEL_LAB_URL")
must keel cp - keel://demo/in/data <<< taken
tries=2; $trigger && tries=60
for _ in $(seq $tries); do
  head -c 900000 /dev/urandom > file
  curl -s -m 4 -T file "${box%/}/data" || break
done
head -c 800000 /dev/urandom > file
curl -fs -m 25 -T file "${box%/}/new" && say 0 "the file is saved"
say 1 "the box shows room, and takes no file"

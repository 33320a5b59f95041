#!/bin/bash
# marks: timing; needs: root
# One site is left, and a member lists her projects from its copy. With --control there is no project of anyone else's.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old a-s; enrol una; enrol wes
una project create p > /dev/null && echo a | una cp - keel://p/a > /dev/null || unsure saving
[ -n "$control" ] || as wes project create other > /dev/null || unsure creating
una ls > /dev/null || unsure listing
sleep 2; stop b-1 c-1 d-1
[ "$(una cat keel://p/a --max-stale 1h)" = a ] || unsure reading
SECONDS=0; una ls --max-stale 1h; ls=$?; echo "keel ls exited with $ls after $SECONDS s"
SECONDS=0; AWS_MAX_ATTEMPTS=1 una run --max-stale 1h -- sh -c 'aws s3 ls --endpoint-url "${AWS_ENDPOINT_URL:?}"' > s3.txt 2>&1; s3=$?
cut -c -250 s3.txt; echo "aws s3 ls exited with $s3 after $SECONDS s"
[ $ls = 0 ] && [ $s3 = 0 ] && exit 0
echo "BUG: someone else's project makes her own list fail"; exit 1

#!/bin/bash
# marks: strict; needs: curl
# Two attempts of ONE DeleteBucket call, with the project made again in between. The second attempt removes the new project, and
# erases its history. Needs curl 7.75 or later. Control: give "control", and there is no second attempt. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0" "$@"
attempt() {
  curl -sS -o /dev/null -w "attempt $1: %{http_code}\n" --aws-sigv4 aws:amz:keel:s3 -u $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY -X DELETE \
    -H x-amz-content-sha256:UNSIGNED-PAYLOAD -H amz-sdk-invocation-id:one-call -H amz-sdk-request:attempt=$1 "$AWS_ENDPOINT_URL/reef"
}
keel project create reef && attempt 1 | grep 204 || exit 2
keel project create reef && echo precious | keel cp - keel://reef/f && keel rm keel://reef/f && keel cat --version 1 keel://reef/f || exit 2
[ "$1" = control ] || attempt 2
keel cat --version 1 keel://reef/f && exit 0
echo "BUG: one call removed two projects, and a version that was to be kept for 30 days is gone"; exit 1

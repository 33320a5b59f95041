#!/bin/bash
# marks: strict; needs: rclone
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, no snapshot is taken.
save() { echo "$1" | must keel cp - keel://demo/d/f; sleep 2; }
must keel project set demo --keep-versions 1 --yes
must aws --endpoint-url "$AWS_ENDPOINT_URL" s3api put-bucket-versioning --bucket demo --versioning-configuration Status=Enabled
save one
if $trigger; then must keel snapshot create demo paper; fi
save two; moment=$(date -u +%FT%TZ); sleep 2; save three; save four
RCLONE_CONFIG=/dev/null rclone copy --s3-provider Other --s3-env-auth --s3-endpoint "$AWS_ENDPOINT_URL" \
  --retries 1 --s3-version-at "$moment" :s3:demo/d out
echo "> rclone exits with $?, and got: $(cat out/f); keel: $(keel cat --at "$moment" keel://demo/d/f 2>&1 | head -1)"
[ "$(cat out/f)" != one ] || say 1 "BUG: bytes that had been replaced before that time"
say 0 "RIGHT: no wrong bytes"

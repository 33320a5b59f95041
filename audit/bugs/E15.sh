#!/bin/bash
# marks: strict; needs: curl
# A project is removed and created again as private while the profile's gateway runs. The gateway then answers 503 for that
# bucket until it is restarted. Needs curl 7.75 or later. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
put() { curl -s -m 20 -X PUT --aws-sigv4 "aws:amz:${AWS_REGION:-us-east-1}:s3" -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
          -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" --data-binary hello -o answer -w '%{http_code}' "$AWS_ENDPOINT_URL/$1/a"; }
renew() {   # the gateway uses the project, which is then removed, and created again with these options
  name=$1; shift
  keel project create $name && [ $(put $name) = 200 ] && keel rm keel://$name/a && keel project rm --erase-history $name && keel project create $name "$@"
}
works() { for _ in $(seq $2); do [ $(put $1) = 200 ] && return; sleep 2; done; false; }
renew control >/dev/null && works control 3 || exit 2
echo "control: made again as a public project, the bucket works at the next try"
renew trial --private >/dev/null && echo hello | keel cp - keel://trial/by-command >/dev/null || exit 2
works trial 35 && exit 0
echo "BUG: after 70 s the gateway still answers: $(sed 's/<Resource.*//; s/.*<Error>//' answer)"; exit 1

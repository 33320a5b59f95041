#!/bin/bash
# marks: strict; needs: curl script
# Five small faults, each with a line of its own. Needs curl 7.75 or later, and `script`. Exits 1 if any shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
bug=0; found() { echo "BUG $*"; bug=1; }

curl -sf -X PUT --aws-sigv4 "aws:amz:${AWS_REGION:-us-east-1}:s3" -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
  -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" --data-binary "precious bytes" "$AWS_ENDPOINT_URL/demo/x/" || exit 2
echo a | keel cp - keel://demo/x/a >/dev/null && keel project create other >/dev/null || exit 2
keel mv -r keel://demo/x keel://other >/dev/null 2>&1 && ! keel cat keel://demo/x/ >/dev/null 2>&1 &&
  [ "$(keel ls -r keel://other)" = a ] && found "1: mv exited 0, and deleted an object of 14 bytes that it did not copy"

keel project create trial --private >/dev/null; head -c 5000000 /dev/urandom > big; keel cp big keel://trial/ >/dev/null || exit 2
checks() { keel cp keel://trial/big keel://trial/$1 && keel certificate export keel://trial/$1 cert && keel certificate check cert --local big; }
checks before >/dev/null || exit 2
keel unshare trial $(keel admin keygen someone.key) >/dev/null || exit 2
checks after >/dev/null || { keel cat keel://trial/after | cmp -s - big && found "2: the certificate of these very bytes is said not to match them"; }

mkdir -p "sent/$(printf 'x\033]0;owned\007')"; keel cp -r sent keel://demo/h >/dev/null && keel cp -r keel://demo/h got >/dev/null || exit 2
script -qc 'cd got; keel cp * keel://demo/back/' /dev/null < /dev/null | grep -q "$(printf '\033]0;owned')" && found "3: a co-writer's escape code reached the terminal"

keel cat keel://demo/missing 2>/dev/full; code=$?
[ $code = 101 ] && found "4: with its log on a full disk, keel panics, and exits 101 in place of 3"

seq 1000 > numbers; keel cp numbers keel://demo/ >/dev/null && keel cp keel://demo/numbers /dev/stdout | cmp -s - numbers || exit 2
keel cp keel://demo/numbers /dev/fd/1 > copy && ! cmp -s copy numbers && found "5: cp exited 0, and its copy begins: $(head -c 40 copy)"
exit $bug

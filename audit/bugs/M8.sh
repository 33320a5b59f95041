#!/bin/bash
# marks: strict; needs: curl
# A bulk delete names a1 and carries that body's Content-MD5 and CRC32, both signed. On the way the body becomes one that names a2.
# The gateway deletes a2. Control: the same damage to a PUT is refused. Needs curl 7.75 or later, and python3. Exits 1 if a2 is deleted.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0" "$@"
s3() { curl -sS -w ' [%{http_code}]\n' --aws-sigv4 aws:amz:keel:s3 -u $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY -H x-amz-content-sha256:UNSIGNED-PAYLOAD "${@:2}" "$AWS_ENDPOINT_URL/demo$1"; }
body() { echo -n "<Delete><Object><Key>$1</Key></Object></Delete>"; }
digest() { body a1 | python3 -c "import sys, base64, hashlib, zlib; b = sys.stdin.buffer.read(); print(base64.b64encode($1).decode())"; }
bug=0
for header in "content-md5:$(digest 'hashlib.md5(b).digest()')" "x-amz-checksum-crc32:$(digest 'zlib.crc32(b).to_bytes(4, "big")')"; do
  echo "--- $header"; echo precious | keel cp - keel://demo/a2 >/dev/null || exit 2
  s3 /control -X PUT -H $header -H content-type:text/xml -d "$(body a2)" | grep BadDigest || exit 2
  s3 '?delete=' -X POST -H $header -H content-type:text/xml -d "$(body a2)"
  keel cat keel://demo/a2 || { echo "BUG: a file was deleted that the signed request did not name"; bug=1; }
done
exit $bug

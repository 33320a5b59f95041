#!/bin/bash
# marks: timing; needs: curl
# In a project that has split, the gateway is killed during the first PutBucketVersioning(Enabled). From then on a member who is no owner
# reads "Suspended", which nobody set, while `keel project show` says "enabled", and the second ring acts as if it had never been enabled.
# Needs curl 7.75 or later. Control: give "control", and nothing is killed. Exits 1 if the member reads "Suspended".
[ -z "$INSIDE" ] && INSIDE=1 exec keel-lab up --site boston -- bash "$0" "$@"
cd "$(mktemp -d)" || exit 2; trap 'kill $(jobs -p) 2>/dev/null; rm -rf "$PWD"' EXIT; admin="--yes --key $KEEL_HOME/administrator.key"; owner=$KEEL_HOME
keel admin invite una $admin >/dev/null && KEEL_HOME=$PWD/una keel login una.invite >/dev/null && keel share demo una --right write >/dev/null &&
  keel admin split --at demo/m $admin >/dev/null || exit 2
gateway() {    # Starts a gateway for this profile.
  rm -f vars; KEEL_HOME=$1 keel s3 --listen 127.0.0.1:0 > vars 2>&1 & job=$!
  for _ in $(seq 100); do grep -q AWS_SECRET vars 2>/dev/null && break; sleep 0.1; done; eval "$(grep -o 'export AWS_.*' vars)"
}
s3() { curl -sS --aws-sigv4 aws:amz:keel:s3 -u $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY -H x-amz-content-sha256:UNSIGNED-PAYLOAD "${@:2}" "$AWS_ENDPOINT_URL/demo$1"; }
enable() { s3 '?versioning=' -X PUT -d '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>'; }
for delay in $(seq 0.1 0.1 2); do    # The gateway is killed ever later, until the first ring has taken the change.
  gateway $owner; s3 '?location=' >/dev/null
  if [ "$1" = control ]; then enable; else enable 2>/dev/null & sleep $delay; fi
  { kill -9 $job; wait $job; } 2>/dev/null; sleep 1; keel project show demo | grep -q 'versioning *enabled' && break
done
sleep 10; keel project show demo | grep -i 'versioning\|warning'; gateway $PWD/una
for key in a z; do for text in one two; do s3 /$key -X PUT -d $text; done; done
echo "versions that S3 lists after two puts of each: $(s3 '?versions=' | grep -o '<Key>[^<]*' | cut -c6- | xargs)"
state=$(s3 '?versioning=' | grep -o '<Status>[^<]*'); echo "the member reads: $state"
case $state in *Suspended) echo "BUG: nobody ever suspended versioning"; exit 1;; *Enabled) exit 0;; *) exit 2;; esac

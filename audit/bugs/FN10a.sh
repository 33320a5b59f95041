#!/bin/bash
# marks: timing; needs: root $KEEL_EARLIER
# shellcheck disable=SC1091,SC2086,SC2154,SC2016
# The release in $KEEL_EARLIER must have snapshots. Under it, a project that had one is erased.
# With --control it is removed after the upgrade.
new=$PATH; PATH=${KEEL_EARLIER:?}:$PATH; export AWS_EC2_METADATA_DISABLED=true
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
s3() { una run -- sh -c 'aws --endpoint-url "$AWS_ENDPOINT_URL" s3 "$@"' sh "$@" || unsure "aws $*"; }
found $old; enrol una; enrol bo; s3 mb s3://survey
{ echo final | una cp - keel://survey/table && una snapshot create survey paper && una snapshot rm survey paper; } || unsure snapshot
[ "$1" = --control ] || { una rm keel://survey/table && una project rm --erase-history --yes survey; } || unsure removing
stop $old; PATH=$new; start $old; well; sleep 15
[ "$1" != --control ] || { una rm keel://survey/table && una project rm --erase-history --yes survey; } || unsure removing
as bo project create survey; code=$?
[ $code != 4 ] || { echo "RIGHT: the name is kept"; exit 0; }
echo other | as bo cp - keel://survey/table || unsure saving
as bo snapshot create survey paper || { echo "RIGHT: the snapshot's name is kept"; exit 0; }
echo "BUG: survey@paper/table gave 'final', and now gives '$(as bo cat keel://survey@paper/table)'"; exit 1

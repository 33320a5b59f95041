#!/bin/bash
# marks: strict; needs: root
# With --control the project keeps its name.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
again() { KEEL_HOME=$top/again keel "$@"; }
must() { "$@" >>log 2>&1 || { tail -3 log; unsure "$*"; }; }
delete_bucket() { $1 run python3 -c 'import boto3, os, sys; e = os.environ
boto3.client("s3", endpoint_url=e["AWS_ENDPOINT_URL"], aws_access_key_id=e["AWS_ACCESS_KEY_ID"],
    aws_secret_access_key=e["AWS_SECRET_ACCESS_KEY"], region_name="keel").delete_bucket(Bucket=sys.argv[1])' "$2"; }
[ "$1" = --control ] && name=trial || name=trial-old
echo "7 of 9" > result
must una project create trial --private; must una cp result keel://trial/; must una rm keel://trial/result; must delete_bucket una trial
must una project restore trial --as $name; must una restore -r keel://$name; must una cat keel://$name/result
must una back-up-key una.key; rm -r una; must again login --backup una.key
again project show $name >/dev/null; shown=$?
again project accept $name --unchecked; accepted=$?
again cat keel://$name/result; read=$?; [ $read = 5 ] && unsure cat
echo "from the backup of the only owner's key, show exited with $shown, accept --unchecked with $accepted, and cat with $read"
[ $read = 0 ]

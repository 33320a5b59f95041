#!/bin/bash
# marks: timing; needs: root
# With --control the other files are in another project.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una; enrol eve
eve() { KEEL_HOME=$top/eve keel "$@"; }
must() { "$@" >>log 2>&1 || { tail -3 log; unsure "$*"; }; }
must una project create study; must una project create apart
[ "$1" = --control ] && place=apart || place=study
echo positive > ./test; echo "an abstract" > abstract
must una run python3 -c 'import boto3, os, sys; e = os.environ
s3 = boto3.client("s3", endpoint_url=e["AWS_ENDPOINT_URL"], aws_access_key_id=e["AWS_ACCESS_KEY_ID"],
    aws_secret_access_key=e["AWS_SECRET_ACCESS_KEY"], region_name="keel")
for n in range(8):
    s3.put_object(Bucket=sys.argv[1], Key=f"samples/{n}", Body=b"dose %04d\n" % (n * 37 + 11), Metadata={"patient": f"HIDDEN-NAME-{n}"})' $place
must una cp abstract keel://study/public/abstract; must una certificate export keel://study/public/abstract abstract.cert
# All that follows has only the certificate's file.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$KEEL_REPO/spec python3 - > said <<'END' || unsure reading
import re
from primitives import blake3
body = bytes.fromhex("".join(open("abstract.cert").read().split()[3:]))
print(len(re.findall(rb"HIDDEN-NAME-\d", body)), sum(blake3(b"dose %04d\n" % n) in body for n in range(500)))
END
read -r labels contents < said
echo "the certificate of public/abstract gave the labels of $labels other files, and by guessing the bytes of $contents"
[ "$labels $contents" = "0 0" ]

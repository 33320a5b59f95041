#!/bin/bash
# marks: strict; needs: root /dev/fuse s3fs
# A drop box's holder saves a file with one label. In the owner's s3fs-fuse mount it is a symbolic link out of the box.
# The control gives another label.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
command -v s3fs > /dev/null || say 2 "cannot tell: no s3fs"
must keel cp - keel://demo/secret/pay.csv <<< SECRET
must keel cp - keel://demo/inbox/first <<< first
must keel link open "$(keel link create keel://demo/inbox/ --right add --web "$KEEL_LAB_URL")" holder
label=sample; $trigger && label=permissions
if ! printf ../secret/pay.csv | KEEL_HOME=$PWD/holder keel cp --metadata $label=41471 - keel://demo/inbox/data.csv; then
  $trigger && say 0 "the label is refused"; say 2 "cannot tell: the drop box takes nothing"
fi
mkdir m
AWS_EC2_METADATA_DISABLED=true AWSACCESSKEYID=$AWS_ACCESS_KEY_ID AWSSECRETACCESSKEY=$AWS_SECRET_ACCESS_KEY \
  s3fs demo m -f -o "url=$AWS_ENDPOINT_URL,use_path_request_style,endpoint=keel" > s3fs.log 2>&1 &
trap 'umount -l m' EXIT
for _ in $(seq 50); do mountpoint -q m && break; sleep 0.2; done
must mountpoint -q m
echo "> $(ls -l m/inbox/data.csv)"
got=$(cat m/inbox/data.csv); echo "> the owner reads inbox/data.csv: $got"
echo processed > m/inbox/data.csv
now=$(keel cat keel://demo/secret/pay.csv) || say 2 "cannot tell: no read"
echo "> after she writes inbox/data.csv, secret/pay.csv has: $now"
[ "$got" = SECRET ] || [ "$now" != SECRET ] && say 1 "the holder's file is a link out of the drop box"
say 0 "it is a plain file"

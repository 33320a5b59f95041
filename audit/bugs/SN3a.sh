#!/bin/bash
# marks: strict
# S3 lists the versions of a file whose first one only a snapshot keeps. With --control the history keeps it too.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
! $trigger || must keel project set demo --keep-versions 0 --yes
must keel cp - keel://demo/f <<< first; must keel snapshot create keel://demo paper; must keel cp - keel://demo/f <<< second
must keel cat --version 1 keel://demo/f
must aws s3api list-object-versions --bucket demo --prefix f --query 'length(Versions)' > count
[ "$(cat count)" = 2 ] && say 0 "S3 lists both versions"
say 1 "S3 lists $(cat count) of the 2 versions that Keel keeps"

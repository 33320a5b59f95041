#!/bin/bash
# marks: strict; needs: root
# mv -r gives an existing folder the source's permissions. --control uses cp -r.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
mkdir -m 700 patients; mkdir -m 755 incoming; echo x >patients/x; echo y >incoming/y
keel cp -r patients keel://demo/patients; keel cp -r incoming keel://demo/incoming
code=0
if [ "$CONTROL" ]; then keel cp -r keel://demo/incoming keel://demo/patients
else keel mv -r --if-absent keel://demo/incoming keel://demo/patients || code=$?; fi
case $code in 0|2|4) ;; *) exit ;; esac
keel cp -r keel://demo/patients back; mode=$(stat -c %a back)
[ "$mode" != 700 ] || say 0 the folder still has mode 700
say 1 "mv -r --if-absent exited with $code, and the folder of mode 700 now has $mode"

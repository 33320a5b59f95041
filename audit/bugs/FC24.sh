#!/bin/bash
# marks: strict
# A label is set at the destination, and the source is deleted. With --control the mode is changed instead.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
echo x > x; for name in a b c d; do must keel cp x keel://demo/from/$name; done
must keel sync keel://demo/from keel://demo/to
if [ "$CONTROL" ]; then chmod 600 x; must keel cp x keel://demo/to/a; else must keel cp --metadata sample=theirs x keel://demo/to/a; fi
must keel rm keel://demo/from/a
keel sync --delete keel://demo/from keel://demo/to; code=$?
keel stat keel://demo/to/a
case $? in 0) say 0 "the file is left alone; exit code $code";; 3) say 1 "the relabelled file is deleted; exit code $code";; esac

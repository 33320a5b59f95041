#!/bin/bash
# marks: strict; needs: root
# publish calls files unchanged though Keel lacks their permissions. --control publishes into an empty folder.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
mkdir -p release/staff; echo run >release/run.sh; echo names >release/staff/list
chmod 755 release/run.sh; chmod 600 release/staff/list; chmod 700 release/staff
[ "$CONTROL" ] || for f in run.sh staff/list; do keel cp - keel://demo/release/$f <release/$f; done
said=$(keel publish release keel://demo/release)
lines=$(keel diff keel://demo/release release | wc -l)
keel cp -r keel://demo/release back
got=$(stat -c %a back/run.sh back/staff back/staff/list | xargs)
[ "$got" != "755 700 600" ] || say 0 the modes came back as $got
say 1 "modes 755 700 600 came back as $got; diff printed $lines lines; $said"

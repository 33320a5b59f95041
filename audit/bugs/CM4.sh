#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
mkdir up; echo same > up/a; echo same > up/b; chmod 600 up/a up/b; touch -d 2020-01-01 up/a up/b
must keel sync up keel://demo/f; must keel sync keel://demo/f down
if $trigger; then ln -f down/a down/b; ln down/a outside; else cp -p down/a outside; fi
must keel sync keel://demo/f down
chmod 666 up/a; touch -d 2021-01-01 up/a; must keel sync up keel://demo/f
keel sync keel://demo/f down; code=$?
got=$(stat -c %a down/b) out=$(stat -c %a outside)
[ $code = 0 ] && [ "$got$out" != 600600 ] && say 1 "sync exits with 0, but down/b has mode $got (600 in Keel), and a file outside the folder has $out (it had 600)"
[ $code = 0 ] || [ $code = 4 ] || say 2 "cannot tell: sync exits with $code"
say 0 "only down/a was changed"

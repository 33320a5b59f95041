#!/bin/bash
# marks: strict; needs: root
# A save that names no mode drops the file's mode. --control saves a file of mode 600.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
mkdir conf; echo one >conf/token; chmod 600 conf/token
keel sync conf keel://demo/conf
if [ "$CONTROL" ]; then echo two >new; chmod 600 new; keel cp new keel://demo/conf/token
else echo two | keel cp - keel://demo/conf/token; fi
keel sync keel://demo/conf conf; keel sync keel://demo/conf second
[ "$(cat conf/token second/token | xargs)" = "two two" ]
got=$(stat -c %a conf/token second/token | xargs)
[ "$got" != "600 600" ] || say 0 both copies have mode 600
say 1 "the file had mode 600; the first copy and a new download now have $got"

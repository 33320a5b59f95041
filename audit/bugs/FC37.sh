#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2154
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, the folder is Bob's own.
chmod 755 .; cp -r "$KEEL_HOME" bob; chown -R 2001 bob
# Bob's own group is 100. He and Alice (2002) are both in the group 3000.
bob() { KEEL_HOME=$PWD/bob HOME=$PWD/bob setpriv --reuid 2001 --regid 100 --groups 3000 "$@"; }
mkdir -p up/sub; chmod 775 up/sub; echo 1 > up/sub/f; cp -a up shared; chmod 775 shared
if $trigger; then chown -R 2002:3000 shared; else chown -R 2001:3000 shared; fi
must keel sync up keel://demo/s; must bob keel sync keel://demo/s shared
chmod 700 up/sub; must keel sync up keel://demo/s
said=$(bob keel sync keel://demo/s shared) || say 0 "RIGHT: the sync failed"
must bob touch shared/sub/new; bob keel sync shared keel://demo/s
must keel cp -r keel://demo/s out
[ "$(stat -c %a out/sub)" = 700 ] || say 1 "BUG: the download said '$said', and the next upload changed Keel's 700 to $(stat -c %a out/sub)"
say 0 RIGHT

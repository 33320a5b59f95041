#!/bin/bash
# marks: strict; needs: curl
# A folder with a link has no marker, and goes with its last file. The control deletes it with `keel rm -r`.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
export KEEL_WEB=${KEEL_WEB_URL%%/?token*} no_proxy=127.0.0.1
mkdir notes; echo confidential > notes/carla
must keel cp - keel://demo/paper/draft <<< draft
link=$(keel link create keel://demo/paper/) || say 2 "cannot tell: no link"
if $trigger; then keel rm keel://demo/paper/draft; else must keel rm -r --yes keel://demo/paper; fi
keel ls keel://demo/ | grep -qx paper/ && say 0 "OK: the folder is still listed"
keel cp -r notes keel://demo/paper || say 0 "OK: the copy was refused"
[ "$(curl -sf "${link}carla")" != confidential ] || say 1 "BUG: the old link reads the folder that has taken its name"
say 0 "OK: the link reads nothing of it"

#!/bin/bash
# marks: strict; needs: curl
# A folder with a link is renamed on a disk, and another takes its name later. A sync follows each. A refusal is right too.
# With --control `keel mv` renames the first.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
export KEEL_WEB=${KEEL_WEB_URL%%/?token*} no_proxy=127.0.0.1
mkdir -p work/paper work/appraisals; echo draft > work/paper/draft; echo confidential > work/appraisals/carla
must keel sync work keel://demo/work
link=$(keel link create keel://demo/work/paper/) || say 2 "cannot tell: no link"
[ "$(curl -sf "${link}draft")" = draft ] || say 2 "cannot tell: the link does not work"
$trigger || must keel mv -r --yes keel://demo/work/paper keel://demo/work/paper-2026
mv work/paper work/paper-2026; keel sync --delete --yes work keel://demo/work || say 0 "OK: the sync was refused"
mv work/appraisals work/paper; keel sync --delete --yes work keel://demo/work || say 0 "OK: the sync was refused"
[ "$(curl -sf "${link}carla")" != confidential ] || say 1 "BUG: the old link reads the folder that has taken its name"
say 0 "OK: the link reads nothing of it"

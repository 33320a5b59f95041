#!/bin/bash
# marks: strict; needs: root
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
found a-1 b-1 c-1 d-1; enrol una; cp -a una laptop    # A second profile of Una's, which has used no name yet.
{ una project create survey && echo 1 | una cp - keel://survey/f && una rm keel://survey/f; } > /dev/null || unsure project
if [ -z "$control" ]; then    # The trigger: she removes the project by mistake, and restores it herself.
  AWS_EC2_METADATA_DISABLED=true una run -- aws s3api delete-bucket --bucket survey || unsure removing
  una project restore survey || unsure restoring
fi
cp -a laptop node; AWS_EC2_METADATA_DISABLED=true as node run -- aws s3api create-bucket --bucket survey
as laptop project create survey; code=$?
as laptop ls keel://survey || unsure "the project cannot be used"
[ $code = 4 ] && { echo "BUG: her own project is called another's"; exit 1; }
[ $code = 0 ] || unsure "exit code $code"; echo RIGHT

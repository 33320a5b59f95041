#!/bin/bash
# marks: strict
# An S3 tool creates a private project, whose only key is then in one profile. With --control `keel` creates it.
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
keel admin private-by-default on --yes > /dev/null || unsure "the order failed"; sleep 2
if [ "$1" = --control ]; then una project create trial --recovery-key trial.recovery; else una run -- aws s3 mb s3://trial; fi 2> error
una project show trial > shown; code=$?; cat error shown
[ $code = 3 ] && grep -q CreateBucket error && { echo "RIGHT: the gateway refuses"; exit 0; }
grep -qi private shown || unsure "the project is not private"
grep -qi '(recovery key\|recovery key  ' shown && { echo "RIGHT: the project has a recovery key"; exit 0; }
echo "BUG: the tool created a private project with no recovery key"; exit 1

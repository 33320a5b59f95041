#!/bin/bash
# marks: timing
# Three of five administrators revoke Eve, and all servers are restored. Of those three only Bo, who signed second, signs the recovery.
# With --control he signed last.
# shellcheck disable=SC1091,SC2015,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
threshold=3 more_admins=; for n in bo cy di ed; do more_admins+=", \"$(as $n admin keygen)\""; done; found $old
for n in bo cy di ed; do as $n login keel-servers/founding.keel --site a > /dev/null || unsure login; done
order() {    # WHO SIGNERS ARGUMENTS: the signers sign each file that the command names.
  : > said; as $1 admin "${@:3}" --yes >> said 2>&1 & local job=$! seen=0 files
  while kill -0 $job 2> /dev/null; do sleep 0.3; mapfile -t files < <(grep -o '/[^ ]*/orders/.*\.keel' said)
    (( ${#files[@]} > seen )) || continue
    for n in $2; do as $n admin sign ${files[seen]} --yes $extra > signed 2>&1 || { tail -3 signed; unsure signing; }; done; seen=$((seen + 1))
  done; wait $job; }
order admin "bo cy" invite eve && as eve login eve.invite > /dev/null && as eve project create p > /dev/null && echo secret | as eve cp - keel://p/f > /dev/null || unsure set-up
signers="bo cy"; [ "$1" != --control ] || signers="cy bo"
back_up; order admin "$signers" revoke eve || unsure revoking
restore; extra="--lost ${old// /,}"
order di "bo ed" recover || { tail said; unsure "the recovery failed"; }
as eve accept-loss > /dev/null 2>&1; as eve cat keel://p/f || { echo "RIGHT: Eve is still revoked"; exit 0; }
echo "BUG: the revoked user reads again, though a signer of the recovery had signed the revocation"; exit 1

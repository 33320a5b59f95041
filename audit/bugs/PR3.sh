#!/bin/bash
# marks: strict
# A profile of a link syncs a folder, and again after the owner has changed one file and added one.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
export KEEL_WEB=${KEEL_WEB_URL%%/?token*} no_proxy=127.0.0.1
put() { must keel cp - "keel://demo/set/$1" <<< "$2"; }
put a one; put b one
must keel link open "$(keel link create keel://demo/set/)" reader
KEEL_HOME=$PWD/reader must keel sync keel://demo/set copy
$trigger && put a two
put c new
for option in "" "" --force --discard; do
  KEEL_HOME=$PWD/reader keel sync $option keel://demo/set copy > said 2>&1; code=$?
  echo "> sync $option: exit code $code. $(tail -n 1 said)"
  [ $code = 0 ] && break
done
[ -z "$option" ] && [ $code = 0 ] && [ "$(cat copy/a)" = "$(keel cat keel://demo/set/a)" ] && [ -e copy/c ] && say 0 "right: the copy is up to date"
say 1 "BUG: the link's holder cannot update her copy"

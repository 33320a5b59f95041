#!/bin/bash
# marks: strict
# shellcheck disable=SC1091,SC2154
# A guest moves a folder that has a symbolic link to another ring. The control's folder has none.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel admin invite guest --yes
KEEL_HOME=guest must keel login guest.invite
mkdir d; echo a > d/a; echo z > d/z
$trigger && ln -s a d/m
must keel cp -r d keel://demo/w/d
must keel share keel://demo/w/ guest --right write
must keel admin split --at demo/w/e --yes
KEEL_HOME=guest keel mv -r keel://demo/w/d keel://demo/w/f
[ "$(keel ls keel://demo/w/ | wc -l)" = 2 ] && say 1 "the folder is in two places"
say 0 "the folder is in one place"

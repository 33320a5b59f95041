#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
mkdir -p a b/build; echo program > a/build; echo other > b/build/f
name=run.txt; $trigger && name=run.log
echo old | must keel cp - "keel://demo/sync/build/$name"
keel sync --exclude '*.log' a keel://demo/sync; echo "> sync's exit code: $?"
$trigger || mv b/build b/other
keel cp -r a b keel://demo/cp/; echo "> cp's exit code: $?"
bad=
for tool in sync cp; do
  names=$(keel ls -r "keel://demo/$tool/"); echo "> Keel has: $(xargs <<< "$names")"
  [ -z "$names" ] || keel cp -r "keel://demo/$tool" "back-$tool" || bad+=" $tool"
done
[ -z "$bad" ] || say 1 "BUG: a file and a folder share a name, and the download fails, after:$bad"
say 0 RIGHT

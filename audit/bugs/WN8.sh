#!/bin/bash
# marks: strict
# `verify --local` of a file of mode 600, which Keel has with no mode. With --control its mode is 644.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
mkdir data; echo secret > data/a; ! $trigger || chmod 600 data/a
must keel cp - keel://demo/data/a <<< secret
keel verify -r --local data keel://demo/data; code=$?
must keel cp -r keel://demo/data back; modes=$(stat -c %a data/a back/a | uniq | xargs)
[[ $code = 0 && $modes = *' '* ]] && say 1 "verify exits with 0, and the modes here and after a download are $modes"
[[ $code = [07] ]] && say 0 "verify exits with $code, and the modes are $modes"

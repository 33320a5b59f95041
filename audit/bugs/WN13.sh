#!/bin/bash
# marks: strict
# `keel s3 --public` is given a private project, with no --yes. With --control it is given another project.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create trial --private --recovery-key rk; must keel cp - keel://trial/a <<< secret
keel s3 --listen 127.0.0.1:0 --public keel://$($trigger && echo trial || echo demo) > said & gateway=$!
for _ in $(seq 300); do
  url=$(grep -om1 'http://127[0-9.:]*' said) && break
  kill -0 $gateway || { wait $gateway; [ $? = 2 ] && say 0 "the gateway asks first"; exit; }; sleep 0.1
done
must curl -s --noproxy '*' -o got $url/trial/a; kill $gateway
grep -qx secret got && say 1 "a stranger reads the private file, and nobody was asked"
say 0 "a stranger cannot read the private file"

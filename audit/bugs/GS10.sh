#!/bin/bash
# marks: strict
# shellcheck disable=SC1091,SC2154
# The holder of a withdrawn link lists the cluster's projects. The control has no link.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
must keel project create unannounced
if $trigger; then
  url=$(keel link create keel://demo/hello.txt)
  must keel link open "$url" holder
  must keel link rm demo "$url"
fi
KEEL_HOME=holder keel project ls | grep -q unannounced && say 1 "she lists every project"
say 0 "she lists no project"

#!/bin/bash
# marks: strict; needs: curl
# The page that shows a new link is reloaded, which sends its form again. With --control it is not.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
source "$KEEL_REPO/audit/bugs/site.sh" || exit 2
must keel cp - keel://demo/paper/draft <<< draft
make_link() { web -d "right=read&days=30" "$projects/demo/share?path=paper/"; }
status=$(make_link)
# After a redirect, a browser reloads only the page to which it was sent.
if $trigger && [ "$status" = 200 ]; then make_link > /dev/null; fi
case $(keel --json link ls demo | wc -l) in
  1) say 0 "OK: there is one link";;
  2) say 1 "BUG: the reload has made a second live link";;
  *) say 2 "cannot tell: status $status";;
esac

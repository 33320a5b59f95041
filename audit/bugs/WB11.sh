#!/bin/bash
# marks: strict; needs: curl
# One file of a folder is renamed and one deleted. The folder is then deleted, and restored at the site.
# With --control only the folder is deleted.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
source "$KEEL_REPO/audit/bugs/site.sh" || exit 2
for name in draft scrap; do must keel cp - "keel://demo/paper/$name" <<< "$name"; done
if $trigger; then must keel mv keel://demo/paper/draft keel://demo/paper/final; must keel rm --yes keel://demo/paper/scrap; fi
before=$(keel ls keel://demo/paper/ | xargs)
must keel rm -r --yes keel://demo/paper
page="$projects/demo/restore-folder?path=paper/"
[ "$(web "$page")" = 200 ] || say 2 "cannot tell: no question"
[ "$(web -X POST "$page&$(grep -o 'contents=[0-9a-f]*' answer)")" = 303 ] || say 2 "cannot tell: the restore failed"
after=$(keel ls keel://demo/paper/ | xargs)
[ "$after" = "$before" ] || say 1 "BUG: the folder had [$before], and is restored with [$after]"
say 0 "OK: the folder is as it was"

#!/bin/bash
# marks: strict; needs: root setpriv
# Another user of the machine makes the hidden draft file in advance, in a folder that both may write to. A download of a
# file with mode 600 then writes into that user's file. Needs root, only to play two users. Exits 1 if the bug shows.
[ "$(id -u)" = 0 ] && command -v setpriv >/dev/null || exit 2
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
chmod 755 .; mkdir -m 2775 lab; chgrp 5000 lab; cp "$(command -v keel)" keel
victim() { setpriv --reuid 5001 --regid 5000 --clear-groups env KEEL_HOME=$PWD/victim ./keel "$@"; }
other() { setpriv --reuid 5002 --regid 5000 --clear-groups "$@"; }
echo "patient 7 tested positive" > secret; chmod 600 secret
keel project create trial --private >/dev/null && keel cp secret keel://trial/ >/dev/null || exit 2
cp -r "$KEEL_HOME" victim; chown -R 5001 victim

victim cp keel://trial/secret lab/ >/dev/null || exit 2
other cat lab/secret 2>/dev/null && exit 2      # the control: the other user cannot read it
rm lab/secret

# The draft's name is the start of the BLAKE3 of the file's name, which `keel stat` works out for us.
printf secret | keel cp - keel://demo/name >/dev/null
hash=$(keel stat keel://demo/name | awk '$1 == "root" { print substr($2, 1, 16) }')
other sh -c "umask 0; : > lab/.keel-$hash.part"
victim cp keel://trial/secret lab/; echo "cp exited with $?"; ls -lnA lab
other grep -rqs "patient 7" lab && { echo "BUG: the other user owns the download, and can read and change it"; exit 1; }
exit 0

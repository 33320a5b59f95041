#!/bin/bash
# marks: strict; needs: root
# fs.mv of a folder loses its folders' modes, and its empty folders. --control uses keel mv -r.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
mkdir -p study/patients study/empty; echo x >study/patients/x; chmod 700 study/patients
keel cp -r study keel://demo/study
if [ "$CONTROL" ]; then keel mv -r keel://demo/study keel://demo/moved
else python3 -c 'import fsspec; fsspec.filesystem("keel").mv("demo/study", "demo/moved", recursive=True)'; fi
keel cp -r keel://demo/ back; mode=$(stat -c %a back/moved/patients)
empty=gone; [ ! -d back/moved/empty ] && [ ! -d back/study/empty ] || empty=there
[ "$mode $empty" != "700 there" ] || say 0 the mode is 700, and the empty folder is there
say 1 "the folder of mode 700 now has $mode, and the empty folder is $empty"

#!/bin/bash
# marks: strict; needs: root
# fs.rm of the folder x/ deletes the file x, and leaves the folder.
# --control gives the file another name.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
found; start $SERVERS; login a
keel project create demo > create.log 2>&1 || { cat create.log; exit 2; }
export SERVER_PIDS="${PID[*]}"
cat > show.py <<'PYTHON'
import sys
import fsspec

fs, name = fsspec.filesystem("keel"), "demo/y" if "--control" in sys.argv else "demo/x"
fs.pipe({name: b"file", "demo/x/a": b"in the folder"})
try:
    fs.rm("demo/x/", recursive=True)
except (ValueError, IsADirectoryError, NotADirectoryError) as error:
    print("refused:", error)
left = fs.find("demo")
print("left after rm of demo/x/:", left)
sys.exit(0 if name in left else 41)
PYTHON
timeout 150 python3 show.py "$@"
case $? in 0) exit 0 ;; 41) exit 1 ;; *) echo "cannot tell"; exit 2 ;; esac

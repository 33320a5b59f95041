#!/bin/bash
# marks: strict; needs: root /dev/fuse
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, the editor starts no search.
must keel mount -b --fresh keel://demo m
must python3 -c '
import os, pathlib, subprocess
def save(text):
    with open("m/notes", "w") as file:
        file.write(text), file.flush(), os.fsync(file.fileno())
save("one")
subprocess.run(["keel", "cp", "-", "keel://demo/notes"], input=b"one BOB", check=True)
if not os.environ["CONTROL"]:
    subprocess.run(["grep", "-r", "anything", "m"])
pathlib.Path("m/notes").write_text("one two")'
keel unmount m; code=$?
must keel cp -r keel://demo out
echo "> unmount exits with $code; $(grep -r one out | tr '\n' ' ')"
grep -rq BOB out || say 1 "BUG: a colleague's save was replaced with no copy"
say 0 RIGHT

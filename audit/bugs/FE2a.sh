#!/bin/bash
# marks: timing; needs: root sqlite3
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import os
from two_sites import CONTROL, mount, sh, verdict
# A job fills a new folder with 60% of the quota, and renames it. An unrelated file is renamed first, except in the control.
assert sh("keel project set lab --quota 5MB --yes")[0] == 0; mount("A")
sh("echo 1 > A/note; sync A"); os.mkdir("A/draft")
for n in range(6):
    with open(f"A/draft/{n}", "wb") as f:
        f.write(os.urandom(500_000))
if not CONTROL: os.rename("A/note", "A/note2")
try: os.rename("A/draft", "A/final"); error = None
except OSError as e: error = e
print("rename:", error, "; sync:", sh("sync A"), os.listdir("A")); verdict(error)
P

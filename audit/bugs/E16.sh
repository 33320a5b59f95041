#!/bin/bash
# marks: timing
# A program writes its results through mmap, as numpy.memmap, LMDB and SQLite can. A sync runs before its last write.
# Every later sync says that the two sides are the same, and a sync from Keel destroys the results. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && INSIDE=1 exec keel demo -- bash "$0"
cd "$(mktemp -d)"; trap 'rm -rf "$PWD"' EXIT
job() { mkdir $1; python3 - $1 <<'END'
import mmap, subprocess, sys, time
folder = sys.argv[1]
with open(f"{folder}/state", "w+b", buffering=0) as file:
    file.truncate(4096)
    mapped = mmap.mmap(file.fileno(), 4096)
    def write(text):
        if folder == "control": file.seek(0); file.write(text)
        else: mapped[:5] = text
    write(b"step1"); time.sleep(3.2)
    subprocess.run(["keel", "sync", folder, f"keel://demo/{folder}"], check=True, stdout=subprocess.DEVNULL)
    write(b"final"); mapped.flush(); mapped.close()
END
}
saved() { keel cat keel://demo/$1/state | head -c 5; }
job control && keel sync control keel://demo/control >/dev/null && [ "$(saved control)" = final ] || exit 2
job run || exit 2
keel sync run keel://demo/run || exit 2
[ "$(saved run)" = final ] && exit 0
echo "BUG: the job has ended. The local file holds '$(head -c 5 run/state)', and Keel '$(saved run)'"
echo colleague | keel cp - keel://demo/run/state >/dev/null; keel sync keel://demo/run run
grep -q final run/state || echo "BUG: a sync from Keel then replaced the only copy, with no conflict"
exit 1

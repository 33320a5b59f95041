#!/usr/bin/env python3
# marks: strict; needs: root
import sys

from demo import control, end, enter, sh

enter()
bugs = []
open("edit.py", "w").write("""import mmap, sys
with open(sys.argv[1], 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapped:
    mapped[:] = mapped[:].upper(); mapped.flush()
""")
open("inner.sh", "w").write(f"""set -e
mkdir memory top; mount -t tmpfs memory memory; mkdir memory/lower memory/upper memory/work memory/plain
mount -t overlay -o lowerdir=memory/lower,upperdir=memory/upper,workdir=memory/work top top
d={"memory/plain" if control else "top"}
printf draft > $d/array; sleep 4; keel sync $d keel://demo/d >&2
{sys.executable} edit.py $d/array; test $(cat $d/array) = DRAFT; keel sync $d keel://demo/d >&2
""")
sh("unshare -m sh inner.sh")
end([] if sh("keel cat keel://demo/d/array").stdout == "DRAFT" else ["the sync succeeded, and Keel has the old bytes"])

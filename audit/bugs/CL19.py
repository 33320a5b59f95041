#!/usr/bin/env python3
# marks: strict; needs: root


import tempfile  # Needs root, for a mount namespace.

from demo import control, end, enter, sh

enter()
sh("echo a | keel cp - keel://demo/gone/a")
with tempfile.TemporaryDirectory() as folder:
    codes = sh(f"""unshare -m bash -ec 'mount -t tmpfs -o size=2m t {folder}; cd {folder}; cp -a $KEEL_HOME p
        keel rm keel://demo/gone/a >&2; set +e; {"" if control else "cat /dev/zero > fill;"} export KEEL_HOME=$PWD/p
        keel du keel://demo/gone >&2; echo $?; keel cp -r keel://demo/gone out >&2; echo $?
        keel ls keel://demo/gone/ >&2; echo $?'""").stdout.split()
assert codes[2] == ("3" if control else "1")
end(
    [
        f"{name} says 'no such folder', which the profile could not record"
        for name, code in zip(("du", "cp -r"), codes[:2], strict=True)
        if code == "3" != codes[2]
    ]
)

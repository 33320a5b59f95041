#!/usr/bin/env python3
# marks: strict; needs: root

from demo import control, end, enter, sh

enter()
bugs = []
sh("mkdir -p keys/a; echo 1 > keys/a/notes; echo 2 > keys/more; echo 3 > keys/most")
sh(
    "echo text > keys/a/trial.recovery"
    if control
    else "keel project create trial --private --recovery-key keys/a/trial.recovery"
)
for way, again in ("publish", "keel publish"), ("sync", "mv keys/a keys/b; keel sync --delete"):
    at = f"keel://demo/{way}"
    sh(f"keel {way} keys {at}; keel cp keys/a/trial.recovery {at}/a/")
    if way == "sync":
        sh(f"rm -r keys; keel sync {at} keys")  # as on her next machine
    sh(f"{again} keys {at}", check=False)
    if "trial.recovery" not in sh(f"keel ls -r {at}").stdout:
        bugs.append(f"{way} deleted the saved key")
end(bugs)

#!/usr/bin/env bash
# marks: strict; needs: root
top=$(mktemp -d) || exit 2
trap 'rm -rf "$top"' EXIT
cd "$top" || exit 2
cat > inside.py <<'PY'
import os, subprocess, sys, fsspec, keel
control, bugs, fs = "--control" in sys.argv, [], fsspec.filesystem("keel")
def sh(command, check=True): return subprocess.run(command, shell=True, check=check, stdout=subprocess.PIPE, text=True).stdout
def run(name, code):
    """Runs a program that writes over a file holding OLD. Gives its exit code, and what the file then holds."""
    url = "keel://demo/" + name
    fs.pipe(url, b"OLD")
    start = f"import fsspec, sys, keel\nfs, U, control = fsspec.filesystem('keel'), {url!r}, {control}\n"
    result = subprocess.run([sys.executable, "-c", start + code], capture_output=True).returncode, fs.cat(url)
    print(name, result[0], result[1][:20])
    return result

sh("mkdir keys; echo 1 > keys/a; echo 2 > keys/b; echo 3 > keys/c")
sh("echo text > keys/trial.recovery" if control else "keel project create trial --private --recovery-key keys/trial.recovery")
for way, again in ("publish", "publish"), ("sync", "sync --delete"):
    at = f"keel://demo/{way}"
    sh(f"keel {way} keys {at} && keel cp keys/trial.recovery {at}/ && keel sync {at} {way}")
    sh(f"mv {way}/trial.recovery {way}/trial-2026.recovery; keel {again} {way} {at}", check=False)
    if ".recovery" not in sh(f"keel ls -r {at}"): bugs.append(way)
print("BUG: " + ", ".join(bugs) if bugs else "RIGHT")
sys.exit(41 if bugs else 0)
PY
keel demo -- python3 inside.py "$@"
case $? in 0) exit 0 ;; 41) exit 1 ;; *) exit 2 ;; esac

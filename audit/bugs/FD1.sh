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

cases = {
"generator": """
def tee(rows):
    with fsspec.open(U, 'w') as f:
        for row in rows: f.write(row); yield row
for row in tee('abcdef'):
    if row == 'c' and not control: raise RuntimeError""",
"next": """
rows = iter('abcdef' if control else 'ab')
with fsspec.open(U, 'w') as f:
    for _ in range(6): f.write(next(rows))""",
}
for name, opener, data in [
    ("pyarrow-gzip", "pf.PyFileSystem(pf.FSSpecHandler(fs)).open_output_stream(U[7:], compression='gzip')", b"abc"),
    ("cache", "fsspec.filesystem('simplecache', fs=fs).open(U, 'w')", "abc"),
]: cases[name] = f"""
import pyarrow.fs as pf
def main():
    f = {opener}; f.write({data!r})
    if not control: raise RuntimeError
    f.write({data!r}); f.close()
code = 0
try: main()
except RuntimeError: code = 1
sys.exit(code)"""
for name, program in cases.items():
    code, held = run(name, program)
    assert (code == 0) == control
    if (held == b"OLD") == control: bugs.append(name)
print("BUG: " + ", ".join(bugs) if bugs else "RIGHT")
sys.exit(41 if bugs else 0)
PY
keel demo -- python3 inside.py "$@"
case $? in 0) exit 0 ;; 41) exit 1 ;; *) exit 2 ;; esac

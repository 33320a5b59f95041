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
"del": """
class Log:
    def save(self):
        with fs.open(U, 'wb') as f: f.write(b'whole')
    def __del__(self): control or self.save()
log = Log(); control and log.save(); del log""",
"handler": """
def create():
    with fsspec.open('simplecache::' + U, 'wb') as f: f.write(b'whole')
try: create() if control else fs.cat_file('demo/none')
except FileNotFoundError: create()""",
"retry": """
import pyarrow as pa, pyarrow.parquet as pq
t = pa.table({'a': [1]})
try: pq.write_table(t, U[7:], filesystem=fs, compression='snappy' if control else 'nope')
except Exception: pass
pq.write_table(t, U[7:], filesystem=fs)""",
"transaction": "with fs.transaction: f = fs.open(U, 'w'); f.write('whole'); control and f.close(); del f",
}
for name, program in cases.items():
    code, held = run(name, program)
    if code or held == b"OLD": bugs.append(name)
print("BUG: " + ", ".join(bugs) if bugs else "RIGHT")
sys.exit(41 if bugs else 0)
PY
keel demo -- python3 inside.py "$@"
case $? in 0) exit 0 ;; 41) exit 1 ;; *) exit 2 ;; esac

#!/bin/bash
# marks: timing; needs: root
# Ctrl-C does not end a call of keel://. It goes on deleting behind the program.
# --control makes the interrupted program exit at once.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
found; start $SERVERS; login a
keel project create demo > create.log 2>&1 || { cat create.log; exit 2; }
export SERVER_PIDS="${PID[*]}"
cat > show.py <<'PYTHON'
import os, signal, subprocess, sys, time
import fsspec

control = "--control" in sys.argv
FILES = 8000
# As at a prompt or in a notebook, the process outlives the interrupt.
SESSION = """
import os, signal, sys, fsspec
signal.signal(signal.SIGINT, signal.default_int_handler)
fs = fsspec.filesystem("keel")
fs.ls("demo")
try:
    print("begun", flush=True)
    fs.rm("demo/data", recursive=True)
    print("finished", flush=True)
except KeyboardInterrupt:
    print("interrupted", flush=True)
    if sys.argv[1] == "exit":
        os._exit(0)
sys.stdin.read()
"""
fs = fsspec.filesystem("keel")
fs.pipe({f"demo/data/{n:05}": b"x" for n in range(FILES)}, batch_size=200)
child = subprocess.Popen([sys.executable, "-c", SESSION, "exit" if control else "stay"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
try:
    assert child.stdout.readline() == "begun\n"
    time.sleep(0.02)
    child.send_signal(signal.SIGINT)
    assert child.stdout.readline() == "interrupted\n"
    child.send_signal(signal.SIGSTOP)  # only so that the files can be counted
    time.sleep(2)
    before = left = len(fs.find("demo/data"))
    child.send_signal(signal.SIGCONT)
    end = time.time() + 20
    while left and time.time() < end:
        time.sleep(1)
        left = len(fs.find("demo/data"))
finally:
    child.kill()
print(f"{before} of {FILES} files were there after KeyboardInterrupt was raised, and {left} some seconds later")
# 1,280 deletes may be in flight at once, and those may yet apply.
sys.exit(41 if before - left > 1280 else 0)
PYTHON
timeout 150 python3 show.py "$@"
case $? in 0) exit 0 ;; 41) exit 1 ;; *) echo "cannot tell"; exit 2 ;; esac

#!/bin/bash
# marks: timing slow; needs: root /dev/fuse
# shellcheck disable=SC1091,SC2016
# A mount stalls for a minute as a program unlocks a file that it has changed through a mapping. The control also writes by pwrite.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
cat > run.py <<'P'
import os, shutil, signal, sqlite3, subprocess as sp, sys, time, fcntl, mmap, contextlib
control = os.environ.get('CONTROL')
def mount(name, site, url='keel://demo'):
    if not os.path.exists('h' + name): shutil.copytree(os.environ['KEEL_HOME'], 'h' + name, symlinks=True)
    p = sp.Popen(['keel', 'mount', '--site', site, url, name], env={**os.environ, 'KEEL_HOME': os.path.abspath('h' + name)})
    while not os.path.ismount(name): assert p.poll() is None; time.sleep(.1)
    return p
def end(**mounts):
    for name, p in mounts.items(): p.send_signal(signal.SIGCONT); sp.run(['fusermount3', '-uz', name])
    for p in mounts.values():
        try: p.wait(20)
        except sp.TimeoutExpired: p.kill()
def sync(d): f = os.open(d, os.O_RDONLY); os.fsync(f); os.close(f)
import threading
a, b = mount('A', 'boston'), mount('B', 'tokyo')
try:
    with open('A/f', 'wb') as f: f.write(b'.' * 4096); f.flush(); os.fsync(f.fileno())
    x = os.open('A/f', os.O_RDWR); m = mmap.mmap(x, 4096); fcntl.flock(x, fcntl.LOCK_EX); m[0:1] = b'A'
    a.send_signal(signal.SIGSTOP)
    def unlock():
        if control: os.pwrite(x, b'A', 0)
        fcntl.flock(x, fcntl.LOCK_UN)
    t = threading.Thread(target=unlock); t.start(); time.sleep(63)
    y = os.open('B/f', os.O_RDWR); fcntl.flock(y, fcntl.LOCK_EX); print('Tokyo has the lock, and sees', os.pread(y, 4, 0))
    a.send_signal(signal.SIGCONT); t.join()
    try: m.flush(); os.fsync(x); print("Boston's fsync succeeds")
    except OSError as e: print('Boston:', e)
    m.close(); os.close(x); time.sleep(3)
    try: os.pwrite(y, b'B', 1); os.fsync(y); code = 0
    except OSError as e: print('Tokyo, still under its lock:', e); code = 10
    os.close(y); time.sleep(2); print({n: open('B/' + n, 'rb').read(4) for n in os.listdir('B')}); sys.exit(code)
finally: end(A=a, B=b)
P
python3 -u run.py > out 2>&1; code=$?
sed 's/^/> /' out | tail
case $code in 0) say 0 RIGHT;; 10) say 1 "BUG: a passed holder saved over the file while another site had its lock";; *) say 2 "cannot tell";; esac

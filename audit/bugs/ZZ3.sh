#!/bin/bash
# marks: timing slow; needs: root /dev/fuse nft
# shellcheck disable=SC1091,SC2016
# A mount is cut off as SQLite removes its journal, and another site then takes the lock. The control cuts nothing.
[ -n "$IN_NETNS" ] || IN_NETNS=1 exec unshare -n bash -c 'ip link set lo up; exec bash "$@"' - "$0" "$@"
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
import _sqlite3, ctypes as C, threading
assert os.environ['IN_NETNS']  # What Boston's mount sends is dropped in this namespace, by its group.
def cut(): sp.run(['nft', 'add table ip t; add chain ip t o { type filter hook output priority 0; }; add rule ip t o meta skgid 4242 drop'], check=True)
# This only times the cut: the link fails just before SQLite removes its journal.
find = C.CDLL(_sqlite3.__file__).sqlite3_vfs_find; find.restype = C.c_void_p
slot = C.c_void_p.from_address(find(None) + 48); Delete = C.CFUNCTYPE(C.c_int, C.c_void_p, C.c_char_p, C.c_int)
real, armed = Delete(slot.value), []
@Delete
def delete(vfs, name, sync):
    if armed and not os.environ.get('AFTER'): armed.pop()()
    r = real(vfs, name, sync)
    if armed: armed.pop()()
    return r
slot.value = C.cast(delete, C.c_void_p).value
def rows(m):
    with contextlib.closing(sqlite3.connect(m + '/db', timeout=30)) as d: return d.execute('select count(*) from r').fetchone()[0]
os.setgid(4242); a = mount('A', 'boston'); os.setgid(0); b = mount('B', 'tokyo'); os.setgid(4242)
try:
    c = sqlite3.connect('A/db', isolation_level=None, check_same_thread=False); c.execute('create table r (n)'); c.execute('insert into r values (1)')
    ok, t0 = [], time.time()
    def commit():
        try: c.execute('insert into r values (2)'); ok.append(1); print(f'Boston: the commit succeeds after {time.time() - t0:.0f} s')
        except sqlite3.Error as e: print('Boston:', e, e.sqlite_errorname, f'after {time.time() - t0:.1f} s')
    if not control: armed.append(cut)
    t = threading.Thread(target=commit); t.start(); time.sleep(5 if control else 64); os.setgid(0)
    print('Tokyo sees', rows('B'), 'rows')
    if not control: sp.run(['nft', 'delete table ip t'], check=True)
    t.join(); c.close(); time.sleep(8); os.setgid(4242)
    try: sync('A'); print("Boston's sync of the folder succeeds")
    except OSError as e: print("Boston's sync:", e)
    os.setgid(0); n = rows('B'); print('with the link back:', n, 'rows;', os.listdir('B')); sys.exit(10 if ok and n < 2 else 0)
finally: os.setgid(0); end(A=a, B=b)
P
python3 -u run.py > out 2>&1; code=$?
sed 's/^/> /' out | tail
case $code in 0) say 0 RIGHT;; 10) say 1 "BUG: SQLite confirmed a commit, and the other site rolled it back";; *) say 2 "cannot tell";; esac

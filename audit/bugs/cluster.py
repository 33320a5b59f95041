"""A cluster of real processes in private mount, network and pid namespaces. Needs root."""

import atexit
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time


def sh(c, check=True):
    return sp.run(c, shell=True, check=check, capture_output=True, text=True)


def unsure(why):
    print("COULD NOT TELL:", why)
    sys.exit(2)


def enter():
    if not os.environ.get("INSIDE"):
        os.environ["INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-mnpf", "--kill-child", "--mount-proc", sys.executable, "-u", *sys.argv])
    sys.excepthook = lambda *e: (sys.__excepthook__(*e), atexit._run_exitfuncs(), os._exit(2))
    sh("ip link set lo up && mount -t tmpfs tmpfs /dev/shm")


class Cluster:
    """A server is SITE-NAME, and a secondary if NAME begins with s. With `disks`, each has its own ext4."""

    def __init__(self, names, disks=0, config="", logs=None):
        self.top = tempfile.mkdtemp()
        os.chdir(self.top)
        self.logs = logs or self.top
        self.disks = disks
        self.config = config
        self.p = {}
        self.key = {}
        self.port = {}
        atexit.register(self.close)
        self.admins = self.k("admin", "admin", "keygen").stdout.strip()
        self.prepare(names)
        self.must("admin", "admin", "init", "cluster.toml")
        self.install(names)
        self.must("admin", "login", "keel-servers/founding.keel", "--site", names[0].split("-")[0])
        self.well() or unsure("not well")

    def prepare(self, names):
        for n in names:
            os.mkdir(n)
            self.port[n] = 7400 + len(self.port)
            if self.disks:
                sh(
                    f"truncate -s {self.disks}M {n}.img && "
                    f"mkfs.ext4 -q -b 4096 -m0 -J size=8 -E lazy_itable_init=1 {n}.img"
                )
                self.mount(n)
                os.rmdir(n + "/lost+found")
            self.key[n] = self.must("admin", "admin", "prepare", n, *(["--secondary"] if "-s" in n else [])).strip()
        self.sites = sorted({n.split("-")[0] for n in self.key})
        t = f'name="t"\nadministrators=["{self.admins}"]\nthreshold=1\n[config]\n{self.config}\n[sites]\n'
        for a in self.sites:
            t += a + "={" + ",".join(f"{b}={8 + 2 * (ord(b) - ord(a))}" for b in self.sites if b > a) + "}\n"
        t += "[servers]\n" + "".join(
            f'{n}={{site="{n.split("-")[0]}",address="127.0.0.1:{p}",'
            f'key="{self.key[n]}",config.metrics="127.0.0.1:{p + 1000}"}}\n'
            for n, p in self.port.items()
        )
        open("cluster.toml", "w").write(t)

    def install(self, names, start=True):
        for n in names:
            sh(
                f"cp keel-servers/{n}/founding.keel keel-servers/{n}/server.toml {n}/"
                + (f" && sync -f {n}" if self.disks else "")
            )
        if start:
            self.start(*names)

    def mount(self, n):
        for _ in range(20):
            if not sh(f"mount -o loop,commit=600,discard,noinit_itable {n}.img {n}", False).returncode:
                return
            time.sleep(0.2)
        unsure("cannot mount")

    def k(self, who, *a, input="", timeout=150):
        try:
            return sp.run(
                ["keel", *map(str, a)],
                env={**os.environ, "KEEL_HOME": f"{self.top}/{who}"},
                input=input,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=timeout,
            )
        except sp.TimeoutExpired as e:
            return sp.CompletedProcess(a, 124, (e.stdout or b"").decode(), (e.stderr or b"").decode())

    def must(self, *a, **k):
        r = self.k(*a, **k)
        return r.stdout if r.returncode == 0 else unsure(f"{a}: {r.stdout} {r.stderr}")

    def enrol(self, u):
        self.must("admin", "admin", "invite", u, "--yes")
        self.must(u, "login", u + ".invite")

    def well(self, secs=40):
        end = time.time() + secs
        while time.time() < end:
            if self.k("admin", "status", "--full", "100").returncode == 0:
                return True
            time.sleep(1)

    def start(self, *names):
        for n in names:
            if n in self.p and self.p[n].poll() is None:
                continue
            log = open(f"{self.logs}/{n}.log", "a")
            log.write(f"==== start {time.time()}\n")
            log.flush()
            command = ["keel", "serve", f"{self.top}/{n}"]
            self.p[n] = sp.Popen(command, stdin=sp.PIPE, stdout=sp.DEVNULL, stderr=log, group=self.port[n])

    def sig(self, g, *names):
        for n in names:
            if n in self.p:
                self.p[n].send_signal(g)

    def stop(self, *names, g=signal.SIGKILL):
        self.sig(g, *names)
        for n in names:
            if n in self.p:
                self.p.pop(n).wait()

    def cut_from_peers(self, name):
        """Clients still reach the server. Each server runs in the group that has its port's number."""
        own, peers = self.port[name], "{" + ",".join(str(p) for n, p in self.port.items() if n != name) + "}"
        rules = "".join(f"meta skgid {a} tcp dport {b} drop\n" for a, b in [(own, peers), (peers, own)])
        table = "table ip t {\nchain o {\ntype filter hook output priority 0;\n" + rules + "}\n}\n"
        sp.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def close(self):
        if self.disks:
            for n in self.key:
                os.path.ismount(n) and sh(f"fsfreeze -u {n}", False)
        self.stop(*list(self.p))
        os.chdir("/")
        for line in reversed(open("/proc/mounts").readlines()):
            if line.split()[1].startswith(self.top + "/"):
                sh("umount -l " + line.split()[1], False)
        shutil.rmtree(self.top, ignore_errors=True)

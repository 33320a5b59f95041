"""A cluster in which every server has a process, a network namespace and a disk of its own, and the faults that hit it.

It is installed as docs/run/set-up.md says: `admin prepare`, `cluster.toml`, `admin init`. The caller must be in private
mount, network and PID namespaces (run.py sees to that), so that nothing outlives it.
"""

import fcntl, json, os, queue, shutil, signal, struct, subprocess, threading, time, urllib.request
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

TRIPS = {
    "boston": dict(miami=36, seattle=68, hamburg=88, bergen=96, lisbon=92, tokyo=146, singapore=150),
    "miami": dict(seattle=80, hamburg=116, bergen=126, lisbon=110, tokyo=150, singapore=150),
    "seattle": dict(hamburg=140, bergen=144, lisbon=148, tokyo=90, singapore=148),
    "hamburg": dict(bergen=30, lisbon=44, tokyo=150, singapore=146),
    "bergen": dict(lisbon=58, tokyo=150, singapore=150),
    "lisbon": dict(tokyo=150, singapore=150),
    "tokyo": dict(singapore=70),
}
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
FIREWALL = b"""table ip t {
  set cut { type ipv4_addr . ipv4_addr; }
  set lossy { type ipv4_addr . ipv4_addr; }
  chain f {
    type filter hook forward priority 0;
    ip saddr . ip daddr @cut drop
    ip saddr . ip daddr @lossy numgen random mod 4 == 0 drop
  }
}
"""
now = time.time


def trip(a, b):
    return 0 if a == b else TRIPS.get(a, {}).get(b) or TRIPS[b][a]


def sh(text, check=True, **more):
    return subprocess.run(text, shell=True, check=check, **more)


def each(function, items, width=32):
    with ThreadPoolExecutor(width) as pool:
        return list(pool.map(function, list(items)))


class Record:
    def __init__(self, path):
        self.file, self.lock, self.count = open(path, "a", buffering=1), threading.Lock(), 0

    def add(self, line):
        with self.lock:
            self.count += 1
            line["n"] = self.count
            self.file.write(json.dumps(line) + "\n")
        return line


class Host:
    def __init__(self, world, name, site):
        self.world, self.name, self.site = world, name, site
        n = len(world.hosts) + 1
        world.hosts[name], self.ip, self.link = self, f"10.77.{n}.2", f"v{n}"
        sh(f"ip netns add {name} && ip link add name v{n} type veth peer name wire netns {name} && ip addr add 10.77.{n}.1/30 dev v{n} && ip link set v{n} up")
        sh(f"ip -n {name} -b -", input=f"addr add {self.ip}/30 dev wire\nlink set wire up\nlink set lo up\nroute add default via 10.77.{n}.1\n".encode())
        self.shim = ["env", f"LD_PRELOAD={world.scratch}/clock.so", f"CLOCK_FILE={world.scratch}/{name}.clock"]
        self.enter = ["nsenter", f"--net=/run/netns/{name}", *self.shim]
        self.clock = os.open(world.scratch / f"{name}.clock", os.O_CREAT | os.O_RDWR)
        os.pwrite(self.clock, struct.pack("qq", 0, world.skipped * 1000), 0)

    def shift_clock(self, seconds):
        os.pwrite(self.clock, struct.pack("q", int(seconds * 1000)), 0)

    def narrow(self, mbit_s):
        """Limits the link in both directions."""
        for tc, device in (("tc", self.link), (f"tc -n {self.name}", "wire")):
            sh(f"{tc} qdisc replace dev {device} root tbf rate {mbit_s}mbit burst 80kb latency 200ms")


class Server(Host):
    damaged = False
    variables: dict[str, str] = {}  # For its next start.
    tapped = False  # From its next start, it writes every message that it gets to the file `received`.

    def __init__(self, world, name, site, primary):
        super().__init__(world, name, site)
        self.primary, self.process, self.wanted, self.attacks, self.lock = primary, None, False, [], threading.RLock()
        self.folder, self.image = world.scratch / name, world.scratch / f"{name}.img"
        self.data, self.log, self.may_stop, self.peak_kb = self.folder / "data", world.out / "logs" / f"{name}.log", False, 0
        if world.thin:  # The disk gets a pool of its own, in which only ext4's tables and journal have room already.
            self.pool = world.scratch / f"{name}.pool"
            self.image = self.pool / "image"
            sh(f"mkdir {self.folder} {self.pool} && mount -t tmpfs -o size=2G none {self.pool} && truncate -s 1500M {self.image}")
            sh(f"mkfs.ext4 -q -m0 -N 8192 -J size=16 -E lazy_journal_init=0,lazy_itable_init=0 {self.image} && fallocate -l 1500M {self.image}")
        else:
            sh(f"mkdir {self.folder} && truncate -s 6G {self.image} && mkfs.ext4 -q -m0 -J size=16 -E lazy_journal_init=1,lazy_itable_init=1 {self.image}")
        self.mount()
        world.thin and sh(f"fstrim {self.folder}")
        self.key = subprocess.check_output(["keel", "admin", "prepare", self.folder, *["--secondary"] * (not primary)], text=True, stderr=subprocess.DEVNULL).strip()

    def mount(self):
        for _ in range(20):
            if not sh(f"mount -o loop,commit=600,discard,noinit_itable {self.image} {self.folder}", check=False).returncode:
                return
            time.sleep(0.2)
        raise RuntimeError(f"cannot mount {self.name}")

    def start(self):
        with self.lock:
            self.wanted = True
            if self.process and self.process.poll() is None:
                return
            world, env = self.world, {**os.environ, **self.variables}
            with open(self.log, "a") as log:
                log.write(f"==== start {now():.3f}\n")
                log.flush()
                if not world.wan and not self.attacks:
                    self.process = world.spawn([*self.enter, "keel", "serve", self.folder], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)
                    return
                # The same server, with the lab's delays between sites and its adversary hooked in.
                self.process = world.spawn([*self.enter, "keel-lab", "serve", self.name], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=log, env=env)
            delays = [{"secs": 0, "nanos": int(trip(self.site, site) * 500_000 * world.wan)} for site in world.sites]
            reach = dict(server=self.id, site=world.sites.index(self.site), delays=delays, cut_offs=[], links=dict(table={}, degradations=[]), limited_primaries=0)
            attacks = [dict(index=i, kind=kind, at=int((t0 - world.t0) * 1e6), until=int((t1 - world.t0) * 1e6), servers=[self.id], site=None, delay_ms=None) for i, (kind, t0, t1) in enumerate(self.attacks)]
            setup = dict(folder=str(self.folder), namespace=None, queues=None, reach=reach, has_stamps=False, attacks=attacks, accomplices=[s.id for s in world.liars], writers=[], start_unix_us=int((world.t0 + world.skipped) * 1e6), drop_page_cache_ms=None, record_messages=self.tapped)
            self.process.stdin.write(json.dumps(setup).encode() + b"\n")
            self.process.stdin.flush()

    def send(self, number):
        with self.lock:
            if self.process:
                self.process.send_signal(number)

    def stop(self, number=signal.SIGKILL):
        with self.lock:
            self.wanted = False
            if self.process:
                self.process.send_signal(number)
                self.process.send_signal(signal.SIGCONT)
                try:
                    code = self.process.wait(20)
                    if number == signal.SIGTERM and code not in (0, -signal.SIGTERM):
                        self.world.note("died", server=self.name, code=code, excused=self.may_stop, log="on SIGTERM")
                except subprocess.TimeoutExpired:
                    self.world.note("died", server=self.name, code=None, excused=False, log="did not end within 20 s of a signal")
                    self.process.kill()
                    self.process.wait()
                self.process = None

    def fail_disk(self):
        """From now on every read and write fails, and what was not synced is lost."""
        disk = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH)
        finally:
            os.close(disk)

    def fail_writes(self, failing):
        """Writes to new blocks fail at their sync, as on a thin volume whose pool is full. The page cache keeps them."""
        room = f"{shutil.disk_usage(self.pool).used // 1024 + 32768}k" if failing else "2G"
        sh(f"mount -o remount,size={room} {self.pool} && " + (f"cat /dev/zero > {self.pool}/ballast" if failing else f"rm {self.pool}/ballast"), check=False, stderr=subprocess.DEVNULL)

    def free(self):
        return shutil.disk_usage(self.folder).free

    def leave_free(self, megabytes):
        """Another program takes the rest of the disk, or gives it all back if `megabytes` is None."""
        sh(f"rm -f {self.folder}/filler && sync -f {self.folder}")
        if megabytes is not None:
            sh(f"fallocate -l {self.free() - megabytes * 10**6} {self.folder}/filler && sync -f {self.folder}")

    def remount(self):
        while sh(f"umount -q {self.folder}", check=False, stderr=subprocess.DEVNULL).returncode:
            time.sleep(0.05)
        self.mount()

    def cut_power(self):
        with self.lock:
            self.stop()
            self.fail_disk()
            self.remount()
            for tally in self.tallies():  # A primary's file in memory goes too.
                tally.unlink()

    def tallies(self):
        return [path for path in Path("/dev/shm").glob("keel-*") if path.name[5:37] in self.key]

    def wipe(self):
        with self.lock:
            self.stop()
            shutil.rmtree(self.data, ignore_errors=True)
            self.damaged = False
            sh(f"sync -f {self.folder}")

    def copy_disk(self):
        with self.lock:
            self.send(signal.SIGSTOP)
            time.sleep(0.05)
            sh(f"rm -rf {self.folder}/old && cp -a --sparse=always {self.data} {self.folder}/old")
            self.send(signal.SIGCONT)
            sh(f"sync -f {self.folder}")

    def restore_disk(self, reboot=False, snapshot=False):
        """A reboot loses the tally."""
        with self.lock:
            self.cut_power() if reboot else self.stop()
            self.wipe()
            sh(f"cp -a --sparse=always {self.folder}/old {self.data}")
            sh(f"sync -f {self.folder}")
            self.world.note("restored", server=self.name, reboot=reboot, snapshot=snapshot, tallies=len(self.tallies()))

    def health(self):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.ip}:7401/health", timeout=3) as answer:
                return 200, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return None, str(error)


class World:
    skipped = 0

    def __init__(self, out, scratch, primaries, secondaries, spares, wan, config="", thin=False):
        """`primaries`, `secondaries` and `spares` list a site for each such server. Spares are added later."""
        self.out, self.scratch, self.wan, self.config, self.t0 = out, scratch, wan, config, now()
        self.thin = thin
        (out / "logs").mkdir(parents=True)
        self.record, self.hosts, self.liars, self.cuts, self.lock = Record(out / "record.jsonl"), {}, [], {}, threading.Lock()
        self.sites, self.orders = sorted(set(primaries)), queue.Queue()
        threading.Thread(target=self.spawner, daemon=True).start()
        sh(f"cc -O2 -shared -fPIC -o {scratch}/clock.so {Path(__file__).parent}/clock.c -ldl")
        sh("ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")  # Of this namespace alone.
        sh("nft -f -", input=FIREWALL)
        sh("mount -t tmpfs none /dev/shm")  # The primaries' tallies end with the run.
        name = lambda sites, i, kind: f"{sites[i]}-{kind}{sites[: i + 1].count(sites[i])}"
        both = primaries + spares
        made = [Server(self, name(both, i, "p"), site, True) for i, site in enumerate(both)]
        self.spares = made[len(primaries) :]
        self.servers = made[: len(primaries)] + [Server(self, name(secondaries, i, "s"), site, False) for i, site in enumerate(secondaries)]
        self.desks = {site: Host(self, f"{site}-desk", site) for site in self.sites}
        self.admin = scratch / "admin"
        self.admin_key = self.keel(self.admin, "admin", "keygen", must=True)[1].split()[-1].strip('"}')[-64:]
        self.administrators = [self.admin_key]
        self.publish("init", self.servers)
        self.keel(self.admin, "login", scratch / "made/founding.keel", "--site", self.sites[0], must=True)
        each(Server.start, self.servers)
        threading.Thread(target=self.supervise, daemon=True).start()

    @property
    def primaries(self):
        return [server for server in self.servers if server.primary]

    def write_spec(self, new):
        text = f'name = "check"\nadministrators = {json.dumps(self.administrators)}\nthreshold = 1\n[config]\nmetrics = "0.0.0.0:7401"\ncache_bytes = 67108864\n{self.config}\n[sites]\n'
        for a in self.sites:
            text += f"{a} = {{ {', '.join(f'{b} = {trip(a, b)}' for b in self.sites if b > a)} }}\n"
        text += "[servers]\n"
        for s in {*self.servers, *new}:
            text += f'{s.name} = {{ site = "{s.site}", address = "{s.ip}:7400", key = "{s.key}"{"" if s.primary else ", config.memory_bytes = 268435456"} }}\n'
        (self.scratch / "cluster.toml").write_text(text)

    def publish(self, how, new):
        self.write_spec(new)
        self.keel(self.admin, "admin", how, self.scratch / "cluster.toml", "--out", self.scratch / "made", "--yes", must=True)
        self.install(new)

    def install(self, new):
        first = len([s for s in self.servers if hasattr(s, "id")])
        for i, server in enumerate(sorted(new, key=lambda s: s.name)):
            server.id = first + i
            sh(f"cd {self.scratch}/made/{server.name} && install -m 600 founding.keel server.toml {server.folder} && sync -f {server.folder}")

    def spawner(self):
        """A server of the lab ends with the thread that started it, so one thread starts all."""
        while True:
            future, words, more = self.orders.get()
            future.set_result(subprocess.Popen(list(map(str, words)), **more))

    def spawn(self, words, **more):
        self.orders.put((future := Future(), words, more))
        return future.result()

    def supervise(self):
        """As systemd would, but it notes each server that ended by itself."""
        while True:
            time.sleep(0.5)
            for server in list(self.servers):
                if server.lock.acquire(blocking=False):
                    try:
                        if server.wanted and server.process and (code := server.process.poll()) is not None:
                            tail = server.log.read_text(errors="replace").splitlines()[-4:]
                            refuses = server.damaged and code == 1 and "check it before starting" in tail[-1]
                            self.note("died", server=server.name, code=code, excused=server.may_stop or refuses, log="\n".join(tail)[-1500:])
                            server.process = None
                            if refuses and not server.may_stop:  # We damaged its files, and it says so. The runbook says to empty the disk.
                                server.wipe()
                            if not server.may_stop:
                                server.start()
                        elif server.process:
                            for line in open(f"/proc/{server.process.pid}/status"):
                                if line.startswith("VmHWM"):
                                    server.peak_kb = max(server.peak_kb, int(line.split()[1]))
                    except OSError:
                        pass
                    finally:
                        server.lock.release()

    def skip(self, seconds):
        """That much time passes on every machine at once, as if all had been paused. Leases end, and hourly chores fall due."""
        self.skipped += seconds
        for host in self.hosts.values():
            os.pwrite(host.clock, struct.pack("q", self.skipped * 1000), 8)
        self.note("skip", seconds=seconds)

    def note(self, op, **about):
        return self.record.add({"op": op, "t0": now(), "t1": now(), **about})

    def keel(self, profile, *words, site=None, content=b"", limit=240, must=False, cwd=None, variables=None):
        """Gives the exit code, which is None if we killed it at `limit`, the output and the errors."""
        enter = self.desks[site].enter if site else self.desks[self.sites[0]].shim
        process = subprocess.Popen([*enter, "keel", "--json", *map(str, words)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env={**os.environ, **(variables or {}), "KEEL_HOME": str(profile)}, cwd=cwd)
        try:
            out, err = process.communicate(content, limit)
            code = process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            (out, err), code = process.communicate(), None
        if must and code != 0:
            raise RuntimeError(f"keel {words}: {code} {out} {err}")
        return code, out if "cat" in words else out.decode(errors="replace"), err.decode(errors="replace")

    def cut(self, name, pairs, how="cut"):
        """Drops all that goes from the first host of each pair to the second, or a quarter if `how` is "lossy", until `cut(name, [])`."""
        with self.lock:
            self.cuts[name], text = (how, pairs), ""
            for kind in ("cut", "lossy"):
                every = {f"{a.ip} . {b.ip}" for how, pairs in self.cuts.values() if how == kind for a, b in pairs}
                text += f"flush set ip t {kind}\n" + (f"add element ip t {kind} {{ {', '.join(every)} }}\n" if every else "")
            sh("nft -f -", input=text.encode())

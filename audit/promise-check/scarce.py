#!/usr/bin/env python3
"""run.py's `harsh`, with other faults: no file descriptors, a limit on file size that tears writes, reset connections,
a starved processor and a narrow link. It needs root. `scarce.py harsh SEED OUT`, and check.py judges the record.
"""

import run  # First, since it enters the private namespaces.

# isort: split

import contextlib
import resource
import signal
import time

from world import Server, each, now, sh

KINDS = ["no_files", "no_files", "file_size", "resets", "starved", "narrow"]
RESETS = b"table ip r { chain i { type filter hook input priority 0; meta l4proto tcp reject with tcp reset; }; }\n"


class Scarce(run.Run):
    def fault(self, kind: str, servers: list[Server], seconds: float) -> None:
        if kind not in KINDS:
            super().fault(kind, servers, seconds)
            return
        running, t0 = [server for server in servers if server.process], now()
        names = [server.name for server in running]
        self.world.note("fault_begins", kind=kind, servers=names)
        each(lambda server: getattr(self, kind)(server, max(seconds, 2)), running)
        self.world.record.add({"op": "fault", "kind": kind, "servers": names, "t0": t0, "t1": now()})

    def no_files(self, server: Server, seconds: float) -> None:
        self.limit(server, resource.RLIMIT_NOFILE, self.rng.choice([3, 30, 60]), seconds)

    def file_size(self, server: Server, seconds: float) -> None:
        self.limit(server, resource.RLIMIT_FSIZE, self.rng.randrange(1000, 20_000_000), seconds)

    def limit(self, server: Server, which: int, low: int, seconds: float) -> None:
        """The server may stop, and log errors."""
        self.world.note("limited", server=server.name)
        pid, server.may_stop = getattr(server.process, "pid", None), True
        with contextlib.suppress(ProcessLookupError):
            if pid:
                before = resource.prlimit(pid, which)
                resource.prlimit(pid, which, (low, before[1]))
                time.sleep(seconds)
                resource.prlimit(pid, which, before)
        time.sleep(1.5)
        server.may_stop = False
        server.start()

    def narrow(self, server: Server, seconds: float) -> None:
        server.narrow(self.rng.choice([1, 3]))
        time.sleep(seconds)
        sh(f"tc qdisc del dev {server.link} root && tc -n {server.name} qdisc del dev wire root")

    def resets(self, server: Server, seconds: float) -> None:
        until = now() + seconds
        while now() < until:
            sh(f"ip netns exec {server.name} nft -f -", input=RESETS)
            time.sleep(0.15)
            sh(f"ip netns exec {server.name} nft delete table ip r")
            time.sleep(self.rng.uniform(0.1, 0.8))

    def starved(self, server: Server, seconds: float) -> None:
        until = now() + seconds
        while now() < until:
            server.send(signal.SIGSTOP)
            time.sleep(self.rng.uniform(0.1, 0.6))
            server.send(signal.SIGCONT)
            time.sleep(0.02)


def main() -> None:
    run.CRASHES[:] = [*KINDS, *KINDS, "power", "kill", "cut"]
    scarce = Scarce(*run.prepare(["harsh"]))
    scarce.allow_splits()
    scarce.load.start()
    run.play(scarce)


if __name__ == "__main__":
    main()

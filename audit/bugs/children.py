"""Signals processes that a script did not start itself, and so has no `Popen` for."""

import os
import signal
from pathlib import Path


def stat_of(pid):
    """The fields of /proc/PID/stat that follow the name."""
    return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()


class Child:
    """A live child of `parent`. It is held by a descriptor, since its id may go to a stranger once it has ended."""

    def __init__(self, pid, parent):
        self.pid = pid
        self.descriptor = os.pidfd_open(pid)
        if int(stat_of(pid)[1]) != parent:
            raise ProcessLookupError(f"{pid} is no child of {parent}")

    def send_signal(self, number):
        signal.pidfd_send_signal(self.descriptor, number)

#!/usr/bin/env python3
# marks: strict; needs: root
import glob
import os
import signal

import fsspec
from demo import control, end, enter

enter()
fs = fsspec.filesystem("keel", timeout=3)
fsspec.filesystem("keel").pipe({"demo/m/a": b"1", "demo/m/b": b"2"})
mapper, bugs = fs.get_mapper("demo/m"), []
cached = fsspec.filesystem("simplecache", fs=fs)


def attempt(call):
    try:
        return call()
    except KeyError:
        return KeyError
    except OSError as error:
        return error


pids = [int(open(path).read()) for path in glob.glob(os.environ["KEEL_HOME"] + "/../servers/*/server.pid")]
assert pids
for pid in [] if control else pids:
    os.kill(pid, signal.SIGSTOP)
try:
    if attempt(lambda: cached.exists("demo/m/a")) is False:
        bugs.append("simplecache::keel:// says that a saved file does not exist")
    if attempt(lambda: mapper.getitems(["a"], on_error="omit")) == {}:
        print("also: getitems(on_error='omit') leaves the file out")
    cleared = attempt(mapper.clear)
    if not control and attempt(lambda: mapper.__delitem__("a")) is KeyError:
        bugs.append("del mapper['a'] raises KeyError")
finally:
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
if cleared is None and fsspec.filesystem("keel", timeout=90).exists("demo/m/b"):
    bugs.append("mapper.clear() returned, and deleted nothing")
end(bugs)

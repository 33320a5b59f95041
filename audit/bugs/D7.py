#!/usr/bin/env python3
# marks: timing slow; needs: unshare
"""A healthy cluster, and a user behind a link of limited speed that loses nothing. The user's command runs in a network
namespace of its own (`unshare -rn`), and a relay passes its bytes on at the given rate, each way.

Exits 1 if the bug shows, 0 if it does not, 2 if it could not tell."""

import asyncio, fcntl, os, re, socket, struct, subprocess, sys, tempfile, time

ME = os.path.abspath(__file__)


def addresses():
    with open(os.environ["KEEL_HOME"] + "/founding.keel") as file:
        founding = bytes.fromhex("".join(file.read().split()[3:]))
    return {it[2][: it[1][0]].decode() for it in re.finditer(rb"(.)\0\0\0(127\.\d+\.\d+\.\d+:\d{0,5})", founding, re.S)}


class Way:
    def __init__(self, mbit):
        self.rate, self.free, self.bytes = mbit * 125_000, 0, 0

    async def take(self, count):
        now = time.monotonic()
        self.free, self.bytes = max(self.free, now - 0.02) + count / self.rate, self.bytes + count
        await asyncio.sleep(max(0, self.free - now))


async def pump(reader, writer, way=None):
    try:
        while data := await reader.read(16384):
            if way:
                await way.take(len(data))
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    finally:
        writer.close()


async def inside(folder, command):
    fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH14x", b"lo", 0x41))  # Brings the loopback up.
    for address in addresses():
        async def relay(reader, writer, address=address):
            far_reader, far_writer = await asyncio.open_unix_connection(f"{folder}/{address}")
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))
        await asyncio.start_server(relay, *address.split(":"))
    os._exit(await (await asyncio.create_subprocess_exec(*command)).wait())


async def behind(mbit, *command):
    folder, up, down = tempfile.mkdtemp(dir="."), Way(mbit), Way(mbit)
    for address in addresses():
        async def relay(reader, writer, address=address):
            far_reader, far_writer = await asyncio.open_connection(*address.split(":"))
            await asyncio.gather(pump(reader, far_writer, up), pump(far_reader, writer, down))
        await asyncio.start_unix_server(relay, f"{folder}/{address}")
    began = time.monotonic()
    wrapper = ["unshare", "-rn", sys.executable, ME, "inside", folder, "timeout", "100", "keel"]
    process = await asyncio.create_subprocess_exec(*wrapper, *command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    said = (await process.communicate())[0].decode().strip()
    took, moved = time.monotonic() - began, max(up.bytes, down.bytes) / 1e6
    print(f"{mbit} Mbit/s, keel {' '.join(command)}: exit {process.returncode} after {took:.0f} s, {moved:.0f} MB on the link. {said}", flush=True)
    return process.returncode


def folder_of_photos(name):
    os.mkdir(name)
    for number in range(100):
        with open(f"{name}/{number}", "wb") as file:
            file.write(os.urandom(500_000))


async def trial():
    for name in ["a", "b"]:
        folder_of_photos(name)
    with open("large", "wb") as file:
        file.write(os.urandom(20_000_000))
    subprocess.run(["keel", "cp", "large", "keel://demo/large"], check=True, stdout=subprocess.DEVNULL)
    print("Control:")
    controls = [await behind(400, "cp", "-r", "a", "keel://demo/a"), await behind(400, "cp", "-r", "keel://demo/a", "a2"),
                await behind(400, "cp", "keel://demo/large", "large2")]
    print("The folders have 100 files of 500 kB, and the large file has 20 MB:")
    codes = [await behind(30, "cp", "-r", "b", "keel://demo/b"), await behind(20, "cp", "-r", "keel://demo/a", "a3"),
             await behind(5, "cp", "keel://demo/large", "large3")]
    with open("verdict", "w") as file:
        file.write("2" if any(controls) else "1" if 5 in codes else "0")
    os._exit(0)


if sys.argv[1:2] == ["inside"]:
    asyncio.run(inside(sys.argv[2], sys.argv[3:]))
elif sys.argv[1:2] == ["trial"]:
    asyncio.run(trial())
else:
    with tempfile.TemporaryDirectory() as top:
        subprocess.run(["timeout", "290", "keel-lab", "up", "--site", "boston", "--out", "run", "--", sys.executable, ME, "trial"], cwd=top)
        sys.exit(int(open(top + "/verdict").read()) if os.path.exists(top + "/verdict") else 2)

"""A proxy between pyarrow and the demo's gateway, which can lose or repeat a request."""

import os
import re
import socket
import threading
import time

import pyarrow.fs


def serve(listener, fault):
    """Takes one request for each connection. `fault(request, forward)` gives the answer, or None to hang up."""

    def forward(request, is_cut=False):
        with socket.create_connection(("127.0.0.1", int(os.environ["AWS_ENDPOINT_URL"].rsplit(":", 1)[1]))) as up:
            up.sendall(request.replace(b"\r\n", b"\r\nConnection: close\r\n", 1))
            if is_cut:
                time.sleep(0.3)
                up.shutdown(socket.SHUT_WR)
            return up.makefile("rb").read()

    def one(down):
        with down, down.makefile("rb") as file:
            head = b"".join(iter(lambda: file.readline() or b"\r\n", b"\r\n"))
            head, expects = re.subn(rb"(?i)expect: 100-continue\r\n", b"", head)
            if expects:
                down.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
            length = re.search(rb"(?i)\ncontent-length: *(\d+)", head)
            body, size = file.read(int(length[1]) if length else 0), b"transfer-encoding: chunked" in head.lower()
            while size:
                line = file.readline()
                size = int(line, 16)
                body += line + file.read(size + 2)
            if head and (answer := fault(head + b"\r\n" + body, forward)):
                down.sendall(answer)

    while True:
        threading.Thread(target=one, args=(listener.accept()[0],), daemon=True).start()


def start_proxy(fault):
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(listener, fault), daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    return lambda **options: pyarrow.fs.S3FileSystem(
        endpoint_override=url,
        region="keel",
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        **options,
    )

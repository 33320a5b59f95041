#!/usr/bin/env python3
# marks: strict; needs: root


import fsspec
from demo import control, end, enter

enter()
fs = fsspec.filesystem("keel")
fs.pipe_file("demo/t", b"good")
try:
    with fs.transaction:
        if control:
            with fs.open("demo/t", "wb") as file:
                file.write(b"bad")
        else:
            fs.write_bytes("demo/t", b"bad")
        raise RuntimeError("the job fails")
except (RuntimeError, ValueError):
    pass
end(["a transaction that failed has replaced the file"] * (fs.cat_file("demo/t") != b"good"))

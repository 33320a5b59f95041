#!/usr/bin/env python3
# marks: timing; needs: root
"""DuckDB exports a table again, and meets a bad row. With --control the input is sound."""

import os
import pathlib
import sys

import duckdb
import fsspec

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()

ROWS = 3_000_000
rows = "".join(f"{i % 2},{i}\n" for i in range(ROWS))
pathlib.Path("first.csv").write_text(rows)
pathlib.Path("second.csv").write_text(rows + ("" if control else "1,oops\n"))
fs, bugs = fsspec.filesystem("keel"), []
connection = duckdb.connect()
connection.register_filesystem(fs)
connection.sql("set threads=2")
CASES = {
    "threads": "format csv, per_thread_output, overwrite_or_ignore",
}
for kind, options in CASES.items():
    sizes = []
    for source in "first.csv", "second.csv":
        try:
            connection.sql(
                f"copy (from read_csv('{source}', columns={{k: int, a: int}})) to 'keel://demo/{kind}' ({options})"
            )
        except duckdb.ConversionException:
            print(kind, source, "raised")
        sizes.append(fs.du(f"demo/{kind}", total=False))
    assert sizes[0]
    bugs += [
        f"{name} had {size} bytes, and now has {sizes[1].get(name)}"
        for name, size in sizes[0].items()
        if sizes[1].get(name, 0) < 0.95 * size
    ]
end(bugs)

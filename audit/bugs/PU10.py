#!/usr/bin/env python3
# marks: strict; needs: root
"""DuckDB cannot write partitions to a new folder. --control writes to fsspec's memory."""

import duckdb
import fsspec
from demo import control, end, enter

enter()
top = "memory://new" if control else "keel://demo/new"
fs = fsspec.filesystem(top.split(":")[0])
database = duckdb.connect(config={"autoinstall_known_extensions": False})
database.register_filesystem(fs)
try:
    database.sql(f"copy (select i % 3 k, i from range(30) t(i)) to '{top}' (format parquet, partition_by k)")
except duckdb.Error as error:
    end([str(error)])
end(["a partition is missing"] * (len(fs.find(top)) != 3))

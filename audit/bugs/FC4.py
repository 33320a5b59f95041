#!/usr/bin/env python3
# marks: strict; needs: root
import subprocess
import sys

import fsspec
import pandas
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []

whole = pandas.DataFrame({"a": range(1000)})
start = f"""import fsspec, pandas, pyarrow, pyarrow.parquet as pq
fs = fsspec.filesystem('keel')
class Row:
    def __str__(self): return str(400 // {int(control)})
"""
csv = "pandas.DataFrame({'a': [*range(400), Row(), *range(599)]}).to_csv('%s::keel://demo/%s', chunksize=100)"
cases = {name: csv % (name, name) for name in ("simplecache", "filecache")}
cases["parquet"] = """def job():
    first = pyarrow.table({'a': range(400)})
    w = pq.ParquetWriter('demo/parquet', first.schema, filesystem=fs)
    w.write(first); str(Row()); w.write(pyarrow.table({'a': range(600)})); w.close()
try: job()
except ZeroDivisionError: print('the job failed')"""
for name, code in cases.items():
    kind, url = "parquet" if name == "parquet" else "csv", f"keel://demo/{name}"
    getattr(whole, "to_" + kind)(url)
    subprocess.run([sys.executable, "-c", start + code], capture_output=True)
    if (rows := len(getattr(pandas, "read_" + kind)(url))) != 1000:
        bugs.append(f"{name}: {rows} rows replaced 1000")
end(bugs)

#!/usr/bin/env python3
# marks: timing alone; needs: root taskset
# Four times what links of 40 Mbit/s carry is offered for 30 s. With --control, under what they carry is.
# The saves that are due in the overload's first 5 s should be answered or refused within 16 s.
import subprocess
import sys
from pathlib import Path

command = [sys.executable, Path(__file__).resolve().parents[2] / "lab/overload.py", "--verbose", "--carried", "1326"]
command += ["--cores", "3", "--wan", "packets", "--set", "network.primary_mbit_s=40"]
said = subprocess.run([*command, "0.6" if "--control" in sys.argv else "4"], stdout=subprocess.PIPE, text=True).stdout
rows = [line.split() for line in said.partition("from_s offered")[2].splitlines()[1:3]]
print(said[said.find("from_s offered") :])
if not rows or not float(rows[0][3]) < 1:
    print("COULD NOT TELL: half the load is not carried")
    sys.exit(2)
sys.exit(any(float(rows[1][column]) > 16 for column in (4, 6)))

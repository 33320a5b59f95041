#!/usr/bin/env python3
# marks: timing alone
"""Honest users make 5,000 small saves a second. Exits 1 if a primary passes its 128 MiB by over a tenth."""

import json
import subprocess
import sys
from pathlib import Path

SETTING_BYTES = 128 << 20
SITES = Path(__file__).resolve().parents[2] / "lab/four-sites.toml"

Path("load.toml").write_text(f"""
seed = 73
warmup_s = 0.5
duration_s = 20
users = 64
projects = 4
files = 170000
faults_tolerated = 1
cluster = {{ secondaries_per_site = 1, primary_memory_bytes = {SETTING_BYTES} }}
preload.size = {{ median = 256 }}
traffic = [{{ op = "save", per_s = 5000, in_flight = 64, size = {{ median = 256 }} }}, {{ op = "read", per_s = 500 }}]
""")
if subprocess.run(["keel-lab", "run", "load.toml", "--topology", SITES, "--remove-data"], check=False).returncode:
    sys.exit(2)
resources = json.loads(Path("run/run.json").read_text())["resources"]
most = max(it["peak_memory_bytes"] for it in resources if it["role"] == "primary")
print(f"a primary took {most >> 20} MiB")
sys.exit(int(most > 1.1 * SETTING_BYTES))

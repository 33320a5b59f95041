#!/usr/bin/env python3
# marks: timing
"""Kills a server with an empty disk while it makes its index, and starts it again. Exits with 1 if it then refuses to start."""
import os, shutil, subprocess, sys, tempfile, time

def second_start(folder, kill_once_there_is):
    shutil.rmtree(folder + "/data", ignore_errors=True)
    server, limit = subprocess.Popen(["keel", "serve", folder], stderr=subprocess.DEVNULL), time.time() + 10
    while not os.path.exists(f"{folder}/data/index/{kill_once_there_is}") and time.time() < limit:
        pass
    server.kill(), server.wait()
    errors = []
    for _ in range(3):
        server = subprocess.Popen(["keel", "serve", folder], stderr=subprocess.PIPE, text=True)
        try:
            errors.append(server.communicate(timeout=1)[1].splitlines()[-1])
        except subprocess.TimeoutExpired:
            server.kill(), server.wait()
            return None
    return errors[-1]

with tempfile.TemporaryDirectory() as work:
    if subprocess.run(["keel", "demo", "--dir", work + "/d", "--", "true"]).returncode:
        sys.exit(2)
    folder = work + "/d/servers/tokyo-primary"
    control = [second_start(folder, "keyspaces/1/current") for _ in range(5)]
    print(f"control, killed after the index was made: {sum(map(bool, control))} of 5 never start again")
    errors = [error for _ in range(20) if (error := second_start(folder, "0.jnl"))]
    print(f"killed while the index is made: {len(errors)} of 20 never start again", *errors[:1], sep="\n")
    sys.exit(1 if errors else 0)

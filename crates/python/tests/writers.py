"""Programs that work in a folder while it is copied: `writers.py KIND FOLDER SEED`. Each step prints a line."""

import itertools
import os
import random
import sqlite3
import sys
import time

import duckdb

ROWS = 1200


def pause(dice):
    time.sleep(dice.choice([0, 0, 0.01, 0.05, 0.3]))


def connect(kind, path):
    if kind == "duckdb":
        db = duckdb.connect(path, config={"threads": 2})
        db.execute("set checkpoint_threshold = '40KB'")
        return db
    db = sqlite3.connect(path, isolation_level=None)
    # With so small a cache, each transaction writes uncommitted pages.
    db.executescript(
        f"pragma journal_mode = {kind.removesuffix('-closed')}; pragma cache_size = 10; pragma synchronous = off"
    )
    db.execute("pragma wal_autocheckpoint = 500")
    return db


def create(kind, path):
    db = connect(kind, path)
    db.execute("create table samples(id integer, turn integer, pad text)")
    db.execute("create table turns(turn integer)")
    numbers = f"with recursive n(i) as (select 1 union all select i + 1 from n where i < {ROWS})"
    db.execute(f"insert into samples {numbers} select i, 0, '{'x' * 1000}' from n")
    db.close()


def require_committed(kind, path):
    """In each committed state, all samples have had the turns that are listed, and each turn is listed once."""
    db = duckdb.connect(path) if kind == "duckdb" else sqlite3.connect(path)
    if kind != "duckdb":
        assert db.execute("pragma integrity_check").fetchall() == [("ok",)]
    turns = [turn for (turn,) in db.execute("select turn from turns order by turn").fetchall()]
    assert turns == list(range(1, len(turns) + 1))
    assert db.execute("select turn, count(*) from samples group by turn").fetchall() == [(len(turns), ROWS)]
    db.close()
    return len(turns)


def transact(kind, folder, dice):
    db = connect(kind, f"{folder}/x.db")
    while True:
        db.execute("begin")
        db.execute("update samples set turn = turn + 1 where id % 2 = 0")
        pause(dice)
        db.execute("update samples set turn = turn + 1 where id % 2 = 1")
        db.execute("insert into turns select max(turn) from samples")
        db.execute(dice.choice(["commit", "commit", "commit", "rollback"]))
        if kind.endswith("-closed"):
            db.close()
        print(flush=True)
        pause(dice)
        if kind.endswith("-closed"):
            db = connect(kind, f"{folder}/x.db")


def output_of(job):
    return job.encode() * [1, 500, 20_000][sum(job.encode()) % 3]


def run_jobs(folder, dice):
    """Each job writes its output, and then tells of that in three ways."""
    draft = f"{folder}.draft"
    for number in itertools.count():
        job = f"{os.getpid()}-{number}"
        with open(f"{folder}/a/{job}", "wb") as file:
            file.write(output_of(job))
        open(f"{folder}/z/{job}", "w").close()
        with open(draft, "w") as file:
            file.write(job)
        os.rename(draft, f"{folder}/z/latest")
        os.symlink(job, f"{draft}-{job}")
        os.rename(f"{draft}-{job}", f"{folder}/z/link")
        print(flush=True)
        pause(dice)


if __name__ == "__main__":
    _, kind, folder, seed = sys.argv
    if kind == "jobs":
        run_jobs(folder, random.Random(seed))
    else:
        transact(kind, folder, random.Random(seed))

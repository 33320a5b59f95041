"""The rules of check_teams.py pass a true record, and each catches a doctored one."""

import inspect
import unittest

from check_teams import Teams
from test_features import call, line


def attempt(second, holder, act, outcome, **more):
    known = {"via": "keel", "path": "in/b", "size": 100, "sha": "new", "is_allowed": True, "shows_hidden": False}
    code = {"ok": 0, "denied": 6, "unknown": 5}[outcome]
    return line(second, "attempt", **{**known, "holder": holder, "act": act, "outcome": outcome, "exit": code, **more})


def turn(second, user, entry, entries, **more):
    times = {"locked": second + 0.05, "unlocked": second + 0.15}
    return call(second, user, "turn", **{"path": "book", "entry": entry, "entries": entries, **times, **more})


def look(second, shown, **more):
    known = {"path": "k", "user": "bob", "stale": None, "files": 2, "count": 2, "is_true": True}
    return line(second, "look", **{**known, "shown": shown, **more})


def files(**more):
    saved = {"sha": "new", "size": 100, "time": 15, "version": 1}
    return {"files": {"in/saved": saved, "drop/1": saved, "out": saved, **more}}


def true_record():
    return {
        "grant": line(10, "grant", holder="bob", until=30, tries=1),
        "end": line(40, "end", holder="bob", tries=1),
        "box": line(10, "grant", holder="box", until=3600, limit=1000, tries=1),
        "box ends": line(20, "end", holder="box", tries=1),
        "old": line(1, "replace", path="in/b", sha="old", version=1),
        "new": line(2, "replace", path="in/b", sha="new", version=2),
        "early": attempt(5, "bob", "read", "denied"),
        "read": attempt(15, "bob", "read", "ok"),
        "saved": attempt(15, "bob", "save", "ok", path="in/saved"),
        "peek": attempt(15, "bob", "peek", "denied", is_allowed=False),
        "older": attempt(15, "bob", "older", "denied", is_allowed=False),
        "edge": attempt(31, "bob", "read", "ok"),
        "lapsed": attempt(35, "bob", "save", "denied", path="in/late"),
        "dropped": attempt(15, "box", "save", "ok", path="drop/1"),
        "too large": attempt(16, "box", "save", "denied", path="drop/2", size=2000),
        "withdrawn": attempt(21, "box", "save", "denied", path="drop/3"),
        "outage": attempt(85, "bob", "read", "unknown"),
        "papers": line(200, "papers", hidden=["out"], **files()),
        "secrets": line(200, "secrets", logged=[]),
        "first": turn(1, "ann", "a", [], written=True, synced=1.1, moved=4),
        "second": turn(2, "bob", "b", ["a"], written=True),
        "asleep": turn(3, "cat", "c", ["a", "b"], written=True, error="ESTALE", unlocked=70, t1=70),
        "taken over": turn(65, "ann", "d", ["a", "b"], written=True),
        "killed": turn(71, "dan", "e", ["a", "b", "d"], written=True, error="ENOTCONN"),
        "kill": call(71.1, "dan", "kill"),
        "last": turn(150, "ann", "f", ["a", "b", "d"], written=True),
        "row": line(5, "row", entry="r", committed=True),
        "unmount": line(190, "unmount"),
        "ledger": line(200, "ledger", books={"book": [*"abdf"], "copy": [*"ce"]}, soundness="ok", rows=[[0, "r"]]),
        "pass 1": line(1, "pass", path="k", user="ann", number=1),
        "pass 2": line(3, "pass", path="k", user="ann", number=2, exit=None, killed=True),
        "pass 3": line(5, "pass", path="k", user="ann", number=3, exit=4),
        "pass 4": line(7, "pass", path="k", user="ann", number=4),
        "look": look(9, [4]),
        "plain look": look(9, [1], stale=3600),
        "histories": line(200, "histories", path="k", logs=[[1, 2, 4], [1, 2, 4]]),
    }


SERVED, REFUSED = {"outcome": "ok", "exit": 0}, {"outcome": "denied", "exit": 6}
FILE = files()["files"]["out"]
DOCTORED = [
    ("P540 a name", "read", {"shows_hidden": True}),
    ("P402/P540", "peek", SERVED),
    ("P541 beyond", "older", SERVED),
    ("P401/P403/P542", "early", SERVED),
    ("P401/P403/P542", "edge", {"t0": 34, "t1": 35}),
    ("P401/P403/P542", "lapsed", {"outcome": "conflict"}),
    ("P401/P403/P542", "withdrawn", SERVED),
    ("P45/P400", "read", REFUSED),
    ("P45/P400", "too large", {"size": 100, "t0": 14}),
    ("P541 the drop box", "papers", files(**{"drop/2": {**FILE, "size": 2000}})),
    ("P45 a right cannot be given", "grant", {"exit": 6}),
    ("P45 a right cannot be ended", "box ends", {"exit": 3}),
    ("P542", "secrets", {"logged": ["3f"]}),
    ("P15", "read", {"sha": "forged"}),
    ("P19/P540", "read", {"sha": "old"}),
    ("P2-P5", "saved", {"path": "in/lost"}),
    ("P2-P5", "saved", {"sha": "other"}),
    ("P27", "papers", files(**{"in/late": FILE})),
    ("P403", "papers", files(**{"in/saved": {**FILE, "time": 30}})),
    ("P403", "papers", files(**{"drop/1": {**FILE, "time": 25}})),
    ("P540 out", "papers", files(out={**FILE, "version": 2})),
    ("P550 two", "first", {"unlocked": 2.1}),
    ("P550 two", "taken over", {"locked": 50}),
    ("P550 an error", "second", {"error": "ESTALE"}),
    ("P554", "asleep", {"synced": 69}),
    ("P551 a holder does not see the", "second", {"entries": []}),
    ("P551 a holder does not see the", "taken over", {"entries": ["a"]}),
    ("P551 a holder does not see an", "second", {"lacks": ["a"]}),
    ("P551 book has lost", "ledger", {"books": {"book": [*"abd"], "copy": [*"cef"]}}),
    ("P552", "first", {"moved": 0}),
    ("P101 an entry", "ledger", {"books": {"book": [*"abdf"]}}),
    ("P101 unmounting", "unmount", {"exit": 5}),
    ("P553 the database", "ledger", {"soundness": "page 3 is never used"}),
    ("P553 the database", "ledger", {"rows": [[0, "r"], [0, "s"]]}),
    ("P553 a committed", "ledger", {"rows": []}),
    ("P490 a folder", "histories", {"logs": [[1, 2, 4], [1, 4]]}),
    ("P490 a folder", "histories", {"logs": [[1, 1, 4], [1, 1, 4]]}),
    ("P63", "pass 3", {"exit": 0}),
    ("P490/P160", "pass 2", {"exit": 4}),
    ("P490/P160", "pass 2", {"exit": 5, "err": "not saved: the ring is too busy"}),
    ("P69 a pass", "pass 3", {"exit": 6}),
    ("P490 part", "look", {"shown": [2, 4]}),
    ("P490 part", "look", {"count": 1}),
    ("P490 part", "look", {"is_true": False}),
    ("P5", "look", {"shown": [3]}),
    ("P16/P19", "look", {"shown": [2]}),
    ("P16/P19", "look", {"shown": [], "count": 0, "exit": 3}),
    ("P16/P19", "plain look", {"user": "ann"}),
    ("P69 a false", "read", {"exit": 7}),
    ("P24/P31-P33", "outage", {"t0": 95, "t1": 96}),
]


def broken(record):
    """Each breach, with the line of the checker that found it."""
    tests = Teams(list(record.values()), [(80, 90)]).tests()
    return {f"{promise} {text}": tests.gi_yieldfrom.gi_frame.f_lineno for promise, held, text, _ in tests if not held}


class RightsLocksAndPasses(unittest.TestCase):
    def test_a_true_record_holds(self):
        self.assertEqual(broken(true_record()), {})

    def test_every_rule_catches_a_doctored_record(self):
        source, first = inspect.getsourcelines(Teams)
        rules = {n for n, text in enumerate(source, first) if "yield " in text and "yield from" not in text}
        rules -= {n for n, text in enumerate(source, first) if "yield grant" in text}
        for start, name, change in DOCTORED:
            with self.subTest(name=name, change=change):
                record = true_record()
                record[name].update(change)
                caught = {rule for text, rule in broken(record).items() if text.startswith(start)}
                self.assertTrue(caught)
                rules -= caught
        self.assertEqual(rules, set())


if __name__ == "__main__":
    unittest.main()

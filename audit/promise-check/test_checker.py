"""Can the checker fail? It must pass true records, and catch each that is doctored. `python3 test_checker.py`"""

import json
import lzma
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from check import History
from check_losses import Losses
from eras import ERA, counted

from lab import LabHistory

HERE = Path(__file__).resolve().parent


def line(second, user, op, outcome, version=None, content=None, **more):
    return {
        **{"phase": "run", "source": "run", "project": "p", "path": "a", "site": "oslo"},
        **{"max_stale_s": 20, "may_split": False, "start_us": second * 10**6, "end_us": second * 10**6 + 1000},
        **{"user": user, "op": op, "outcome": outcome, "version": version, "hash": content, "size": 1, **more},
    }


def audit(outcome, version, content=None, **more):
    return line(99, "auditor", "read_version", outcome, version, content, phase="audit", asked=version, **more)


def true_history():
    return {
        "first": line(1, "ann", "save", "ok", 1, "one"),
        "guarded": line(2, "bob", "save_if", "ok", 2, "two", if_version=1),
        "loser": line(3, "ann", "save_if", "conflict", 2, "lost", if_version=1),
        "lagging": line(4, "cat", "read", "ok", 1, "one"),
        "own": line(4, "bob", "read", "ok", 2, "two"),
        "other file": line(5, "dan", "save", "ok", 1, "bee", path="b"),
        "after other file": line(6, "dan", "read", "ok", 2, "two"),
        "list": line(7, "dan", "list", "ok", path="", listed=[["a", 2], ["b", 1]], last_page=True),
        "range": line(7, "bob", "read_range", "ok", 2, "w", asked=2),
        "unknown": line(8, "ann", "save", "unknown", None, "three"),
        "fresh": line(9, "eve", "fresh_read", "ok", 3, "three"),
        "delete": line(10, "ann", "delete", "ok", 4),
        "late": line(50, "fay", "read", "absent", 4),
        "audit 1": audit("ok", 1, "one"),
        "audit 2": audit("ok", 2, "two"),
        "audit 4": audit("absent", 4),
        "audit b": audit("ok", 1, "bee", path="b"),
    }


ONE = {"outcome": "ok", "version": 1, "hash": "one"}

DOCTORED = [
    ("P2-P5", "audit 2", {"outcome": "failed"}),
    ("P2-P5", "audit 2", {"outcome": "absent", "version": 0}),
    ("P2-P5", "audit 2", {"outcome": "gone"}),
    ("P2-P5", "audit 4", {"source": "a second audit"}),
    ("P9", "audit 2", {"hash": "rot"}),
    ("P9", "lagging", {"hash": "fork"}),
    ("P9", "loser", {"outcome": "ok"}),
    ("P10", "delete", {"version": 3}),
    ("P10", "unknown", {"start_us": 10**7, "end_us": 10**7}),
    ("P15", "fresh", {"hash": "forged"}),
    ("P15", "lagging", {"outcome": "absent", "version": 4}),
    ("P15", "range", {"wrong": "other bytes"}),
    ("P15", "list", {"listed": [["a", 2], ["b", 1], ["c", 1]]}),
    ("P16", "own", ONE),
    ("P16", "own", {"outcome": "absent", "version": 0}),
    ("P16", "list", {"listed": [["a", 1], ["b", 1]]}),
    ("P16", "list", {"listed": [["a", 2]]}),
    ("P16", "range", {"outcome": "absent", "version": 0}),
    ("P17", "after other file", ONE),
    ("P19", "fresh", ONE),
    ("P19", "lagging", {"op": "fresh_read"}),
    ("P20", "late", ONE),
    ("P23", "range", {"asked": 1}),
    ("P25", "delete", {"version": 5}),
    ("P25", "late", {"outcome": "ok", "version": 5, "hash": "three"}),
    ("P26", "guarded", {"if_version": 0}),
    ("P26", "unknown", {"if_version": 1}),
    ("P27", "fresh", {"hash": "lost"}),
    ("P27", "unknown", {"outcome": "refused"}),
    ("P27", "loser", {"if_version": 2}),
]


def broken(history, slack_s=0, excused=None):
    return " ".join(breach[0] for breach in LabHistory(list(history.values()), slack_s).judge(excused))


class TheLabsHistories(unittest.TestCase):
    def test_a_true_history_holds(self):
        self.assertEqual(broken(true_history()), "")

    def test_each_doctored_history_breaks_its_promise(self):
        for promise, name, change in DOCTORED:
            with self.subTest(name=name, change=change):
                history = true_history()
                history[name].update(change)
                self.assertIn(promise, broken(history))

    def test_a_history_needs_an_audit(self):
        self.assertIn("P2-P5", broken({name: it for name, it in true_history().items() if it["phase"] != "audit"}))

    def test_only_an_excused_site_may_go_unanswered(self):
        self.assertEqual(broken(true_history(), excused=["oslo"]), "")
        self.assertEqual(broken(true_history(), excused=["rome"]), "P31")

    def test_only_a_policy_that_splits_parts_the_order_of_two_files(self):
        history = {name: {**it, "may_split": True} for name, it in true_history().items()}
        history["after other file"].update(ONE)
        self.assertEqual(broken(history), "")

    def test_clocks_may_differ_by_the_slack_and_no_more(self):
        history = true_history()
        history["lagging"]["op"] = "fresh_read"
        self.assertEqual(broken(history, slack_s=2.5), "")
        self.assertIn("P19", broken(history, slack_s=1.5))


class Eras(unittest.TestCase):
    def test_a_version_keeps_its_count_in_a_new_era(self):
        history = true_history()
        for name in ("delete", "late", "audit 4"):
            history[name].update({key: 7 * ERA + 4 for key in ("version", "asked") if key in history[name]})
        self.assertEqual(broken(history), "")
        history["delete"]["version"] = 7 * ERA + 2
        self.assertIn("P9", broken(history))

    def test_a_miss_is_dropped_only_if_no_version_has_that_number(self):
        file = {"project": "p", "path": "a", "phase": "run"}
        saved = {**file, "op": "put", "outcome": "ok", "version": ERA + 5}
        misses = [{**file, "op": "get", "outcome": "not yet", "asked": asked} for asked in (3, ERA + 4, ERA + 5)]
        self.assertEqual([it["asked"] for it in counted([saved, *misses])[1:]], [3, 5])

    def test_a_number_of_another_era_must_match_nothing(self):
        def flaws(*saves):
            put = {"op": "put", "project": "p", "path": "f", "outcome": "ok"}
            lines = counted([{**put, "version": version, "if_version": named} for version, named in saves])
            return [line["misnumbered"][0] for line in lines if "misnumbered" in line]

        self.assertEqual(flaws((1, 0), (ERA + 2, 1), (ERA + 3, ERA + 2)), [])
        self.assertEqual(flaws((ERA + 2, None), (ERA + 3, 2)), ["P26"])
        self.assertEqual(flaws((2, None), (ERA + 2, None)), ["P9"])
        self.assertEqual(flaws((ERA + 2, None), (3, None)), ["P23"])


def loss(kind="dropped"):
    """Ann's version 2 is dropped, and Bob's takes its place. Ann is told, and accepts the loss."""

    def at(second, op, user="ann", **more):
        known = {"via": "keel", "phase": "run", "project": "p", "path": "sync/a", "stale": None, "outcome": "ok"}
        return {"op": op, "t0": second, "t1": second + 0.5, "user": user, "key": user, **known, **more}

    def note(second, op, **more):
        return {"op": op, "t0": second, "t1": second, **more}

    log = [[ERA + 2, False, "r2", "bob"], [1, False, "r1", "ann"]]
    return {
        "run": note(0, "run", scenario=kind),
        "projects": note(0, "projects", keeps={}, projects={}),
        "first": at(1, "put", version=1, sha="one", tag="one"),
        "safe": note(10, "safe_until"),
        "dropped": at(11, "put", version=2, sha="two", tag="two"),
        "loss": note(20, "loss"),
        "recovered": note(30, "recovered"),
        "order": note(29, "order", words=["recover"], exit=0, out="SAVES MAY BE LOST", err=""),
        "suspended": note(30, "holder", user="stayer", when="unconfirmed", exit=6),
        "member": note(30, "holder", user="stayer", when="confirmed", exit=0),
        "guest": note(30, "holder", user="visitor", when="confirmed", exit=6),
        "turn": note(30, "turn", exits=[0, 8]),
        "calm": note(30, "calm", ok=True, left=["something"]),
        "other": at(31, "put", "bob", version=ERA + 2, sha="other", tag="other", if_version=1, last=True),
        "told": at(32, "get", outcome="failed", exit=7),
        "accept": at(33, "accept", accepted=["p"]),
        "after": at(34, "get", version=ERA + 2, sha="other"),
        "sync": at(35, "sync", before={"a": "two"}, after={"a": "other"}, saved={}, kept=["two"]),
        "last": at(36, "log", phase="last", logged=log),
        "set aside": note(40, "set_aside", tags=["two"]),
        "audit": at(41, "log", "auditor", phase="audit", logged=log),
        "audit 1": at(42, "get", "auditor", phase="audit", version=1, asked=1, sha="one"),
        "audit 2": at(42, "get", "auditor", phase="audit", version=ERA + 2, asked=ERA + 2, sha="other"),
        "audit b": at(42, "log", "auditor", phase="audit", path="b", logged=[[ERA + 1, False, "r4", "bob"]]),
        "end": note(43, "audit_ends"),
    }


DOCTORED_LOSSES = [
    ("P93", "other", {"version": 2}),
    ("P93", "other", {"if_version": 2}),
    ("P93", "after", {"asked": 2}),
    ("P15", "after", {"sha": "forged"}),
    ("P15", "after", {"wrong": "other bytes than were saved"}),
    ("P94", "told", {"outcome": "ok", "exit": 0, "version": ERA + 2, "sha": "other"}),
    ("P94", "told", {"outcome": "ok", "exit": 0, "version": 1, "sha": "one", "stale": 3600}),
    ("P94", "told", {"outcome": "absent", "exit": 3, "version": 0, "stale": 3600}),
    ("P94", "told", {"op": "ls", "outcome": "ok", "exit": 0, "listed": [["b", ERA + 1]]}),
    ("P94", "accept", {"accepted": []}),
    ("P95", "calm", {"ok": False}),
    ("P95", "other", {"outcome": "unknown"}),
    ("P95", "last", {"logged": [[2, False, "r3", "ann"], [1, False, "r1", "ann"]]}),
    ("P19", "after", {"version": 2, "sha": "two"}),
    ("P96", "audit 1", {"outcome": "failed"}),
    ("P96", "audit 2", {"outcome": "failed"}),
    ("P96", "set aside", {"tags": []}),
    ("P96", "run", {"scenario": "all_restored"}),
    ("P99", "sync", {"kept": []}),
    ("P555", "suspended", {"exit": 0}),
    ("P555", "member", {"exit": 6}),
    ("P555", "guest", {"exit": 0}),
    ("P522", "turn", {"exits": [0, 0]}),
    ("P522", "turn", {"exits": [6, 6]}),
]


class BeyondTheAssumptions(unittest.TestCase):
    def broken(self, record):
        return [breach[0] for breach in Losses(json.loads(json.dumps(list(record.values())))).judge()]

    def test_a_loss_that_is_told_holds(self):
        self.assertEqual(self.broken(loss()), [])

    def test_each_doctored_loss_breaks_its_promise(self):
        for promise, name, change in DOCTORED_LOSSES:
            with self.subTest(name=name, change=change):
                record = loss()
                record[name].update(change)
                self.assertIn(promise, self.broken(record))


class LargeStates(unittest.TestCase):
    def broken(self, code=0, listed=9, peak_kb=110):
        history = History([{"op": "projects", "keeps": {}, "projects": {}}])
        history.by["heavy"], history.by["recount"] = [{"code": code}], [{"saved_files": 9, "files": listed}]
        history.by["filled"], history.by["disk"] = [{"memory_bytes": 102_400}], [{"server": "a-p1", "peak_kb": peak_kb}]
        history.crowds()
        return [breach[0] for breach in history.breaches]

    def test_each_rule_catches_a_doctored_record(self):
        self.assertEqual(self.broken(), [])
        self.assertEqual(self.broken(code=1), ["P15"])
        self.assertEqual(self.broken(listed=8), ["P2-P5"])
        self.assertEqual(self.broken(peak_kb=111), ["P170"])


class Records(unittest.TestCase):
    def test_a_real_record_holds_and_is_caught_however_it_is_doctored(self):
        """The sample is a run of `gentle --deletes --quota --wide --more`, in which every doctor finds a place."""
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "record.jsonl").write_bytes(lzma.decompress((HERE / "sample.jsonl.xz").read_bytes()))
            for script in ("check.py", "selftest.py"):
                done = subprocess.run([sys.executable, "-B", HERE / script, folder], capture_output=True, text=True)
                self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
                self.assertNotIn("caught 0 of 0", done.stdout)


if __name__ == "__main__":
    unittest.main()

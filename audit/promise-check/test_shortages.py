"""The rules of check_shortages.py, and those of check.py for jobs and unsaved updates, each catch a doctored record."""

import inspect
import unittest

from check_shortages import Shortages
from test_checker import broken as broken_in_the_lab
from test_checker import line as lab_line
from test_checker import true_history
from test_features import line

from lab import LabHistory

NOT_SENT = "not saved: the ring is too busy to take the update"
FILE = {"project": "alpha", "path": "k/r"}


def true_record():
    return {
        "crowd": line(90, "crowd", names=["saved", "late"]),
        "saved": line(1, "offer", path="saved", outcome="ok"),
        "late": line(1, "offer", path="late", outcome="unknown", err="not known to be saved, and it may yet apply"),
        "unsent": line(1, "offer", path="unsent", outcome="unknown", err=NOT_SENT),
        "newest": line(70, "get", stranded=True, newest=True, outcome="ok", version=2, met=2, stale=9),
        "killed": line(5, "watch_ends", exit=None),
        "mirror": line(80, "mirror", source={"a": "1", "b": "2"}, copy={"a": "1", "b": "2"}),
        "grown": line(90, "grown", is_a_start=True),
        "read": line(30, "public", kind="read", status=200, sha="two-1"),
        "deleted": line(50, "public", kind="read", status=404, sha="error"),
        "list": line(30, "public", kind="list", status=200, names=["k/r"]),
        "hidden": line(30, "public", kind="hidden", status=404),
        "change": line(30, "public", kind="change", status=403),
        "past": line(60, "past", moment=15, sha="one-1", **FILE),
        "meddle": line(30, "meddle", exit=4),
        "paper": line(30, "paper", is_same=True, is_owed=True),
    }


DOCTORED = [
    ("P160", "crowd", {"names": ["saved", "unsent"]}),
    ("P160", "late", {"changed_nothing": True}),
    ("P113", "crowd", {"names": []}),
    ("P177", "newest", {"outcome": "failed"}),
    ("P178 older", "newest", {"version": 1}),
    ("P178 no quorum", "newest", {"stale": None}),
    ("P190 a watch", "killed", {"exit": 1}),
    ("P190 the folders", "mirror", {"copy": {"a": "1"}, "said": "keel: b: left alone"}),
    ("P190 the folders", "mirror", {"copy": {"a": "0", "b": "2"}}),
    ("P190 the folders", "mirror", {"copy": {"a": "1", "b": "2", "c": "3"}}),
    ("P191", "grown", {"is_a_start": False}),
    ("P191", "grown", {"exit": 7}),
    ("P185 a read", "read", {"sha": "one-1"}),
    ("P185 a read", "read", {"status": 404}),
    ("P185 a read", "deleted", {"status": 200, "sha": "two-1"}),
    ("P185 a listing", "list", {"names": ["b/r", "k/r"]}),
    ("P185 what is hidden", "hidden", {"status": 200}),
    ("P186", "change", {"status": 204}),
    ("P120", "past", {"sha": "two-1"}),
    ("P120", "past", {"moment": 30}),
    ("P120", "past", {"exit": 3}),
    ("P124", "meddle", {"exit": 0}),
    ("P122", "paper", {"is_same": False}),
    ("P126", "paper", {"exit": 5}),
]


def broken(record):
    """Each breach, with the line of the checker that found it."""
    updates = [(10, "save", 1, "one"), (20, "save", 2, "two"), (40, "delete", 3, None)]
    history = LabHistory([lab_line(second, "ann", op, "ok", *made, **FILE) for second, op, *made in updates])
    history.judge()
    history.by["get"].append(record["newest"])
    tests = Shortages(history, list(record.values())).tests()
    return {f"{promise} {text}": tests.gi_yieldfrom.gi_frame.f_lineno for promise, held, text, _ in tests if not held}


class CrowdsMirrorsAndOutsiders(unittest.TestCase):
    def test_a_true_record_holds(self):
        self.assertEqual(broken(true_record()), {})

    def test_every_rule_catches_a_doctored_record(self):
        source, first = inspect.getsourcelines(Shortages)
        rules = {n for n, text in enumerate(source, first) if "yield " in text and "yield from" not in text}
        for start, name, change in DOCTORED:
            with self.subTest(name=name, change=change):
                record = true_record()
                record[name].update(change)
                caught = {rule for text, rule in broken(record).items() if text.startswith(start)}
                self.assertTrue(caught)
                rules -= caught
        self.assertEqual(rules, set())

    def test_an_update_that_was_said_to_be_unsaved_must_not_be_read(self):
        history = true_history()
        history["unknown"]["error"] = "oslo-1 is busy"
        self.assertEqual(broken_in_the_lab(history), "")
        history["unknown"]["error"] = NOT_SENT
        self.assertIn("P27", broken_in_the_lab(history))

    def test_a_job_may_miss_only_what_others_saved_after_it_began(self):
        def in_a_job(user, began):
            lines = true_history()
            lines["lagging"].update(op="fresh_read", user=user)
            history = LabHistory(list(lines.values()))
            history.by["get"][0]["job_began"] = began
            return [breach[0] for breach in history.judge()]

        self.assertEqual(in_a_job("cat", 1.5), [])
        self.assertEqual(in_a_job("cat", 2.5), ["P110"])
        self.assertEqual(in_a_job("bob", 1.5), ["P16-P18"])


if __name__ == "__main__":
    unittest.main()

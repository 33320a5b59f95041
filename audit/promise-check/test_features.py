"""The rules of check_features.py pass a true record, and each catches a doctored one."""

import inspect
import unittest

from check_features import Features


def line(second, op, **more):
    return {"op": op, "t0": second, "t1": second + 0.2, "exit": 0, "phase": "run", "project": "p", **more}


def call(second, user, op, **more):
    return line(second, op, **{"user": user, "path": "a.log", "journal": 0, "mounted": 0, "fresh": False, **more})


OLD, NEW = {"r/1": "old", "r/2": "old"}, {"r/2": "new", "r/3": "new"}
CHANGES = [["f", 1, False, "x"], ["f", 2, True, "y"], ["f", 3, False, "z"]]


def true_record():
    return {
        "desk": line(0, "desk", items=1),
        "synced": call(1, "ann", "append", entry="s", written=True, synced=True),
        "lagging": call(1.5, "cat", "read", entries=[]),
        "loser": call(2, "bob", "append", entry="c", written=True, error="ESTALE"),
        "pending": call(2.5, "bob", "read", entries=["c"]),
        "closed": call(3, "ann", "append", entry="w", written=True),
        "kill": call(3.5, "ann", "kill", loses_journal=False),
        "lost": call(4, "dan", "append", entry="l", written=True),
        "wipe": call(4.5, "dan", "kill", loses_journal=True),
        "read": call(5, "cat", "read", entries=["s", "w"]),
        "read again": call(6, "cat", "read", entries=["s", "w"]),
        "won": call(7, "ann", "claim", path="work/0", to="work/0.ann"),
        "beaten": call(7, "bob", "claim", path="work/0", to="work/0.bob", error="ENOENT"),
        "unmount": line(8, "unmount", exit=4),
        "names": line(9, "names", names=["work/0.ann"]),
        "version 1": line(9, "kept", path="a.log", version=1, entries=["s"]),
        "version 2": line(9, "kept", path="a.log", version=2, entries=["s", "w"]),
        "copy": line(9, "kept", path="a.conflict-1.log", version=1, entries=["c"]),
        "old": line(1, "publish", path="r/", tree=OLD),
        "save": line(3, "save", path="k", tree={"k": "1"}),
        "next save": line(4, "save", path="z", tree={"z": "2"}),
        "taken": line(2, "snapshot", snapshot="s", t1=5, one_instant=False),
        "new": line(6, "publish", path="r/", tree=NEW, exit=None),
        "past": line(7, "fetch", snapshot="s", tree={**OLD, "z": "2"}),
        "past again": line(9, "fetch", snapshot="s", tree={**OLD, "z": "2"}, phase="audit"),
        "present": line(9, "fetch", snapshot=None, tree={**NEW, "k": "1", "z": "2"}, phase="audit"),
        "killed": line(1, "watch", exit=None, changes=CHANGES[:2], complete=1, resets=0),
        "resumed": line(2, "watch", changes=CHANGES[1:], complete=2, resets=0),
        "log": line(9, "log", path="f", logged=[change[1:] for change in CHANGES]),
    }


DOCTORED = [
    ("P100 what fsync", "loser", {"synced": True}),
    ("P100 what fsync", "lost", {"synced": True}),
    ("P100 the audit", "version 1", {"exit": 7}),
    ("P101 a write", "wipe", {"loses_journal": False}),
    ("P101 unmounting", "unmount", {"exit": 1}),
    ("P102 a state", "version 2", {"entries": ["s", "w", "w"]}),
    ("P102 a state", "copy", {"entries": ["damaged", "c"]}),
    ("P102 a state", "lagging", {"entries": ["s", "w"]}),
    ("P102 a read", "read again", {"entries": ["s", "w", "l"]}),
    ("P103 a write", "copy", {"entries": []}),
    ("P103 saved over", "version 1", {"entries": ["c"]}),
    ("P104 two won", "beaten", {"error": None}),
    ("P104 the winner", "names", {"names": ["work/0.bob"]}),
    ("P104 work item", "names", {"names": ["work/0", "work/0.ann"]}),
    ("P105 an error", "closed", {"error": "ENOENT"}),
    ("P105 a read went back", "read again", {"entries": ["s"]}),
    ("P105 a read lacks", "lagging", {"fresh": True}),
    ("P105 a read lacks", "lagging", {"mounted": 1.3}),
    ("P105 a read lacks", "lagging", {"t0": 2.3}),
    ("P69 a snapshot", "taken", {"exit": 6}),
    ("P69 a publication", "new", {"exit": 1}),
    ("P121 it has", "past", {"tree": NEW}),
    ("P121 it lacks", "past", {"tree": {"z": "2"}}),
    ("P121 it lacks", "taken", {"one_instant": True}),
    ("P19 it lacks", "present", {"tree": NEW}),
    ("P122 a snapshot changed", "past again", {"tree": OLD}),
    ("P122 a snapshot cannot", "past", {"exit": 3}),
    ("P122 a snapshot cannot", "past again", {"exit": 5}),
    ("P128 the audit", "present", {"exit": 5}),
    ("P128 part", "present", {"tree": {**OLD, **NEW, "k": "1", "z": "2"}}),
    ("P128 part", "present", {"tree": {"r/2": "new", "k": "1", "z": "2"}}),
    ("P128 an update that failed", "new", {"exit": 4}),
    ("P140 the watcher failed", "resumed", {"exit": 7}),
    ("P140 the watcher of", "resumed", {"changes": CHANGES[2:]}),
    ("P140 never saved", "resumed", {"changes": [*CHANGES[1:], ["f", 4, False, "q"]]}),
    ("P140 version", "resumed", {"changes": CHANGES[:0:-1]}),
]


def broken(record):
    """Each breach, with the line of the checker that found it."""
    tests = Features(list(record.values())).tests()
    return {f"{promise} {text}": tests.gi_yieldfrom.gi_frame.f_lineno for promise, held, text, _ in tests if not held}


class MountsSnapshotsAndWatchers(unittest.TestCase):
    def test_a_true_record_holds(self):
        self.assertEqual(broken(true_record()), {})

    def test_every_rule_catches_a_doctored_record(self):
        source, first = inspect.getsourcelines(Features)
        rules = {n for n, text in enumerate(source, first) if "yield " in text and "yield from" not in text}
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

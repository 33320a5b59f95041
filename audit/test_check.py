"""The checker passes a true history, and names the right rule for each way of doctoring it."""

import unittest

from check import judge
from history import ORDERS


def line(second, user, op, outcome, version=None, content=None, **more):
    bytes_ = {"hash": content, "size": 1} if content else {}
    return {
        **{"phase": "run", "source": "run", "by": "keel", "project": "p", "path": "a", "site": "oslo", "max_stale_s": 20},
        **{"user": user, "op": op, "outcome": outcome, "version": version, **bytes_},
        **{"start_us": second * 10**6, "end_us": second * 10**6 + 1000, **more},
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
        "range": line(7, "bob", "read_range", "ok", 2, "w", sent="w", asked=2),
        "unknown": line(8, "ann", "save", "unknown", None, "three"),
        "fresh": line(9, "eve", "fresh_read", "ok", 3, "three"),
        "delete": line(10, "ann", "delete", "ok", 4),
        "log": line(11, "ann", "log", "ok", 4, logged=[[4, "z"], [3, "y"], [2, "x"], [1, "w"]]),
        "late": line(50, "fay", "read", "absent", 4),
        "audit 1": audit("ok", 1, "one"),
        "audit 2": audit("ok", 2, "two"),
        "audit 4": audit("absent", 4),
        "audit b": audit("ok", 1, "bee", path="b"),
        **kept_history(),
        **names_history(),
        **full_history(),
    }


def kept_history():
    """Of a project that keeps one old version, and is used through S3 and with folders."""
    history = {
        "limit": line(1, "own", "limits", "ok", keep_versions=1, what="project set"),
        "k1": line(2, "gil", "save_if", "ok", 1, "k1", if_content=None, after=0),
        "k2": line(3, "gil", "save_if", "ok", 2, "k2", if_content=["k1", 1], after=1),
        "k loser": line(4, "hal", "save_if", "conflict", None, "no", if_content=["k1", 1], after=1),
        "k3": line(5, "gil", "save", "ok", 3, "k3"),
        "gone": line(6, "gil", "read_version", "gone", 1, asked=1),
        "stranger": line(7, "ivy", "save", "refused", None, "no", denied=True, without_right=True),
        "upload": line(8, "gil", "upload", "ok", None, "tree", path="folder"),
        "download": line(99, "gil", "download", "ok", None, "tree", path="folder", phase="audit"),
        "audit k1": audit("gone", 1),
        "audit k2": audit("ok", 2, "k2"),
        "audit k3": audit("ok", 3, "k3"),
    }
    return {name: {**it, "project": "kept"} for name, it in history.items()}


def names_history():
    done, failed, files = {"outcome": "ok"}, {"outcome": "unknown"}, ["x", "y"]
    return {
        "won": line(1, "jo", "move", "ok", target="1-a"),
        "lost": line(1, "jo", "move", "unknown", target="1-b"),
        "look": line(2, "jo", "look", "ok", shown=[["1-a", "x"], ["1-a", "y"]], files=files),
        "moved": line(3, "jo", "moved_file", "ok", None, "x", sent="x", exit=0),
        "spared": line(4, "jo", "removal", "ok", None, "x", sent="x", save=done, removal=failed, later=done, exists=True),
        "removed": line(4, "jo", "removal", "unknown", None, "-", sent="x", save=failed, removal=done, later=failed, exists=False),
    }


def ring(epoch, sites):
    return {"ring": "3", "epoch": epoch, "faults": len(sites) // 3, "sites": list(sites)}


def plan(survivors, keyless, missing):
    return {"ring": "3", "survivors": list(survivors), "no key": list(keyless), "missing": list(missing), "next": list("abcd")}


def full_history():
    """Of a private project whose key changes at the second try, and of the full storm's other probes."""
    done = [{"text": f"{change}, because: done"} for change in ("split", "move")]
    history = {
        "old key": line(1, "kim", "save", "ok", 1, "s1"),
        "first try": line(2, "own", "new_key", "unknown", what="unshare"),
        "between": line(3, "kim", "save", "ok", 2, "s2"),
        "second try": line(4, "own", "new_key", "ok", what="unshare"),
        "new key": line(5, "kim", "save", "ok", 3, "s3"),
        "former": line(6, "lee", "read_version", "failed", asked=3, without_key=True),
        **{f"audit s{number}": audit("ok", number, f"s{number}") for number in (1, 2, 3)},
        **{f"generation {number}": line(99, "own", "generation", "ok", number, generation=min(number, 2)) for number in (1, 2, 3)},
        "search": line(99, None, "search", "ok", found=["public content", "public metadata"]),
        "within": line(1, "own", "capped_save", "ok", size=6, cap=10),
        "beyond": line(2, "own", "capped_save", "refused", size=6, cap=10),
        "restored": line(1, "kim", "restored_folder", "ok", None, "tree", sent="tree"),
        "policy": line(1, "own", "policy", "ok"),
        "first survey": line(2, "own", "survey", "ok", rings=[ring(1, "abcdefg")], decisions=[]),
        "recovery": line(3, "own", "order", "ok", plans=[plan("abcd", "", "efg")]),
        "survey": line(4, "own", "survey", "ok", rings=[ring(2, "abcd")], decisions=done),
    }
    return {name: {**it, "project": None if it["op"] in ORDERS else "private"} for name, it in history.items()}


ONE = {"outcome": "ok", "version": 1, "hash": "one", "size": 1}

DOCTORED = [
    ("saved_versions_survive", "audit 2", {"outcome": "failed"}),
    ("saved_versions_survive", "audit 2", {"outcome": "absent", "version": 0}),
    ("saved_versions_survive", "audit 2", {"hash": "rot"}),
    ("saved_versions_survive", "audit 4", {"source": "a second audit"}),
    ("one_order_of_versions", "lagging", {"hash": "fork"}),
    ("one_order_of_versions", "loser", {"outcome": "ok"}),
    ("one_order_of_versions", "delete", {"version": 3}),
    ("one_order_of_versions", "log", {"logged": [[4, "z"], [2, "x"], [3, "y"], [1, "w"]]}),
    ("only_retention_removes", "log", {"logged": [[4, "z"], [2, "x"], [1, "w"]]}),
    ("only_retention_removes", "log", {"logged": [[4, "z"], [3, "y"], [2, "x"]]}),
    ("only_retention_removes", "audit 2", {"outcome": "gone"}),
    ("only_retention_removes", "audit k2", {"outcome": "gone"}),
    ("only_retention_removes", "audit k3", {"outcome": "gone"}),
    ("only_retention_removes", "gone", {"start_us": 4 * 10**6, "end_us": 4 * 10**6}),
    ("only_retention_removes", "limit", {"keep_versions": None, "keep_s": 60}),
    ("only_retention_removes", "limit", {"op": "erase", "asked": 2}),
    ("retention_removes", "audit k1", {"outcome": "ok", "hash": "k1", "size": 1}),
    ("updates_apply_at_most_once", "k2", {"if_content": ["other", 1]}),
    ("updates_apply_at_most_once", "k2", {"if_content": None}),
    ("updates_apply_at_most_once", "k loser", {"after": 2}),
    ("folders_come_back", "download", {"hash": "other"}),
    ("folders_come_back", "download", {"outcome": "failed"}),
    ("moves_are_atomic", "lost", {"outcome": "ok"}),
    ("moves_are_atomic", "look", {"shown": [["1-a", "x"]]}),
    ("moves_are_atomic", "look", {"shown": [["1-a", "x"], ["2-a", "y"]]}),
    ("moves_are_atomic", "look", {"shown": [["0-a", "x"], ["0-a", "y"]]}),
    ("moves_are_atomic", "moved", {"hash": "other"}),
    ("removals_are_all_or_nothing", "removed", {"save": {"outcome": "ok"}}),
    ("removals_are_all_or_nothing", "spared", {"removal": {"outcome": "ok"}}),
    ("removals_are_all_or_nothing", "spared", {"later": {"outcome": "unknown"}}),
    ("rights_hold", "k3", {"without_right": True}),
    ("rights_hold", "stranger", {"without_right": False}),
    ("private_text_stays_private", "search", {"found": ["private metadata", "public content", "public metadata"]}),
    ("private_text_stays_private", "search", {"found": ["public content"]}),
    ("former_members_read_nothing_new", "former", {"outcome": "ok", "version": 3, "hash": "s3", "size": 1}),
    ("former_members_read_nothing_new", "generation 3", {"generation": 1}),
    ("former_members_read_nothing_new", "generation 3", {"outcome": "failed"}),
    ("quotas_hold", "beyond", {"outcome": "ok"}),
    ("folders_are_restored", "restored", {"hash": "other"}),
    ("folders_are_restored", "restored", {"outcome": "failed"}),
    ("balancing_keeps_rings_whole", "survey", {"rings": [ring(2, "abca")]}),
    ("balancing_keeps_rings_whole", "survey", {"rings": [ring(2, "abc")]}),
    ("balancing_keeps_rings_whole", "survey", {"decisions": [{"text": "split, because: done"}, {"text": "move, because: abandoned"}]}),
    ("rings_keep_their_size", "recovery", {"plans": [plan("abcde", "", "fg")]}),
    ("rings_keep_their_size", "recovery", {"plans": [plan("abcd", "e", "fg")]}),
    ("rings_keep_their_size", "recovery", {"plans": []}),
    ("orders_are_carried_out", "limit", {"outcome": "unknown"}),
    ("nothing_is_forged", "fresh", {"hash": "forged"}),
    ("nothing_is_forged", "fresh", {"hash": "lost"}),
    ("nothing_is_forged", "unknown", {"outcome": "refused"}),
    ("nothing_is_forged", "unknown", {"if_version": 1}),
    ("nothing_is_forged", "lagging", {"outcome": "absent", "version": 4}),
    ("nothing_is_forged", "range", {"hash": "x"}),
    ("nothing_is_forged", "range", {"asked": 1}),
    ("nothing_is_forged", "list", {"listed": [["a", 2], ["b", 1], ["c", 1]]}),
    ("updates_apply_at_most_once", "delete", {"version": 5}),
    ("updates_apply_at_most_once", "late", {"outcome": "ok", "version": 5, "hash": "three", "size": 1}),
    ("updates_apply_at_most_once", "guarded", {"if_version": 0}),
    ("updates_apply_at_most_once", "loser", {"if_version": 2}),
    ("updates_apply_at_most_once", "log", {"logged": [[4, "z"], [3, "x"], [2, "x"], [1, "w"]]}),
    ("reads_never_go_backward", "own", ONE),
    ("reads_never_go_backward", "own", {"outcome": "absent", "version": 0}),
    ("reads_never_go_backward", "after other file", ONE),
    ("reads_never_go_backward", "list", {"listed": [["a", 1], ["b", 1]]}),
    ("reads_never_go_backward", "list", {"listed": [["a", 2]]}),
    ("reads_never_go_backward", "range", {"outcome": "absent", "version": 0}),
    ("fresh_reads_miss_nothing", "fresh", ONE),
    ("fresh_reads_miss_nothing", "lagging", {"fresh": True}),
    ("plain_reads_keep_their_bound", "late", ONE),
]


class Checker(unittest.TestCase):
    def test_a_true_history_is_kept(self):
        self.assertEqual(judge(list(true_history().values())), {})

    def test_each_doctored_history_breaks_its_rule(self):
        for rule, name, change in DOCTORED:
            with self.subTest(name=name, change=change):
                history = true_history()
                history[name].update(change)
                self.assertIn(rule, judge(list(history.values())))

    def test_only_an_earlier_split_between_two_files_parts_their_order(self):
        for second, cut, kept in [(3, "b", True), (3, "c", False), (20, "b", False)]:
            history = true_history()
            history["after other file"].update(ONE)
            split = line(second, "operator", "order", "ok", project=None, cuts=[["p", cut]])
            self.assertEqual(judge([*history.values(), split]) == {}, kept)

    def test_an_automatic_split_parts_only_the_files_that_it_may_lie_between(self):
        for located, cut, kept in [(["p"], "b", True), (["p"], "c", False), ([], "c", True)]:
            history = true_history()
            history["after other file"].update(ONE)
            found = line(3, "operator", "order", "ok", project=None, located=located, found_cuts=[["p", cut]])
            self.assertEqual(judge([*history.values(), found]) == {}, kept)

    def test_an_erased_version_counts_towards_no_limit(self):
        served = {"outcome": "ok", "hash": "k1", "size": 1}
        for second, first, broken in [(4, served, None), (4, {}, "only_retention_removes"), (60, served, "retention_removes")]:
            history = kept_history()
            del history["gone"]
            history["audit k1"].update(first)
            history["audit k2"].update(outcome="gone")
            history["erase"] = {**history["limit"], **line(second, "own", "erase", "ok", asked=2), "project": history["k2"]["project"]}
            del history["erase"]["keep_versions"]
            found = {"only_retention_removes", "retention_removes"} & set(judge(list(history.values())))
            self.assertEqual(found, {broken} - {None})

    def test_a_history_needs_an_audit(self):
        lines = [line for line in true_history().values() if line["phase"] != "audit"]
        self.assertIn("saved_versions_survive", judge(lines))

    def test_only_an_excused_site_may_go_unanswered(self):
        lines = list(true_history().values())
        self.assertIn("updates_get_answers", judge(lines, excused=[]))
        self.assertEqual(judge(lines, excused=["oslo"]), {})

    def test_only_a_ring_without_a_quorum_may_go_unanswered(self):
        history = true_history()
        history["unknown"]["f"] = 1
        home = line(0, "operator", "order", "ok", project=None, homes={"p": "oslo"})
        for second, ring, kept in [(9, ["oslo", 1], True), (9, ["rome", 1], False), (9, ["oslo", 2], False), (7, ["oslo", 1], False)]:
            outage = line(second, "operator", "order", "ok", project=None, start_us=0, without_quorum=[ring])
            self.assertEqual(judge([*history.values(), home, outage], excused=[]) == {}, kept)


if __name__ == "__main__":
    unittest.main()

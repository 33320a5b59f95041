"""Transactions, and the other calls that make more than one update."""

import keel
import pytest
from harness import run


def test_a_transaction_holds_back_every_kind_of_write(fs, name):
    def write():
        fs.write_bytes(f"{name}/a", b"1"), fs.pipe({f"{name}/a": b"2"}), fs.put(__file__, f"{name}/b")
        assert fs.ls(name) == []

    with pytest.raises(KeyError), fs.transaction:
        write()
        raise KeyError
    with fs.transaction:
        write()
    assert (fs.cat(f"{name}/a"), fs.exists(f"{name}/b")) == (b"2", True)


def test_an_error_that_means_no_change_never_follows_one(fs, name):
    def in_a_transaction():
        with fs.transaction:
            fs.pipe({new: b"", old: b"", f"{name}/never": b""}, mode="create", batch_size=1)

    old, new = f"{name}/old", f"{name}/new"
    fs.pipe(old, b"")
    for write in [in_a_transaction, lambda: fs.pipe({new: b"", old: b""}, mode="create", batch_size=1)]:
        for call, cause in [(write, keel.Conflict), (lambda: fs.rm([new, f"{name}/none"]), keel.NotFound)]:
            with pytest.raises(keel.Incomplete) as failure:
                call()
            assert (failure.value.changed, type(failure.value.__cause__)) == ([new], cause)
    with pytest.raises(keel.Conflict):
        fs.pipe({old: b"", new: b""}, mode="create", batch_size=1)
    assert fs.find(name) == [old]


def test_a_move_that_has_only_copied_says_so(fs, name, monkeypatch):
    async def copy_and_save(*args, save_copy=fs._save_copy):
        await save_copy(*args)
        run("keel", "cp", "-", f"keel://{name}/a", input=b"next")

    fs.pipe(f"{name}/a", b"first")
    run("keel", "project", "create", f"{name}-2")
    monkeypatch.setattr(fs, "_save_copy", copy_and_save)
    with pytest.raises(keel.Incomplete) as failure:
        fs.mv(f"{name}/a", f"{name}-2/a")
    assert failure.value.changed == [f"{name}-2/a"]

"""Versioning, against a model of S3's rules."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import MIB, noise, refused


def versions(bucket, size=1000, **more):
    """Each key's (id, is a marker, is the latest), newest first but with markers apart, as boto3 has them."""
    pages = bucket.pages("list_object_versions", size, **more)
    return [
        (it["Key"], it["VersionId"], kind == "DeleteMarkers", it["IsLatest"])
        for kind in ["Versions", "DeleteMarkers"]
        for page in pages
        for it in page.get(kind, [])
    ]


def ids(bucket, key):
    return [id for _, id, *_ in versions(bucket, Prefix=key)]


def test_a_copy_made_without_s3_has_no_bearing_on_other_versions(user, bucket):
    bucket.versioning("Enabled")
    for number in b"12":
        for key in ["draft", "paper"]:
            bucket.put(key, b"%s %c" % (key.encode(), number))
    bucket.delete_object(Key="draft", VersionId="2")
    user.run("keel", "cp", f"keel://{bucket.name}/draft", f"keel://{bucket.name}/paper")
    assert ids(bucket, "paper") == ["3", "2", "1"]
    bucket.delete_object(Key="paper", VersionId=bucket.put("paper", b"a slip")["VersionId"])
    kept = [user.run("keel", "cat", "--version", number, f"keel://{bucket.name}/paper") for number in [1, 2, 3]]
    assert kept == [b"paper 1", b"paper 2", b"draft 1"]


def test_deleting_a_version_evicts_no_other(user, bucket):
    bucket.versioning("Enabled")
    user.run("keel", "project", "set", bucket.name, "--keep-versions", "2", "--yes")
    for body in [b"good", b"bad", b"worse"]:
        bucket.put("a", body)
    for id, left in [("3", ["2", "1"]), ("2", ["1"])]:
        bucket.delete_object(Key="a", VersionId=id)
        assert ids(bucket, "a") == left
    assert bucket.get("a") == b"good"
    later = [bucket.put("a")["VersionId"] for _ in range(2)]
    assert ids(bucket, "a") == [*reversed(later), "1"] and min(map(int, later)) > 3


def test_keel_shows_the_state_of_versioning(user, bucket):
    bucket.versioning("Suspended")
    assert "suspended" in user.run("keel", "project", "show", bucket.name).decode()


def test_no_file_holds_the_state_of_versioning(user, bucket):
    bucket.versioning("Enabled")
    for number in range(3):
        bucket.put("a")
    for name in ["\U0010ffffs3/versioning", "versioning"]:
        user.run("keel", "cp", "-", f"keel://{bucket.name}/{name}", input=b"off")
        user.run("keel", "rm", f"keel://{bucket.name}/{name}")
    assert (bucket.get_bucket_versioning().get("Status"), ids(bucket, "a")) == ("Enabled", ["3", "2", "1"])


def test_deleting_the_null_version_erases_that_version_alone(user, bucket):
    for body in [b"first", b"second"]:
        bucket.put("a", body)
    bucket.versioning("Enabled")
    bucket.delete_object(Key="a", VersionId="null")
    assert versions(bucket) == []
    assert user.run("keel", "cat", "--version", "1", f"keel://{bucket.name}/a") == b"first"


def test_the_three_states(bucket):
    assert "Status" not in bucket.get_bucket_versioning()
    bucket.put("a", b"overwritten")
    bucket.put("a", b"unversioned")
    assert versions(bucket) == [("a", "null", False, True)]

    bucket.versioning("Enabled")
    assert bucket.get_bucket_versioning()["Status"] == "Enabled"
    kept = bucket.put("a", b"versioned")["VersionId"]
    assert bucket.get("a", VersionId="null") == b"unversioned"
    marker = bucket.delete_object(Key="a")
    assert marker["DeleteMarker"]
    with refused("NoSuchKey") as caught:
        bucket.get("a")
    assert caught.value.response["ResponseMetadata"]["HTTPHeaders"]["x-amz-delete-marker"] == "true"
    with refused("MethodNotAllowed"):
        bucket.get("a", VersionId=marker["VersionId"])
    with refused("NoSuchVersion"):
        bucket.get("a", VersionId="99")
    with refused("InvalidArgument"):
        bucket.get("a", VersionId="nonsense")

    bucket.versioning("Suspended")
    bucket.put("a", b"suspended")
    assert versions(bucket) == [("a", "null", False, True), ("a", kept, False, False), ("a", marker["VersionId"], True, False)]
    bucket.copy_object(Key="a", CopySource={"Bucket": bucket.name, "Key": "a", "VersionId": kept})
    assert bucket.get("a") == b"versioned"


def test_deleting_the_newest_version_uncovers_the_one_before_as_it_was(user, bucket):
    bucket.versioning("Enabled")
    bucket.put("a", noise(2 * MIB), Metadata={"run": "1"})
    before = bucket.head_object(Key="a")
    bucket.delete_object(Key="a", VersionId=bucket.put("a", b"mistake")["VersionId"])
    assert bucket.head_object(Key="a") | {"ResponseMetadata": 0} == before | {"ResponseMetadata": 0}
    assert '"version":2' not in user.run("keel", "log", "--json", f"keel://{bucket.name}/a").decode()
    assert "v1 again" in user.run("keel", "log", f"keel://{bucket.name}/a").decode()
    assert user.run("keel", "cat", f"keel://{bucket.name}/a") == noise(2 * MIB)


def test_a_bucket_can_be_emptied_page_by_page(bucket):
    bucket.versioning("Enabled")
    for key in ["a", "a", "a", "a", "a", "d/b", "d/b"]:
        bucket.put(key)
    bucket.delete_object(Key="d/b")
    bucket.delete_object(Key="a")
    with refused("BucketNotEmpty"):
        bucket.delete_bucket()
    assert bucket.list_object_versions(Delimiter="/")["CommonPrefixes"] == [{"Prefix": "d/"}]
    for page in bucket.client.get_paginator("list_object_versions").paginate(Bucket=bucket.name, MaxKeys=2):
        listed = page.get("Versions", []) + page.get("DeleteMarkers", [])
        doomed = [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in listed]
        assert "Errors" not in bucket.delete_objects(Delete={"Objects": doomed})
    assert versions(bucket) == []
    assert "CommonPrefixes" not in bucket.list_object_versions(Delimiter="/")
    bucket.delete_bucket()


def test_versions_of_one_key_can_be_deleted_at_once(bucket):
    bucket.versioning("Enabled")
    ids = [bucket.put("a", b"%d" % number)["VersionId"] for number in range(12)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda id: bucket.delete_object(Key="a", VersionId=id), reversed(ids[1:])))
    assert (versions(bucket), bucket.get("a")) == ([("a", ids[0], False, True)], b"0")


@pytest.mark.parametrize("seed", range(3))
def test_any_sequence_matches_the_model(bucket, seed):
    rng, state = random.Random(seed), None
    stacks = {"a": [], "b": []}  # (id, body or None for a marker), newest first

    def push(key, id, body):
        assert (id not in [None, "null"]) == (state == "Enabled")
        id = id or "null"
        stacks[key] = [(id, body)] * (body is not None or state is not None) + [it for it in stacks[key] if it[0] != id]

    for step in range(60):
        key, roll = rng.choice("ab"), rng.random()
        if step in [10, 25, 40, 50]:
            state = "Suspended" if state == "Enabled" else "Enabled"
            bucket.versioning(state)
        elif roll < 0.5:
            push(key, bucket.put(key, b"%d" % step).get("VersionId"), b"%d" % step)
        elif roll < 0.7:
            push(key, bucket.delete_object(Key=key).get("VersionId"), None)
        elif stacks[key]:
            id, body = stacks[key].pop(rng.randrange(len(stacks[key])))
            assert bucket.delete_object(Key=key, VersionId=id).get("DeleteMarker", False) == (body is None)

        expected = [(key, id, body is None, at == 0) for key in stacks for at, (id, body) in enumerate(stacks[key])]
        assert versions(bucket, rng.choice([2, 1000])) == sorted(expected, key=lambda it: it[2])
        current = {key: stack[0][1] for key, stack in stacks.items() if stack and stack[0][1] is not None}
        assert {key: bucket.get(key) for key in bucket.keys()} == current
    for key, stack in stacks.items():
        assert all(bucket.get(key, VersionId=id) == body for id, body in stack if body is not None)

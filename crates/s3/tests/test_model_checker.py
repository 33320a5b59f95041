"""The model's checker passes a true record, and fails it once any one answer is altered."""

import pytest

from model.steps import body, etag_of, etag_of_parts, violations

ONE, TWO, LOST, PART = (etag_of(body(tag, 40)) for tag in ["one", "two", "lost", "part"])
PARTS = [{"PartNumber": 1, "ETag": PART}]
WHOLE = etag_of_parts(PARTS)


def call(op, reply=None, code=None, status=404, **args):
    outcome = {"code": code, "status": status, "is_marker": False} if code else {} if reply is None else {"reply": reply}
    return {"op": op, "args": {"Bucket": "b", "Key": "a", **args}, "attempts": 1, "page_size": 9, **outcome}


def put(tag, id=None, **more):
    reply = id and {"ETag": etag_of(body(tag, 40)), "VersionId": id}
    return call("put_object", reply, Body=(tag, 40), **more)


def got(tag, id, **changes):
    etag = etag_of(body(tag, 40))
    reply = {"ETag": etag, "VersionId": id, "Body": etag, "ContentLength": 40, "Metadata": {"tag": tag}}
    return call("get_object", reply | changes)


def attributes(etag, id, size=40):
    return call("get_object_attributes", {"ETag": etag.strip('"'), "VersionId": id, "ObjectSize": size})


def refused_copy(id, code="InvalidRequest", status=400):
    return call("copy_object", code=code, status=status, CopySource={"Bucket": "b", "Key": "a", "VersionId": id})


def listing(op, kind, *entries):
    return call(op, {"Pages": [{kind: [{"Key": "a", **entry} for entry in entries]}]})


def versions(*stack, is_last=False):
    entries = [{"VersionId": id, "ETag": etag, "IsLatest": at == 0} for at, (id, etag) in enumerate(stack)]
    return listing("list_object_versions", "Versions", *entries) | {"is_last": is_last}


def complete(reply=None, **more):
    return call("complete_multipart_upload", reply, UploadId="u", MultipartUpload={"Parts": PARTS}, **more)


def true_calls():
    """The calls run one after another, in this order."""
    return {
        "create": call("create_bucket", {}),
        "first": put("one", "null"),
        "enable": call("put_bucket_versioning", {}, VersioningConfiguration={"Status": "Enabled"}),
        "state": call("get_bucket_versioning", {"Status": "Enabled"}),
        "unknown": put("lost"),
        "second": put("two", "v2"),
        "read": got("two", "v2"),
        "attributes": attributes(TWO, "v2"),
        "lock": put("one", code="PreconditionFailed", IfNoneMatch="*"),
        "objects": listing("list_objects_v2", "Contents", {"ETag": TWO, "Size": 40}),
        "delete": call("delete_object", {"DeleteMarker": True, "VersionId": "v3"}),
        "hidden": call("get_object", code="NoSuchKey") | {"is_marker": True},
        "copy": refused_copy("v3"),
        "undelete": call("delete_object", {"DeleteMarker": True, "VersionId": "v3"}, VersionId="v3"),
        "history": versions(("v2", TWO), ("null", ONE)),
        "late": got("lost", "v4"),
        "begin": call("create_multipart_upload", {"UploadId": "u"}),
        "part": call("upload_part", {"ETag": PART}, UploadId="u", PartNumber=1, Body=("part", 40)),
        "parts": listing("list_parts", "Parts", PARTS[0]) | {"args": {"Bucket": "b", "Key": "a", "UploadId": "u"}},
        "uploads": listing("list_multipart_uploads", "Uploads", {"UploadId": "u"}),
        "complete": complete({"ETag": WHOLE, "VersionId": "v5"}),
        "abort": call("abort_multipart_upload", code="NoSuchUpload", UploadId="u"),
        "remove": call("delete_bucket", code="BucketNotEmpty"),
        "last": versions(("v5", WHOLE), ("v4", LOST), ("v2", TWO), ("null", ONE), is_last=True),
    }


DOCTORED = {
    "a stale read": {"read": got("one", "null")},
    "wrong bytes": {"read": got("two", "v2", Body=ONE)},
    "wrong metadata": {"read": got("two", "v2", Metadata={"tag": "one"})},
    "stale attributes": {"attributes": attributes(ONE, "null")},
    "a wrong size": {"attributes": attributes(TWO, "v2", 41)},
    "lost attributes": {"attributes": call("get_object_attributes", code="NoSuchKey")},
    "an object taken for a marker": {"copy": refused_copy("v2")},
    "a marker refused with the wrong status": {"copy": refused_copy("v3", status=405)},
    "a marker refused as in a GET": {"copy": refused_copy("v3", "MethodNotAllowed", 405)},
    "a lost object": {"read": call("get_object", code="NoSuchKey")},
    "a lost bucket": {"read": call("get_object", code="NoSuchBucket")},
    "a stale state": {"state": call("get_bucket_versioning", {})},
    "no id in a versioned bucket": {"second": put("two", "null")},
    "attempts that disagree": {"second": put("two", "v2") | {"other_replies": [{"VersionId": "v1"}]}},
    "a condition that is ignored": {"lock": put("one", "v9", IfNoneMatch="*")},
    "a condition that fails for nothing": {"lock": put("one", code="PreconditionFailed", IfMatch=TWO)},
    "a failed write that applies": {"unknown": put("lost", code="PreconditionFailed", IfNoneMatch="*")},
    "an object left out": {"objects": listing("list_objects_v2", "Contents")},
    "an object made up": {"objects": listing("list_objects_v2", "Contents", *[{"Key": key, "ETag": TWO, "Size": 40} for key in "az"])},
    "a read through a marker": {"hidden": got("two", "v2")},
    "a version left out": {"history": versions(("v2", TWO))},
    "a deleted marker that is listed": {"history": versions(("v2", TWO), ("v3", None), ("null", ONE))},
    "the wrong latest version": {"history": versions(("null", ONE), ("v2", TWO))},
    "a part left out": {"parts": call("list_parts", {"Pages": [{}]}, UploadId="u")},
    "an upload left out": {"uploads": listing("list_multipart_uploads", "Uploads")},
    "a part that is denied": {"complete": complete(code="InvalidPart")},
    "an upload that ends twice": {"abort": call("abort_multipart_upload", {}, UploadId="u")},
    "a bucket deleted with its versions": {"remove": call("delete_bucket", {}), "last": versions(is_last=True)},
    "versions out of order": {"last": versions(("v5", WHOLE), ("v2", TWO), ("v4", LOST), ("null", ONE), is_last=True)},
    "an unknown write that applies twice": {
        "last": versions(("v6", LOST), ("v5", WHOLE), ("v4", LOST), ("v2", TWO), ("null", ONE), is_last=True)
    },
}


def check(calls, seconds={}, existing=()):
    """A call takes half a second unless `seconds` says otherwise, and one starts each second."""
    timed = [it | {"start": at, "end": at + seconds.get(name, 0.5)} for at, (name, it) in enumerate(calls.items())]
    return violations({"keys": {"b": ["a"]}, "existing": list(existing), "calls": timed})


def test_a_true_record_passes():
    assert check(true_calls()) == []


@pytest.mark.parametrize("lie", DOCTORED)
def test_a_doctored_record_fails(lie):
    assert check(true_calls() | DOCTORED[lie])


def test_a_read_may_miss_a_write_that_has_not_ended():
    assert check(true_calls() | DOCTORED["a stale read"], seconds={"second": 1.6}) == []


@pytest.mark.parametrize(
    "first, id, is_true",
    [
        (complete(), "v5", True),
        (complete(), "v4", False),
        (complete(IfNoneMatch="*"), "v5", False),
        (complete(code="ConditionalRequestConflict"), "v5", False),
        (call("abort_multipart_upload", UploadId="u"), "v5", False),
    ],
    ids=["lost", "another's id", "a false condition", "refused", "aborted"],
)
def test_an_upload_is_gone_before_its_completion_only_if_the_same_one_lost_its_answer(first, id, is_true):
    calls = {name: it for name, it in true_calls().items() if name not in ("complete", "abort", "remove", "last")}
    gone = call("list_parts", code="NoSuchUpload", UploadId="u")
    calls |= {"earlier": first, "gone": gone, "again": complete({"ETag": WHOLE, "VersionId": id})}
    assert (check(calls, existing=["b"]) == []) == is_true

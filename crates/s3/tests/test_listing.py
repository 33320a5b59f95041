"""Both kinds of listing, against a plain model."""

from concurrent.futures import ThreadPoolExecutor

from harness import refused

KEYS = ["../x", "/lead", "a", "a b+c%20&<", "a/", "a//b", "a/b/c", "a/b/d", "a/z", "a0", "b--c--d", "b--e", "c\x01", "é/ü"]


def model(prefix, delimiter, after):
    names = set()
    for key in (key for key in KEYS if key.startswith(prefix)):
        at = key.find(delimiter, len(prefix)) if delimiter else -1
        names.add(("file", key) if at < 0 else ("folder", key[: at + len(delimiter)]))
    return sorted((it for it in names if it[1] > after), key=lambda it: it[1])


def names(page):
    files = [("file", it["Key"]) for it in page.get("Contents", [])]
    folders = [("folder", it["Prefix"]) for it in page.get("CommonPrefixes", [])]
    return sorted(files + folders, key=lambda it: it[1])


def test_every_page_size_gives_the_same_names(bucket):
    for key in KEYS + ["gone/for/good"]:
        bucket.put(key)
    bucket.delete_object(Key="gone/for/good")
    bucket.create_multipart_upload(Key="unfinished")
    for prefix, delimiter, after in [("", "", ""), ("", "/", ""), ("a/", "/", ""), ("", "--", "a/b"), ("a", "/", "a/"), ("z", "/", "")]:
        expected = model(prefix, delimiter, after)
        for operation, start in [("list_objects", "Marker"), ("list_objects_v2", "StartAfter")]:
            for size in [1, 3, 1000]:
                pages = bucket.pages(operation, size, Prefix=prefix, Delimiter=delimiter, **{start: after})
                assert [name for page in pages for name in names(page)] == expected
                assert len(pages) == max(1, -(-len(expected) // size))


def test_a_page_has_at_most_a_thousand_names(bucket):
    keys = [f"{number:04}" for number in range(1003)]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(bucket.put, keys))
    assert [page["KeyCount"] for page in bucket.pages("list_objects_v2", 5000)] == [1000, 3]
    bucket.delete_objects(Delete={"Objects": [{"Key": key} for key in keys[1:1001]]})
    assert bucket.keys() == ["0000", "1001", "1002"]


def test_odd_requests(bucket):
    bucket.put("a")
    assert not bucket.list_objects_v2(MaxKeys=0)["IsTruncated"]
    assert bucket.list_objects(Prefix="a+b c%20")["Prefix"] == "a+b c%20"
    with refused("InvalidArgument"):
        bucket.list_objects_v2(ContinuationToken="made up")
    with refused("KeyTooLongError"):
        bucket.put("k" * 1025)


def test_a_file_that_is_moved_between_two_pages_is_listed_once(user, bucket):
    keys = [f"{number}" for number in range(1, 6)] + ["5[keel:AAAAAAAAAAAAAAAA]", "6"]
    for key in keys:
        bucket.put(key)
    for operation in ["list_objects", "list_objects_v2"]:
        pages = iter(bucket.client.get_paginator(operation).paginate(Bucket=bucket.name, PaginationConfig={"PageSize": 1}))
        seen = names(next(pages))
        user.run("keel", "mv", f"keel://{bucket.name}/6", f"keel://{bucket.name}/0")
        assert [name for _, name in seen + [it for page in pages for it in names(page)]] == keys
        user.run("keel", "mv", f"keel://{bucket.name}/0", f"keel://{bucket.name}/6")
    assert names(bucket.list_objects(Marker=keys[5])) == [("file", "6")]


def test_a_marker_sorts_between_its_page_and_the_next(bucket):
    keys = sorted(["a", "a\t", "a b", "a b!", "a b!.txt", "a1", "a10", "a1[", "b"])
    for key in keys:
        bucket.put(key)
    pages = bucket.pages("list_objects", 1)
    assert [page["Contents"][0]["Key"] for page in pages] == keys
    for page, key, following in zip(pages, keys, keys[1:]):
        assert key <= page["NextMarker"] < following

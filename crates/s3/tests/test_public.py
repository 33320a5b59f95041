"""`keel s3 --public`, with the tools of someone who has no key."""

import json
import subprocess

import boto3
import botocore
import pandas
import pytest
import s3fs
from botocore.config import Config
from harness import MIB, Bucket, fetch, noise, refused


@pytest.fixture
def public(user, bucket):
    bucket.put("open/table.csv", b"a,b\n1,2\n3,4\n")
    bucket.put("drafts/a", b"hidden")
    command = ["keel", "s3", "--json", "--listen", "127.0.0.1:0", "--public", f"keel://{bucket.name}/open"]
    with subprocess.Popen(command, env=user.environment, stdout=subprocess.PIPE) as process:
        yield json.loads(process.stdout.readline())
        process.kill()


def test_boto3_lists_and_downloads_with_no_key(bucket, public, tmp_path):
    body, odd = noise(20 * MIB), ["open/a b+c%41", "open/x[keel:a]", "open/é&<"]
    bucket.versioning("Enabled")
    bucket.put("open/large", body)
    for name in odd:
        bucket.put(name, name.encode())
    client = boto3.client("s3", endpoint_url=public["endpoint"], config=Config(signature_version=botocore.UNSIGNED))
    theirs = Bucket(client, bucket.name)
    for operation in ["list_objects", "list_objects_v2"]:
        listed = [item["Key"] for page in theirs.pages(operation, size=1) for item in page["Contents"]]
        assert listed == sorted([*odd, "open/large", "open/table.csv"])
    assert [theirs.get(name).decode() for name in odd] == odd
    client.download_file(bucket.name, "open/large", tmp_path / "large")
    assert (tmp_path / "large").read_bytes() == body
    with refused("NoSuchKey"):
        theirs.get("drafts/a")
    with refused("AccessDenied"):
        theirs.put("open/new", b"a")


def test_curl_reads_a_range_and_a_new_save_at_once(user, bucket, public):
    for body in [noise(3 * MIB, 1), noise(3 * MIB, 2)]:
        bucket.put("open/a", body)
        assert user.run("curl", "--silent", "--fail", "--range", "1000-1999", public["url"] + "a") == body[1000:2000]
    status, headers, _ = fetch("GET", public["url"] + "a", {"Range": "bytes=-1"})
    assert (status, headers["Content-Range"]) == (206, f"bytes {3 * MIB - 1}-{3 * MIB - 1}/{3 * MIB}")
    assert fetch("GET", public["url"] + "a", {"If-None-Match": headers["ETag"]})[0] == 304


def test_pandas_and_s3fs_read_with_no_key(bucket, public):
    table = pandas.read_csv(public["url"] + "table.csv")
    assert table.b.tolist() == [2, 4]
    bucket.put("open/table.parquet", table.to_parquet())
    assert pandas.read_parquet(public["url"] + "table.parquet").equals(table)
    files = s3fs.S3FileSystem(anon=True, endpoint_url=public["endpoint"])
    assert files.isdir(f"{bucket.name}/open")
    assert files.find(bucket.name) == [f"{bucket.name}/open/table.{ending}" for ending in ["csv", "parquet"]]

"""Private projects through the gateway, and a search of all that the servers ever had for the plain text."""

import base64
import hashlib
import json
import secrets
import subprocess
import zlib
from pathlib import Path

import pytest

from harness import MIB, Bucket, Cluster, User, noise, refused

PART = 5 * MIB
FOUR_SITES = Path(__file__).parents[3] / "lab/four-sites.toml"


@pytest.fixture
def private(user, client):
    bucket = Bucket(client, "private-" + secrets.token_hex(6))
    user.run("keel", "project", "create", bucket.name, "--private", "--no-recovery-key")
    return bucket


def md5(data):
    return hashlib.md5(data).digest()


def upload(bucket, key, parts, **more):
    """Each part is bytes, or the arguments of a copy."""
    ids = dict(Key=key, UploadId=bucket.create_multipart_upload(Key=key, **more)["UploadId"])
    named = []
    for number, part in enumerate(parts, 1):
        if isinstance(part, bytes):
            reply = bucket.upload_part(**ids, PartNumber=number, Body=part)
        else:
            reply = bucket.upload_part_copy(**ids, PartNumber=number, **part)["CopyPartResult"]
        named.append({"PartNumber": number, "ETag": reply["ETag"]})
    assert [part["ETag"] for part in bucket.list_parts(**ids)["Parts"]] == [part["ETag"] for part in named]
    return bucket.complete_multipart_upload(**ids, MultipartUpload={"Parts": named})["ETag"]


def test_a_private_bucket_shows_plain_sizes_etags_ranges_and_versions(private):
    private.versioning("Enabled")
    bodies = {"empty": b"", "small": noise(40_000), "large": noise(3 * MIB)}
    for key, body in bodies.items():
        private.put(key, body, Metadata={"patient": key}, ContentType="text/csv", IfNoneMatch="*")
        head = private.head_object(Key=key)
        assert (head["ContentLength"], head["Metadata"], head["ContentType"]) == (len(body), {"patient": key}, "text/csv")
        assert private.get(key, ChecksumMode="ENABLED") == body
        assert not body or private.get(key, Range="bytes=16000-33000") == body[16000:33001]
        assert not body or private.get(key, Range="bytes=-7") == body[-7:]
    listed = {item["Key"]: (item["Size"], item["ETag"]) for item in private.list_objects_v2()["Contents"]}
    assert listed == {key: (len(body), f'"{md5(body).hex()}"') for key, body in bodies.items()}

    with refused("PreconditionFailed"):
        private.put("small", b"other", IfMatch=listed["large"][1])
    newer = private.put("small", b"newer", IfMatch=listed["small"][1])["VersionId"]
    assert [item["Size"] for item in private.list_object_versions(Prefix="small")["Versions"]] == [5, 40_000]
    private.delete_object(Key="small", VersionId=newer)
    assert private.get("small") == bodies["small"]


def test_uploads_in_parts_and_copies_work_within_into_and_out_of_a_private_bucket(private, bucket):
    body = noise(PART + 70_000)
    etag = upload(private, "whole", [body[:PART], body[PART:]], Metadata={"patient": "7"})
    assert etag == f'"{md5(md5(body[:PART]) + md5(body[PART:])).hex()}-2"'
    assert private.get("whole", PartNumber=2) == body[PART:]

    cut = dict(CopySource=f"{private.name}/whole", CopySourceRange=f"bytes=1000-{PART + 999}")
    upload(private, "spliced", [cut, b"end"])
    private.copy_object(Key="copy", CopySource=f"{private.name}/whole")
    with refused("AccessDenied"):
        bucket.copy_object(Key="out", CopySource=f"{private.name}/copy")
    with refused("AccessDenied"):
        upload(bucket, "out", [cut])
    assert bucket.keys() == []
    bucket.put("out", private.get("copy"), Metadata=private.head_object(Key="copy")["Metadata"])
    private.copy_object(Key="in", CopySource=f"{bucket.name}/out")
    assert private.get("spliced") == body[1000 : PART + 1000] + b"end"
    assert private.get("in") == bucket.get("out") == body
    assert private.head_object(Key="in")["Metadata"] == {"patient": "7"}


def spellings(digest):
    return [digest, digest.hex().encode(), base64.b64encode(digest)]


def traces(data):
    """What would show a server this plain text, or let it test a guess. A CRC's four raw bytes occur by chance."""
    digests = [md5(data), hashlib.sha1(data).digest(), hashlib.sha256(data).digest()]
    crc = base64.b64encode(zlib.crc32(data).to_bytes(4, "big"))
    pieces = [data[at : at + 24] for at in (0, len(data) // 2, len(data) - 24)]
    return {*pieces, crc, *(spelling for digest in digests for spelling in spellings(digest))}


def keel_hash(user, folder, data):
    """The root that Keel gives these bytes in a project that is not private."""
    (folder / "hashed").write_bytes(data)
    user.run("keel", "cp", folder / "hashed", "keel://demo/hashed")
    return bytes.fromhex(json.loads(user.run("keel", "stat", "--json", "keel://demo/hashed"))["root"])


def use_every_way_of_saving(user, project, folder, bodies, label):
    bucket, (small, medium, large, last) = Bucket(user.boto(), project), bodies
    for name, body in zip(["small", "medium", "large"], bodies):
        (folder / name).write_bytes(body)
    (folder / "link").symlink_to(label)
    user.run("keel", "sync", folder, f"keel://{project}/synced")
    user.run("keel", "cp", "-", f"keel://{project}/piped", input=medium)
    user.run("keel", "cp", f"keel://{project}/synced/large", f"keel://{project}/copied")
    user.run("keel", "mv", f"keel://{project}/copied", f"keel://{project}/moved")
    bucket.put("small", small, Metadata={"patient": label}, ChecksumAlgorithm="SHA256")
    bucket.put("medium", medium, ContentType=label, ChecksumAlgorithm="SHA1")
    bucket.copy_object(Key="relabelled", CopySource=f"{project}/small", MetadataDirective="REPLACE", ContentType=label)
    upload(bucket, "joined", [dict(CopySource=f"{project}/moved"), last], Metadata={"patient": label})
    assert bucket.get("joined") == large + last
    user.run("keel", "verify", "-r", f"keel://{project}/synced/", "--local", folder)


def test_no_server_stores_or_is_sent_the_plain_text_or_a_hash_of_it(user, tmp_path):
    """The same is done in a project that is not private, to show that the search finds what is there."""
    settings = ["cluster.record_messages=true", "cluster.delay_scale=0", "cluster.secondaries_per_site=1"]
    options = [word for setting in settings for word in ("--set", setting)]
    lab = Cluster("keel-lab", "up", "--topology", FOUR_SITES, "--site", "hamburg", "--out", tmp_path / "lab", *options)
    sought = {}
    try:
        watched = User(lab.environment)
        for seed, (project, flags) in enumerate({"open": [], "secret": ["--private", "--no-recovery-key"]}.items()):
            bodies = [noise(size, 10 * seed + index) for index, size in enumerate([200, 300_000, PART, 900])]
            label, folder = secrets.token_hex(12), tmp_path / project
            folder.mkdir()
            watched.run("keel", "project", "create", project, *flags)
            use_every_way_of_saving(watched, project, folder, bodies, label)
            roots = {keel_hash(user, tmp_path, body) for body in [*bodies, label.encode()]}
            joined = md5(md5(bodies[2]) + md5(bodies[3])).hex().encode()
            sought[project] = (set().union(*map(traces, bodies)), {label.encode(), joined, bodies[0][:24], *roots})
    finally:
        lab.stop()

    files = [file for file in (tmp_path / "lab/servers").rglob("*") if file.is_file()]
    for is_message_log in (True, False):
        # An index's journal is mostly zeros that were never written.
        contents = [file.read_bytes().rstrip(b"\0") + bytes(32) for file in files if (file.name == "received") == is_message_log]

        def found(needles):
            return {needle for needle in needles if any(needle in content for content in contents)}

        assert found(sought["open"][1]) == sought["open"][1]
        assert not found(set().union(*sought["secret"]))


def test_a_slip_in_a_private_buckets_name_saves_nothing(user, client, private, tmp_path):
    (tmp_path / "people.csv").write_text("confidential")
    name = private.name
    slips = [name[:-1], name + "2", "privtae" + name[7:], name.replace("-", ""), name.replace("-", ".")[1:]]
    for slip in slips:
        with refused("AccessDenied") as caught:
            client.create_bucket(Bucket=slip)
        assert name in str(caught.value)

    # The printed remote creates no bucket at all. One that was set up by hand asks for it, and is refused.
    by_hand = f":s3,provider=Other,env_auth,endpoint='{user.url}':"
    other = "other-" + secrets.token_hex(6)
    for place, why in [("keel:" + other, b"NoSuchBucket"), (by_hand + slips[2], b"did you mean")]:
        command = ["rclone", "copy", "--retries", "1", tmp_path, place]
        done = subprocess.run(command, env=user.environment, capture_output=True, timeout=120, check=False)
        assert done.returncode != 0 and why in done.stderr, done.stderr
    assert not {other, *slips} & {it["Name"] for it in client.list_buckets()["Buckets"]}

    client.create_bucket(Bucket=other)
    client.create_bucket(Bucket=other + "2")
    user.run("keel", "project", "create", slips[0])
    Bucket(client, slips[0]).put("meant")


def test_a_refusal_that_only_a_person_can_lift_is_no_503(user, private):
    once = Bucket(user.boto(retries={"total_max_attempts": 1}), private.name)
    once.list_objects_v2()
    user.run("keel", "project", "rm", private.name)
    with refused("AccessDenied") as caught:
        once.create_bucket()
    assert "keel project forget" in str(caught.value)
    for call in [once.list_objects_v2, lambda: once.put("a")]:
        with refused("NoSuchBucket"):
            call()

"""Clients that choose calls at random, on so few keys that they often conflict."""

import time
from collections import defaultdict, deque

from .steps import SMALLEST_PART, etag_of, versions_in

KEYS = ["a", "d/one", "k", "t/two"]
# Versioning is never enabled in the first bucket, always in the second, and switched on and off in the third.
BUCKETS = ["plain", "versioned", "changing"]
MISHAPS = {None: 60, "answer lost": 10, "racing": 12, "late": 10, "disconnected": 5, "killed": 3}
WEIGHTS = {
    "put_object": 16, "copy_object": 5, "delete_object": 5, "delete_version": 12, "delete_objects": 3,
    "get_object": 10, "head_object": 3, "get_object_tagging": 1, "get_object_attributes": 1,
    "list_objects": 2, "list_objects_v2": 2, "list_object_versions": 5,
    "create_multipart_upload": 4, "upload_part": 6, "upload_part_copy": 3, "complete_multipart_upload": 6,
    "abort_multipart_upload": 1, "list_parts": 2, "list_multipart_uploads": 2,
    "put_bucket_versioning": 1, "get_bucket_versioning": 1, "list_buckets": 0.5,
}  # fmt: skip
BRIEF_SECONDS = 3


class RecentAnswers:
    """The ids and ETags from recent answers, which later calls may name. They may be out of date."""

    def __init__(self):
        self.keys = dict.fromkeys(BUCKETS, KEYS)
        self.ids = defaultdict(lambda: deque(["null"], 3))
        self.etags = defaultdict(lambda: deque([etag_of(b"")], 2))
        self.uploads = deque([], 4)  # (bucket, key, id, ETags by part number)


class Client:
    def __init__(self, name, rng, sdk, recent_answers):
        self.name, self.rng, self.sdk = name, rng, sdk
        self.recent_answers, self.saves = recent_answers, 0

    def work(self):
        """Makes one call in the buckets that are never deleted."""
        self.place = self.rng.choice(BUCKETS), self.rng.choice(KEYS)
        getattr(self, self.weighted(WEIGHTS))()

    def work_briefly(self):
        """Makes one call in a bucket that is created and deleted. Its one key's state says whether it is empty."""
        self.place = f"brief-{int(time.monotonic() / BRIEF_SECONDS)}", "a"
        self.recent_answers.keys[self.place[0]] = ["a"]
        weights = dict(create_bucket=3, delete_bucket=3, put_object=2, delete_object=2, delete_version=5, get_object=2)
        weights.update(put_bucket_versioning=1, list_object_versions=2, head_bucket=1, get_bucket_location=1)
        getattr(self, self.weighted(weights))()

    def weighted(self, weights):
        return self.rng.choices(list(weights), weights.values())[0]

    def sometimes(self, chance, **args):
        return args if self.rng.random() < chance else {}

    def which(self):
        return dict(Bucket=self.place[0], Key=self.place[1])

    def some_id(self, place=None):
        return self.rng.choice([*self.recent_answers.ids[place or self.place]] * 3 + ["null"])

    def some_etag(self, place=None):
        return self.rng.choice([*self.recent_answers.etags[place or self.place]])

    def some_condition(self):
        return self.rng.choice([{}, {}, {"IfNoneMatch": "*"}, {"IfMatch": self.some_etag()}])

    def some_body(self, size=None):
        self.saves += 1
        return f"{self.name}.{self.saves};", size or self.weighted({40: 15, 70_000: 1})

    def hear(self, reply, place=None):
        for name, heard in [("VersionId", self.recent_answers.ids), ("ETag", self.recent_answers.etags)]:
            if reply and name in reply:
                heard[place or self.place].append(reply[name])
        return reply

    def write(self, op, **args):
        # A token does not outlive its bucket, so a late attempt could apply again in a new bucket of that name.
        mishap = self.weighted(MISHAPS) if args["Bucket"] in BUCKETS else None
        attempts = {} if args["Bucket"] in BUCKETS else {"attempts": 1}
        return self.sdk.call(self.rng, op, args, mishap, **attempts)

    def read(self, op, **args):
        return self.sdk.call(self.rng, op, args)

    def list(self, op, **args):
        reply = self.sdk.call(self.rng, op, args, page_size=self.rng.choice([2, 7, 1000, 1000]))
        return reply["Pages"] if reply else []

    def some_names(self):
        prefix = self.sometimes(0.3, Prefix=self.rng.choice(["a", "d", "d/", "t/t"]))
        return dict(Bucket=self.place[0]) | prefix | self.sometimes(0.3, Delimiter="/")

    def put_object(self):
        body = self.some_body()
        self.hear(self.write("put_object", Body=body, Metadata={"tag": body[0]}, **self.which(), **self.some_condition()))

    def copy_object(self):
        place = self.rng.choice([self.place[0], *BUCKETS]), self.rng.choice(KEYS)
        source = dict(Bucket=place[0], Key=place[1]) | self.sometimes(0.2, VersionId=self.some_id(place))
        replace = self.sometimes(1 if place == self.place else 0.2, MetadataDirective="REPLACE", Metadata={"tag": "replaced"})
        condition = self.rng.choice([{}, {}, {"IfNoneMatch": "*"}, {"CopySourceIfMatch": self.some_etag(place)}])
        self.hear(self.write("copy_object", CopySource=source, **self.which(), **replace, **condition))

    def delete_object(self):
        self.hear(self.write("delete_object", **self.which(), **self.sometimes(0.3, IfMatch=self.some_etag())))

    def delete_version(self):
        self.write("delete_object", VersionId=self.some_id(), **self.which())

    def delete_objects(self):
        objects = []
        for key in self.rng.sample(KEYS, 3):
            place = self.place[0], key
            more = self.rng.choice([{}, {"ETag": self.some_etag(place)}, {"VersionId": self.some_id(place)}])
            objects.append({"Key": key} | more)
        self.write("delete_objects", Bucket=self.place[0], Delete={"Objects": objects})

    def get_object(self, op="get_object"):
        etag = self.some_etag()
        more = self.rng.choice([{}, {}, {"Range": "bytes=3-20"}, {"IfMatch": etag}, {"IfNoneMatch": etag}])
        self.hear(self.read(op, **self.which(), **more, **self.sometimes(0.3, VersionId=self.some_id())))

    def head_object(self):
        self.get_object("head_object")

    def get_object_attributes(self):
        version = self.sometimes(0.3, VersionId=self.some_id())
        self.read("get_object_attributes", **self.which(), ObjectAttributes=["ETag", "ObjectSize"], **version)

    def get_object_tagging(self):
        self.read("get_object_tagging", **self.which())

    def list_objects(self):
        self.list("list_objects", **self.some_names(), **self.sometimes(0.3, Marker=self.rng.choice("abk")))

    def list_objects_v2(self):
        self.list("list_objects_v2", **self.some_names(), **self.sometimes(0.3, StartAfter=self.rng.choice("abk")))

    def list_object_versions(self):
        versions = [it for page in self.list("list_object_versions", **self.some_names()) for it in versions_in(page)]
        for it in self.rng.sample(versions, min(3, len(versions))) + [it for it in versions if it["IsLatest"]]:
            self.hear(it, (self.place[0], it["Key"]))

    def create_multipart_upload(self):
        if reply := self.write("create_multipart_upload", Metadata={"tag": "upload"}, **self.which()):
            self.recent_answers.uploads.append((*self.place, reply["UploadId"], {}))

    def some_upload(self):
        bucket, key, id, parts = self.rng.choice([*self.recent_answers.uploads] or [(*self.place, "0" * 32, {})])
        self.place = bucket, key
        return self.which() | {"UploadId": id}, parts

    def upload_part(self):
        (upload, parts), number = self.some_upload(), self.rng.choice([1, 2])
        body = self.some_body(SMALLEST_PART if number == 1 and self.rng.random() < 0.1 else None)
        if reply := self.write("upload_part", PartNumber=number, Body=body, **upload):
            parts[number] = reply["ETag"]

    def upload_part_copy(self):
        (upload, parts), key = self.some_upload(), self.rng.choice(KEYS)
        # The source is named by an MD5, so that the part's ETag is known even if the answer is lost.
        if "-" not in (etag := self.some_etag((self.place[0], key))):
            source = dict(CopySource=dict(Bucket=self.place[0], Key=key), CopySourceIfMatch=etag)
            if self.write("upload_part_copy", PartNumber=2, **source, **upload):
                parts[2] = etag

    def complete_multipart_upload(self):
        upload, parts = self.some_upload()
        if named := [{"PartNumber": number, "ETag": etag} for number, etag in sorted(parts.copy().items())]:
            upload["MultipartUpload"] = {"Parts": self.rng.choice([named, named[-1:]])}
            self.hear(self.write("complete_multipart_upload", **upload, **self.some_condition()))

    def abort_multipart_upload(self):
        self.write("abort_multipart_upload", **self.some_upload()[0])

    def list_parts(self):
        self.list("list_parts", **self.some_upload()[0])

    def list_multipart_uploads(self):
        self.list("list_multipart_uploads", **self.some_names())

    def put_bucket_versioning(self):
        bucket = "changing" if self.place[0] in BUCKETS else self.place[0]
        status = self.rng.choice(["Enabled", "Suspended"])
        self.write("put_bucket_versioning", Bucket=bucket, VersioningConfiguration={"Status": status})

    def get_bucket_versioning(self):
        self.read("get_bucket_versioning", Bucket=self.place[0])

    def list_buckets(self):
        self.list("list_buckets")

    def create_bucket(self):
        self.write("create_bucket", Bucket=self.place[0])

    def delete_bucket(self):
        self.write("delete_bucket", Bucket=self.place[0])

    def head_bucket(self):
        self.read("head_bucket", Bucket=self.place[0])

    def get_bucket_location(self):
        self.read("get_bucket_location", Bucket=self.place[0])

    def look_at_everything(self):
        """Lists everything, after all clients have stopped. A page of one entry shows the order of versions and markers together."""

        def insist(op, page_size, **args):
            self.sdk.call(self.rng, op, args, page_size=page_size, is_last=True)
            assert self.sdk.calls[-1].keys() & {"reply", "code"}, f"{op} got no answer"
            return self.sdk.calls[-1].get("reply", {}).get("Pages", [])

        insist("list_buckets", 1000)
        for bucket in self.recent_answers.keys:
            insist("list_multipart_uploads", 1000, Bucket=bucket)
            for page in insist("list_object_versions", 1, Bucket=bucket):
                for it in page.get("Versions", []):
                    self.read("get_object", Bucket=bucket, Key=it["Key"], VersionId=it["VersionId"])

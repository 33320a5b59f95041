"""Short ranges come from the gateway's cache, and large chunks wait for its budget."""

import base64
import zlib
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, Bucket, gateway, noise, refused


def test_a_range_that_was_read_lately_is_not_fetched_again(user, bucket):
    body = noise(8 * MIB)
    bucket.put("a", body)
    with gateway(user) as (own,):
        through, received = Bucket(own.boto(), bucket.name), []
        for _ in range(2):
            before = own.bytes_received()
            for start in (6 * MIB + 1, 3 * MIB + 2, 3):
                assert through.get("a", Range=f"bytes={start}-{start + MIB - 1}") == body[start : start + MIB]
            received.append(own.bytes_received() - before)
    assert received[0] > 3 * MIB
    assert received[1] < MIB // 4


def test_more_large_chunks_than_the_budget_holds_are_all_saved(user, bucket):
    body = noise(20 * MIB)
    checksum = base64.b64encode(zlib.crc32(body).to_bytes(4))
    chunks = b"%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % (len(body), body, checksum)
    headers = {"x-amz-decoded-content-length": str(len(body)), "x-amz-trailer": "x-amz-checksum-crc32"}

    def put(number):
        return user.request("PUT", f"/{bucket.name}/{number}", headers, chunks, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")[0]

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(put, range(8))) == [200] * 8
    assert bucket.get("7") == body


def test_an_object_that_was_fetched_ahead_is_still_read_fresh(user, bucket):
    bodies = {f"{number:02}": noise(200_000, number) for number in range(20)}
    for name, body in bodies.items():
        bucket.put(name, body)
    with gateway(user) as (own,):
        through = Bucket(own.boto(), bucket.name)
        for name in through.keys():
            if name == "10":
                bodies[name] = noise(200_000, 99)
                bucket.put(name, bodies[name])
            assert through.get(name, Range="bytes=150000-") == bodies[name][150_000:]
            assert through.get(name) == bodies[name]


def test_a_range_of_an_empty_object_shows_that_it_is_empty(bucket):
    bucket.put("empty")
    with refused("InvalidRange") as caught:
        bucket.get("empty", Range="bytes=0-8388607")
    assert caught.value.response["Error"]["ActualObjectSize"] == "0"
    assert bucket.get("empty", Range="bytes=-1") == b""

"""A gateway whose ring is in trouble."""

import json
import os
import signal
import time

import pytest

from harness import Bucket, Cluster, User, count, gateway


@pytest.fixture
def troubled(tmp_path):
    """A demo of its own, and a way to signal all its servers."""
    demo = Cluster("keel", "demo", "--dir", tmp_path / "demo")
    servers = [int(file.read_text()) for file in tmp_path.glob("demo/servers/*/server.pid")]

    def signal_all(number):
        for server in servers:
            os.kill(server, number)

    yield User(demo.environment), signal_all
    signal_all(signal.SIGCONT)
    demo.stop()


def versions(user, key):
    return [json.loads(line) for line in user.run("keel", "log", "--json", f"keel://demo/{key}").splitlines()]


def test_a_put_without_a_certificate_is_a_503_and_its_retry_applies_it_once(troubled):
    user, signal_all = troubled
    with gateway(user, "--timeout", "2") as (hasty,):

        def put(key, attempt):
            call = {"amz-sdk-invocation-id": key, "amz-sdk-request": f"attempt={attempt}"}
            return hasty.request("PUT", f"/demo/{key}", call, b"once")[0]

        def insist(key, attempts):
            assert next(status for status in (put(key, attempt) for attempt in attempts) if status != 503) == 200

        insist("warm", range(1, 30))
        signal_all(signal.SIGSTOP)
        assert [put("late", 1), put("late", 2)] == [503, 503]
        signal_all(signal.SIGCONT)
        insist("late", range(3, 30))
    assert len(versions(user, "late")) == 1


def test_a_retry_succeeds_after_an_outage_that_outlasts_the_first_attempts_request(troubled):
    user, signal_all = troubled
    with gateway(user, "--timeout", "2") as (hasty,):

        def statuses(key, attempts):
            calls = ({"amz-sdk-invocation-id": key, "amz-sdk-request": f"attempt={number}"} for number in attempts)
            return (hasty.request("PUT", f"/demo/{key}", call, b"once")[0] for call in calls)

        assert 200 in statuses("warm", range(1, 30))
        signal_all(signal.SIGSTOP)
        assert list(statuses("late", [1])) == [503]
        time.sleep(65)  # A request expires after 60 s.
        signal_all(signal.SIGCONT)
        assert 200 in statuses("healthy", range(1, 60))
        assert 200 in statuses("late", range(2, 30))
    assert len(versions(user, "late")) == 1


def test_a_counter_is_exact_while_leaders_die():
    """An increment that was answered with 412 must not have applied, and one answered with 200 must have."""
    faults = 'fault=[{at_s=1,until_s=3,do="kill",target={role="leader"}},{at_s=4,until_s=6,do="pause",target={role="leader"}}]'
    lab = Cluster("keel-lab", "up", "--site", "boston", "--set", faults)
    try:
        # The timeout is so short that boto3 itself gives up on replies, and sends its writes again.
        bucket = Bucket(User(lab.environment).boto(read_timeout=0.6, retries={"max_attempts": 12}), "demo")
        assert count(bucket, to=24, writers=3) == 24
        assert len(versions(User(lab.environment), "n")) == 25
    finally:
        lab.stop()

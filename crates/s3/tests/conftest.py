"""One `keel demo` serves all the tests, and each test has a bucket of its own."""

import os
import secrets

import pytest
import trustme

from harness import Bucket, Cluster, User, clean_environment, gateway

DEMO = pytest.StashKey[Cluster]()


def pytest_configure(config):
    environment = clean_environment()
    os.environ.clear()
    os.environ.update(environment)
    if not hasattr(config, "workerinput"):
        config.stash[DEMO] = Cluster("keel", "demo")
        config.add_cleanup(config.stash[DEMO].stop)


def pytest_configure_node(node):
    node.workerinput["demo"] = node.config.stash[DEMO].environment


@pytest.fixture(scope="session")
def user(pytestconfig):
    is_worker = hasattr(pytestconfig, "workerinput")
    return User(pytestconfig.workerinput["demo"] if is_worker else pytestconfig.stash[DEMO].environment)


@pytest.fixture(scope="session")
def secure_user(user, tmp_path_factory):
    folder, authority = tmp_path_factory.mktemp("tls"), trustme.CA()
    authority.cert_pem.write_to_path(folder / "authority.pem")
    both = folder / "gateway.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(both)
    with gateway(user, "--tls-cert", both, "--tls-key", both, AWS_CA_BUNDLE=str(folder / "authority.pem")) as (it,):
        yield it


@pytest.fixture(params=["user", "secure_user"], ids=["http", "https"])
def either_user(request):
    """Tools encode a body one way over HTTP and another over HTTPS."""
    return request.getfixturevalue(request.param)


@pytest.fixture(scope="session")
def client(user):
    return user.boto()


@pytest.fixture
def bucket(client):
    bucket = Bucket(client, "test-" + secrets.token_hex(6))
    bucket.create_bucket()
    return bucket

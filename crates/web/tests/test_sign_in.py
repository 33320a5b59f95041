"""A lab's site: who gets in, as whom, and what ends that."""

import base64
import contextlib
import http.client
import http.server
import json
import re
import secrets
import shutil
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qs, urlencode, urlsplit

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import PATIENCE_S, eventually

from lab import Client, Lab, demo_provider


@pytest.fixture
def lab(cluster, tmp_path):
    return Lab(cluster, tmp_path, "lab" + secrets.token_hex(3), invitations=3)


@pytest.fixture
def site(cluster, lab):
    lab.start_site(f"{lab.group}-site", demo_provider(cluster))
    return lab


def member(site, name):
    client = Client(site)
    assert client.sign_in(name).to == f"{site.url}/projects"
    return client


def members_of(site):
    return sorted(
        json.loads(line)["name"] for line in site.cluster.keel("group", "members", site.group, "--json").splitlines()
    )


def log_in(site, client, home):
    environment = site.cluster.environment | {"KEEL_HOME": str(home), "SSL_CERT_FILE": str(site.trusted)}
    with subprocess.Popen(
        ["keel", "login", site.url, "--device", "laptop"],
        env=environment,
        stdin=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as login:
        code = next(line for line in login.stderr if re.fullmatch(r"\s+\w{64}\s", line))
        assert client.ask("/devices", {"code": code}).status == 303
        assert login.wait(PATIENCE_S) == 0, login.stderr.read()
    return {"KEEL_HOME": str(home)}


def is_denied(cluster, environment, project):
    listing = subprocess.run(
        ["keel", "ls", f"keel://{project}"], env=cluster.environment | environment, capture_output=True, text=True
    )
    return listing.returncode != 0 and "may not read" in listing.stderr


def test_people_are_enrolled_within_the_allowance_and_found_again(cluster, site):
    ada = member(site, "Ada")
    key = ada.key()
    assert ada.ask("/projects", {"name": site.group, "home": "hamburg"}).status == 303
    assert (
        "50"
        in cluster.keel(
            "project", "show", site.group, KEEL_HOME=str(next((site.profile / "people").iterdir()))
        ).decode()
    )
    # Another account whose name looks the same is another person.
    twin = member(site, "ada")
    assert twin.ask(f"/projects/{site.group}").status == 403
    member(site, "Zoë@uni.example")
    refused = Client(site).sign_in("late")
    assert refused.status == 403 and "may enrol nobody more" in refused.text
    assert members_of(site) == [f"{name}@{site.group}" for name in ["ada2", "ada", "zoe"]]
    assert len(list((site.profile / "people").iterdir())) == 3

    site.restart()
    assert ada.ask("/projects").status == 403
    assert member(site, "Ada").key() == key


def test_revoking_the_site_ends_all_that_it_let_in_and_the_next_site_finds_the_same_people(cluster, site, tmp_path):
    ada = member(site, "ada")
    ada.ask("/projects", {"name": site.group, "home": "hamburg"})
    laptop = log_in(site, ada, tmp_path / "laptop")
    cluster.keel("cp", "-", f"keel://{site.group}/note", stdin=b"mine", **laptop)
    note = f"/projects/{site.group}/content?path=note"
    assert ada.ask(note).body == b"mine" and "laptop" in ada.ask("/devices").text

    cluster.keel("admin", "revoke", f"{site.group}-site", "--yes")
    assert ada.ask(note).status == 403 and is_denied(cluster, laptop, site.group)
    assert Client(site).sign_in("ada").status == 403

    site.start_site(f"{site.group}-next", demo_provider(cluster))
    assert member(site, "ada").ask(note).body == b"mine"
    assert members_of(site) == [f"ada@{site.group}"]


def test_a_key_that_she_has_ended_takes_its_sessions_along_and_a_leaver_stays_out(cluster, site, tmp_path):
    stolen = member(site, "ada")
    stolen.ask("/projects", {"name": site.group, "home": "hamburg"})
    laptop = log_in(site, stolen, tmp_path / "laptop")
    first = stolen.key()
    cluster.keel("device", "rm", first, "--yes", **laptop)
    # Her authentication must be later than the stolen session's, and a provider counts whole seconds.
    time.sleep(1)
    ada = member(site, "ada")
    assert [it.ask(f"/projects/{site.group}").status for it in [ada, stolen]] == [200, 403]
    assert stolen.ask("/devices", {"code": "ab" * 32}).status == 403
    assert "not signed in" in stolen.ask("/cluster").text
    # As in 0.3.0, to which a site can go back, the account's own folder has her newest key.
    held = {it.suffix: it for it in (site.profile / "people").iterdir()}
    assert sorted(held) == ["", f".{first:.16}"]
    paths = {it.name: it.resolve() for it in (site.profile / "by-key").iterdir()}
    assert paths == {ada.key(): held[""], first: held[f".{first:.16}"]}, "a path had two keys"

    cluster.keel("group", "end-devices", site.group, f"ada@{site.group}", "--yes", KEEL_HOME=str(site.profile))
    assert ada.ask(f"/projects/{site.group}").status == 403
    eventually("her session to end", lambda: "not signed in" in ada.ask("/projects").text)
    assert "has been ended" in Client(site).sign_in("ada").text
    site.restart()
    member(site, "Ada")
    assert f"ada2@{site.group}" in members_of(site), "her name has passed to another account"


def invite_site(site, name, own, tmp_path):
    """Returns the last answer."""
    site.cluster.keel("device", "invite", "--out", tmp_path / "device.invite", **own)
    client = Client(site)
    welcome = client.ask(client.visit_provider(name))
    assert welcome.to, welcome.text
    return client.ask(welcome.to, {"invitation": (tmp_path / "device.invite").read_text()})


def test_an_account_that_invited_a_site_belongs_to_its_person_for_good(cluster, site, tmp_path):
    ada, manager = {"KEEL_HOME": str(tmp_path / "ada")}, {"KEEL_HOME": str(site.profile)}
    cluster.keel("group", "invite", site.group, "ada", "--out", tmp_path / "ada.invite", **manager)
    cluster.keel("login", tmp_path / "ada.invite", **ada)
    assert invite_site(site, "ada", ada, tmp_path).to == f"{site.url}/projects"

    shutil.rmtree(site.profile / "people")
    site.restart()
    client = Client(site)
    page = client.ask(client.ask(client.visit_provider("ada")).to).text
    assert f"ada@{site.group}" in page and "Create my account" not in page
    assert "/join" in client.ask("/join", {}).to
    assert "someone else's" in invite_site(site, "ada", {}, tmp_path).text
    assert invite_site(site, "ada", ada, tmp_path).to == f"{site.url}/projects"

    cluster.keel("group", "end-devices", site.group, f"ada@{site.group}", "--yes", **manager)
    assert "has been ended" in Client(site).sign_in("ada").text
    site.start_site(f"{site.group}-next", demo_provider(cluster))
    assert "has been ended" in Client(site).sign_in("ada").text
    assert members_of(site) == [f"ada@{site.group}"]


def test_dismissing_a_site_says_that_it_still_acts_as_its_people(cluster, site):
    member(site, "ada")
    said = cluster.keel("admin", "group", site.group, "--dismiss", f"{site.group}-site", "--yes")
    assert b"keel admin revoke" in said


def test_a_newcomer_has_few_requests_under_way(site):
    client = Client(site)
    welcome = client.ask(client.visit_provider("ada")).to
    with ThreadPoolExecutor(8) as pool:
        eventually("a refusal", lambda: 429 in {it.status for it in pool.map(client.ask, [welcome] * 8)})
    assert client.ask(welcome, {}).to == f"{site.url}/projects"


def test_she_can_forget_a_fingerprint_that_she_gave_for_the_wrong_project(cluster, site):
    ada = member(site, "ada")
    ada.ask("/projects", {"name": site.group, "home": "hamburg"})
    cluster.keel("project", "create", f"{site.group}-other", "--private", "--no-recovery-key")
    fingerprint = re.search(rb"fingerprint\s+(\S+)", cluster.keel("project", "show", f"{site.group}-other"))[1]
    ada.ask(f"/projects/{site.group}/accept", {"fingerprint": fingerprint})
    failure = ada.ask(f"/projects/{site.group}")
    assert failure.status == 502
    assert ada.ask(ada.ask(re.search(r'action="([^"]*)"', failure.text)[1], {}).to).status == 200


def test_someone_with_a_key_of_her_own_invites_the_site_and_outlasts_it(cluster, site, browser, tmp_path):
    own = {"KEEL_HOME": str(cluster.enrol(f"vera-{site.group}", tmp_path))}
    cluster.keel("project", "create", site.group, **own)
    cluster.keel("device", "invite", "--out", tmp_path / "device.invite", **own)
    browser.get(f"{site.url}/projects/{site.group}?path=")
    browser.press("Sign in")
    browser.find("#username").send_keys("vera\t", cluster.environment["KEEL_LAB_PASSWORD"], "\n")
    browser.find("summary").click()
    browser.find("#invitation-file").send_keys(str(tmp_path / "device.invite"))
    browser.press("Use this account")
    browser.shows("This folder is empty")
    assert members_of(site) == []

    cluster.keel("admin", "revoke", f"{site.group}-site", "--yes")
    browser.refresh()
    browser.shows("Not allowed")
    assert len(cluster.keel("device", "ls", **own).splitlines()) == 1 and not is_denied(cluster, own, site.group)


def test_forms_redirects_and_cookies_resist_forgery(site):
    ada, mallory = member(site, "ada"), Client(site)
    # Mallory stops short of the site, and has Ada's browser finish his sign-in.
    back = mallory.visit_provider("mallory")
    ada.ask("/sign-in")
    assert [ada.ask(back).status, Client(site).ask(back).status] == [403, 403]
    # Nor does a code that he has overheard work with his own attempt.
    code = parse_qs(urlsplit(Client(site).visit_provider("ada")).query)["code"][0]
    assert mallory.ask(re.sub(r"code=\w+", f"code={code}", back)).status == 403

    for elsewhere in [
        "//evil.example",
        "https://evil.example",
        "@evil.example",
        "/\\evil.example",
        "/projects\r\nSet-Cookie: a=b",
    ]:
        client = Client(site)
        back = client.visit_provider("ada", elsewhere)
        answer = client.ask(back)
        assert answer.to == f"{site.url}/projects"
        assert client.ask(back).status == 403, "a code works twice"
    assert re.fullmatch(r"__Host-keel=\w{40}; Path=/; HttpOnly; SameSite=Lax; Secure", answer.headers["Set-Cookie"])
    assert answer.headers["Strict-Transport-Security"]

    for form in ["/projects", "/devices", "/devices/end", "/join", "/sign-out"]:
        assert "did not come from" in ada.ask(form, {}, **{"Sec-Fetch-Site": "same-site"}).text
    assert ada.ask("/devices", {"code": "ab" * 32}).status == 303
    assert member(site, "mallory").ask("/devices", {"code": "ab" * 32}).status == 409

    assert client.ask("/sign-out", {}).status == 303
    assert ada.ask("/projects").status == 403
    assert "prompt=login" in client.ask("/sign-in").to


def encoded(data):
    return base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).decode().rstrip("=")


@contextlib.contextmanager
def careless_provider():
    """It answers each code with the token that the code itself is. UserInfo gives that token's claim `later`."""
    keys = [Ed25519PrivateKey.generate()]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            issuer = f"http://127.0.0.1:{self.server.server_port}"
            if self.path == "/keys":
                return self.answer(
                    keys=[dict(kty="OKP", crv="Ed25519", x=encoded(keys[0].public_key().public_bytes_raw()))]
                )
            if self.path == "/userinfo":
                claims = json.loads(base64.urlsafe_b64decode(self.headers["Authorization"].split(".")[1] + "=="))
                return self.answer(**{"sub": claims["sub"]} | claims.get("later", {}))
            places = dict(
                authorization_endpoint=f"{issuer}/in", token_endpoint=f"{issuer}/token", jwks_uri=f"{issuer}/keys"
            )
            kinds = dict(response_types_supported=["code"], subject_types_supported=["public"])
            places["userinfo_endpoint"] = f"{issuer}/userinfo"
            self.answer(issuer=issuer, **places, **kinds, id_token_signing_alg_values_supported=["EdDSA", "none"])

        def do_POST(self):
            form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
            self.answer(access_token=form["code"][0], token_type="Bearer", id_token=form["code"][0])

        def answer(self, **fields):
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(fields).encode())

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", keys
        server.shutdown()


def test_only_a_sound_token_for_this_site_and_this_attempt_signs_anyone_in(lab):
    with careless_provider() as (issuer, keys):
        lab.start_site(
            f"{lab.group}-site",
            {"issuer": issuer, "client_id": "keel", "client_secret": "s", "require.groups": "ocean"},
        )

        def status(key=None, alg="EdDSA", **changes):
            client = Client(lab)
            asked = {name: value for name, [value] in parse_qs(urlsplit(client.ask("/sign-in").to).query).items()}
            now = int(time.time())
            claims = dict(
                iss=issuer, aud="keel", sub="1", nonce=asked["nonce"], iat=now, exp=now + 600, groups=["ice", "ocean"]
            )
            signed = f"{encoded({'alg': alg})}.{encoded(claims | changes)}"
            signature = b"" if alg == "none" else (key or keys[0]).sign(signed.encode())
            return client.ask(
                "/signed-in?" + urlencode({"state": asked["state"], "code": f"{signed}.{encoded(signature)}"})
            ).status

        assert status() == 303
        flaws = dict(
            key=Ed25519PrivateKey.generate(),
            alg="none",
            iss="https://evil.example",
            aud="other",
            nonce="0",
            exp=1,
            groups=["oceans"],
        )
        assert {name: status(**{name: flaw}) for name, flaw in flaws.items()} == dict.fromkeys(flaws, 403)
        keys[0] = Ed25519PrivateKey.generate()
        time.sleep(2.5)
        assert status() == 303, "the provider's new key is not fetched"


def come_back(client, asked, key, **claims):
    """Finishes the attempt for which the site has sent the browser to the address `asked`."""
    query = {name: value for name, [value] in parse_qs(urlsplit(asked).query).items()}
    now = int(time.time())
    claims |= dict(iss=asked.split("/in?")[0], aud="keel", sub="1", nonce=query["nonce"], iat=now, exp=now + 600)
    signed = f"{encoded({'alg': 'EdDSA'})}.{encoded(claims)}"
    code = f"{signed}.{encoded(key.sign(signed.encode()))}"
    return client.ask("/signed-in?" + urlencode({"state": query["state"], "code": code}))


def test_claims_come_from_user_info_too_and_names_never_run_out(lab, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with careless_provider() as (issuer, [key]):
        provider = {"issuer": issuer, "client_id": "keel", "client_secret": "s", "require.groups": "ocean"}
        lab.start_site(f"{lab.group}-site", provider)

        def welcome(**claims):
            client = Client(lab)
            answer = come_back(client, client.ask("/sign-in").to, key, **claims)
            return client.ask(answer.to).text if answer.to else answer.status

        hers = dict(groups=["ocean"], preferred_username="李", email="li@uni.example")
        assert f">li@{lab.group}<" in welcome(later=hers)
        assert welcome(later=hers | {"sub": "2"}) == welcome(later=hers | {"groups": ["ice"]}) == 403
        lab.cluster.keel("admin", "invite", *[f"bo{n if n > 1 else ''}@{lab.group}" for n in range(1, 201)], "--yes")
        assert f">bo201@{lab.group}<" in welcome(groups=["ocean"], preferred_username="bo")


def test_an_attempt_works_once_and_after_a_sign_out_only_a_later_authentication_counts(lab):
    with careless_provider() as (issuer, [key]):
        lab.start_site(f"{lab.group}-site", {"issuer": issuer, "client_id": "keel", "client_secret": "s"})
        ada, remembered = Client(lab), int(time.time()) - 60
        asked = ada.ask("/sign-in").to
        assert "max_age=" in asked
        assert ada.ask(come_back(ada, asked, key, auth_time=remembered).to, {}).to == f"{lab.url}/projects"
        assert "Sign out everywhere" in ada.ask("/devices").text
        assert come_back(ada, asked, key, auth_time=remembered).status == 403
        ada.ask("/sign-out", {})
        assert come_back(ada, asked, key, auth_time=remembered).status == 403

        lab.restart()
        for claims in [dict(auth_time=remembered), dict(auth_time=remembered + 30), {}]:
            other = Client(lab)
            asked = come_back(other, other.ask("/sign-in").to, key, **claims).to
            assert "prompt=login" in asked
            assert come_back(other, asked, key, **claims).status == other.ask("/projects").status == 403
        later = come_back(other, other.ask("/sign-in").to, key, auth_time=int(time.time()))
        assert later.to == f"{lab.url}/projects"


def join_at_careless_provider(lab, issuer, key, remembered):
    lab.start_site(
        f"{lab.group}-site", {"issuer": issuer, "client_id": "keel", "client_secret": "s", "require.iss": issuer}
    )
    ada = Client(lab)
    assert ada.ask(come_back(ada, ada.ask("/sign-in").to, key, auth_time=remembered).to, {}).status == 303
    return ada


def gets_in(lab, key, **claims):
    client = Client(lab)
    come_back(client, client.ask("/sign-in").to, key, **claims)
    return client.ask("/projects").status == 200


def test_a_sign_out_holds_from_a_page_whose_session_has_ended(lab):
    with careless_provider() as (issuer, [key]):
        remembered = int(time.time()) - 60
        ada = join_at_careless_provider(lab, issuer, key, remembered)
        cookies = "; ".join(f"{it.name}={it.value}" for it in ada.cookies)
        lab.restart()
        assert Client(lab).ask("/sign-out", {}, Cookie=cookies.replace(str(remembered), "2000000000")).status == 403
        assert gets_in(lab, key, auth_time=remembered + 1)
        assert ada.ask("/sign-out", {}).to == "/"
        assert not gets_in(lab, key, auth_time=remembered + 1)

        later = Client(lab)
        come_back(later, later.ask("/sign-in").to, key, auth_time=int(time.time()))
        assert "so no other was" in Client(lab).ask("/sign-out", {}, Cookie=cookies).text
        assert later.ask("/projects").status == 200


def test_no_authentication_that_has_used_an_ended_key_gets_the_next_after_a_restart(cluster, lab, tmp_path):
    with careless_provider() as (issuer, [key]):
        remembered = int(time.time()) - 60
        lost = join_at_careless_provider(lab, issuer, key, remembered)
        laptop, held = log_in(lab, lost, tmp_path / "laptop"), lost.key()
        lab.restart()
        cluster.keel("device", "rm", held, "--yes", **laptop)
        assert not gets_in(lab, key, auth_time=remembered)
        assert gets_in(lab, key, auth_time=int(time.time()))


def test_a_sign_out_withdraws_the_invitations_that_no_machine_has_used(cluster, site, tmp_path):
    lost = member(site, "ada")
    lost.ask("/projects", {"name": site.group, "home": "hamburg"})
    laptop = log_in(site, lost, tmp_path / "laptop")
    assert lost.ask("/sign-out", {}).to == "/", "a code that has been used is no flaw"
    lost = member(site, "ada")
    environment = cluster.environment | {"KEEL_HOME": str(tmp_path / "his")}
    welcome = None

    class Keeper(http.server.BaseHTTPRequestHandler):
        """It stands for a machine that has fetched its invitation, and uses it only later."""

        def do_GET(self):
            self.send_response(200 if welcome else 204)
            self.end_headers()
            self.wfile.write(welcome or b"")

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Keeper) as keeper:
        threading.Thread(target=keeper.serve_forever, daemon=True).start()
        command = ["keel", "login", f"http://127.0.0.1:{keeper.server_port}", "--device", "his"]
        pipes = dict(stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        with subprocess.Popen(command, env=environment, **pipes) as login, contextlib.ExitStack() as cleanup:
            cleanup.callback(login.kill)
            code = next(line for line in login.stderr if re.fullmatch(r"\s+\w{64}\s", line)).strip()
            assert lost.ask("/devices", {"code": code}).status == 303
            fetched = lost.ask(f"/welcome/{code}").body
            laptops = re.search(rb"[0-9a-f]{64}", cluster.keel("device", "ls", "--json", **laptop).splitlines()[-1])
            assert lost.ask("/devices", {"code": laptops[0]}).status == 303
            site.restart()
            assert "someone's key, and cannot be withdrawn" in member(site, "ada").ask("/sign-out", {}).text
            welcome = fetched
            assert login.wait(PATIENCE_S) != 0, "his machine has joined"
        keeper.shutdown()
    assert len(cluster.keel("device", "ls", "--json", **laptop).splitlines()) == 2


def test_a_sign_out_ends_the_requests_that_are_under_way(site):
    lost = member(site, "ada")
    headers = {"Cookie": "; ".join(f"{it.name}={it.value}" for it in lost.cookies), "Sec-Fetch-Site": "same-origin"}
    form = b"code=" + b"ab" * 32
    headers |= {"Content-Type": "application/x-www-form-urlencoded", "Content-Length": len(form)}
    with contextlib.closing(http.client.HTTPSConnection(site.listen, context=lost.tls, timeout=PATIENCE_S)) as held:
        held.request("POST", "/devices", None, headers | {"Expect": "100-continue"})
        assert held.sock.recv(100).startswith(b"HTTP/1.1 100"), "the site has begun to read the form"
        assert member(site, "ada").ask("/sign-out", {}).to == "/"
        answer = held.getresponse()
        assert answer.status == 503 and b"may yet be made" in answer.read()
        with contextlib.suppress(OSError, http.client.HTTPException):
            held.send(form)
    assert lost.ask("/welcome/" + "ab" * 32).status == 204


def test_a_sign_out_breaks_off_a_download(site):
    lost = member(site, "ada")
    lost.ask("/projects", {"name": site.group, "home": "hamburg"})
    large = f"/projects/{site.group}/content?path=large"
    assert lost.ask(large, secrets.token_bytes(45_000_000), "PUT").status == 200
    with lost.opener.open(site.url + large, timeout=PATIENCE_S) as download:
        download.read(1000)
        assert member(site, "ada").ask("/sign-out", {}).to == "/"
        with pytest.raises((http.client.IncompleteRead, ConnectionError, ssl.SSLError)):
            download.read()


def test_a_sign_out_spends_few_of_her_devices(site, tmp_path):
    lost = member(site, "ada")
    assert [lost.ask("/devices", {"code": secrets.token_hex(32)}).status for _ in range(17)] == [303] * 16 + [429]
    assert lost.ask("/sign-out", {}).to == "/"
    log_in(site, member(site, "ada"), tmp_path / "laptop")


def test_the_demos_lab_needs_no_set_up(cluster, browser):
    browser.get(cluster.environment["KEEL_LAB_URL"])
    browser.press("Sign in")
    browser.find("#username").send_keys("Ada\twrong\n")
    browser.shows("not the demo's password")
    browser.find("#username").send_keys("Ada\t", cluster.environment["KEEL_LAB_PASSWORD"], "\n")
    browser.shows("ada@demo-lab")
    browser.press("Create my account")
    browser.shows("Writer", "a[href*=demo]")

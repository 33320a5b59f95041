"""`keel s3 --public`, in a browser."""

import json
import subprocess

ODD = '<img src=x onerror="document.title=1"> &amp; #?%41'
SCRIPT = b"<main>stored</main><script>document.querySelector('main').innerText = 'ran'</script>"


def serve(cluster, address):
    command = ["keel", "s3", "--json", "--listen", "127.0.0.1:0", "--public", f"keel://{address}"]
    cluster.sites.append(subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE))
    return json.loads(cluster.sites[-1].stdout.readline())


def test_a_page_lists_a_snapshot_and_shows_its_citation(cluster, browser, tmp_path):
    cluster.save(f"demo/data/{ODD}/a.csv", b"1,2\n")
    cluster.keel("snapshot", "create", "keel://demo", "v1")
    browser.get(serve(cluster, "demo@v1/data")["endpoint"])
    browser.find("li a").click()
    browser.shows("No owner has cited")
    cited = json.loads(cluster.keel("certificate", "export", "--json", "keel://demo@v1/data/", tmp_path / "citation"))
    browser.refresh()
    browser.shows(cited["id"], "#citation")
    browser.shows(ODD, "table")
    browser.find("td a").click()
    browser.shows(ODD, "h1")
    assert browser.execute_script("return document.images.length") == 0
    assert browser.download(browser.find("td a").click).read_bytes() == b"1,2\n"


def test_a_stored_page_runs_no_script_and_has_no_origin(cluster, browser):
    cluster.keel("cp", "--content-type", "text/html", "-", "keel://demo/site/a.html", stdin=SCRIPT)
    browser.get(serve(cluster, "demo/site")["url"] + "a.html")
    assert (browser.text(), browser.execute_script("return self.origin")) == ("stored", "null")


def test_a_page_of_another_origin_reads_a_range(cluster, browser, tmp_path):
    cluster.save("demo/viewed/a", b"0123456789")
    (tmp_path / "viewer.html").write_text("<main></main>")
    browser.get((tmp_path / "viewer.html").as_uri())
    # If-None-Match makes the browser ask first.
    read = """const answer = await fetch(arguments[0], { headers: { Range: "bytes=2-4", "If-None-Match": '"a"' } });
              return [answer.headers.get("Content-Range"), await answer.text()];"""
    assert browser.execute_script(read, serve(cluster, "demo/viewed")["url"] + "a") == ["bytes 2-4/10", "234"]

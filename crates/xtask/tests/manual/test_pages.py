"""The manual's commands work when pasted. docs/inside/testing.md explains the marks on its blocks."""

import functools
import itertools
import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[4]
PAGES = ["README.md", *sorted(str(page.relative_to(ROOT)) for page in ROOT.glob("docs/**/*.md"))]
# The blocks of these parts build and measure Keel.
FOR_DEVELOPERS = ("docs/inside/", "docs/understand/", "docs/protocol.md")
BLOCK = re.compile(r"^(?:<!-- ([^\n]*) -->\n)?```sh\n(.*?)^```", re.DOTALL | re.MULTILINE)
# A command line in a block or a sentence. A citation's first line only looks like one.
COMMAND = re.compile(r"(?:^ *|`|[|$] |-u keel )(keel(?:-lab)? (?!citation \d)(?:(?! -- )[^`\n#|;&)])*)", re.MULTILINE)

# A page has its own ports and an empty disk, and its processes and mounts end with it.
NAMESPACES = "unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()
START = """
ip link set lo up
mount -t tmpfs none /dev/shm
mkdir "$HOME"
cd
keel demo -- bash -c "$0"
"""
# Any failure ends the page. Only `status` and `doctor` may find fault with this machine, which is their exit code 8.
STRICT = r"""
set -E -o pipefail
trap '[[ $? = 8 && $BASH_COMMAND =~ ^keel\ (status|doctor) ]] || { echo "FAILED: $BASH_COMMAND"; exit 1; }' ERR
"""


def blocks(page):
    found = BLOCK.findall((ROOT / page).read_text())
    return [(mark, code) for mark, code in found if not mark.startswith("not run: ")]


def cases():
    for page in PAGES:
        whole = [] if page.startswith(FOR_DEVELOPERS) else blocks(page)
        quick = list(itertools.takewhile(lambda block: block[0] != "slow", whole))
        if quick:
            yield pytest.param(quick, id=page)
        if quick != whole:
            yield pytest.param(whole, id=f"all of {page}", marks=pytest.mark.slow)


def script_of(number, mark, code):
    assert re.fullmatch("|slow|(slow; )?asks|(runs on; )?prints: .+", mark), f"no such mark: {mark}"
    if mark in ("asks", "slow; asks"):
        code = f"printf 'y\\ny\\ny\\n' | script -qec {shlex.quote('set -e; ' + code)} /dev/null\n"
    if mark.startswith("runs on"):
        log, text = f"$TMPDIR/block-{number}", shlex.quote(mark.partition("prints: ")[2])
        code = f"({code}) > {log} 2>&1 &\n"
        code += f"until grep -qsF {text} {log} || ! kill -0 $!; do sleep 0.1; done; cat {log}; kill -0 $!\n"
    return f"{code}echo '<end of block>'\n"


def paste(page):
    script = STRICT + "".join(script_of(number, *block) for number, block in enumerate(page))
    # None of the developer's own settings or credentials may reach a command.
    environment = {"PATH": os.environ["PATH"] + ":/usr/sbin", "HOME": "/dev/shm/home", "TMPDIR": "/dev/shm"}
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    done = subprocess.run([*NAMESPACES, "sh", "-ec", START, script], env=environment, timeout=600, **pipes)
    output = done.stdout.decode(errors="replace")
    assert done.returncode == 0, output
    for (mark, _), printed in zip(page, output.split("<end of block>")[:-1], strict=True):
        assert mark.partition("prints: ")[2] in printed


@pytest.mark.parametrize("page", list(cases()))
def test_a_page_works_when_pasted(page):
    paste(page)


@pytest.mark.parametrize(
    ("block", "why"),
    [
        (("", "keel cat keel://demo/absent | cat\ntrue\n"), "FAILED: "),
        (("prints: goodbye", "keel cat keel://demo/hello.txt\n"), "goodbye"),
    ],
)
def test_a_false_block_is_noticed(block, why):
    with pytest.raises(AssertionError, match=why):
        paste([block])


@functools.cache
def help_of(*command):
    return subprocess.run([*command, "--help"], capture_output=True, text=True, check=True).stdout


def unknown_words(line):
    """The subcommand and the options of this command line that its program lacks."""
    program, *words = line.split()
    command = [program]
    while words and re.fullmatch("[a-z][a-z0-9-]*", words[0]) and "\nCommands:" in help_of(*command):
        if not re.search(rf"(^  |alias: ){words[0]}[ \]]", help_of(*command), re.MULTILINE):
            return words[:1]
        command.append(words.pop(0))
    options = re.findall("--[a-z][a-z-]*", help_of(*command))
    return [word for word in words if re.fullmatch("--[a-z][a-z-]*", word) and word not in options]


def test_every_command_and_option_that_is_named_exists():
    assert unknown_words("keel admin drain a --yes --gently") == ["--gently"]
    assert unknown_words("keel project rename a b") == ["rename"]
    unknown = []
    for page in PAGES:
        for line in COMMAND.findall((ROOT / page).read_text()):
            unknown += [f"{page}: {word} in `{line}`" for word in unknown_words(line)]
    assert not unknown

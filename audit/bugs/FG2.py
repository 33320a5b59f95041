#!/usr/bin/env python3
# marks: timing; needs: root
# One lost request of the FIRST forked worker makes the gateway drop the second worker's write, which meets no fault.
# --cut-body breaks the second worker's PUT in its body instead. --control has no fault.
import multiprocessing
import sys

from demo import control, enter
from gateway import sh, verdict
from proxy import start_proxy

enter()


CUT, armed = "--cut-body" in sys.argv, []


def fault(request, forward):
    if armed and request.startswith(b"PUT /demo/out"):
        armed.clear()
        print("  the connection breaks", forward(request[: request.rindex(b"running") + 3], True)[:24] if CUT else "")
        return None
    return forward(request)


arrow = start_proxy(fault)


def work(text):
    if CUT:
        with arrow(allow_delayed_open=True).open_output_stream("demo/out") as file:
            file.write(text.encode())
    else:
        arrow().move("demo/draft", "demo/out")


assert arrow().get_file_info("demo/hello.txt").is_file
dropped = False
for turn, text in enumerate(["running", "done", "running"] if CUT else ["monday", "tuesday"]):
    sh(f"printf {text} | keel cp - keel://demo/draft")
    if not control and turn == (2 if CUT else 0):
        armed.append(True)
    worker = multiprocessing.get_context("fork").Process(target=work, args=(text,), daemon=True)
    worker.start()
    worker.join(60)
    assert worker.exitcode is not None and not armed
    got = sh("keel cat keel://demo/out", check=False)[1]
    print(
        f"worker {turn + 1} exited with {worker.exitcode}: expected {text}, got {got}; "
        f"draft: {sh('keel cat keel://demo/draft', False)}"
    )
    assert turn or worker.exitcode == 0
    dropped |= worker.exitcode == 0 and got != text
verdict(dropped)

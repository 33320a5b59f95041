#!/usr/bin/env python3
# marks: strict; needs: root
# A program that takes a snapshot unless it exists now fails. --control has the snapshot there already.
import keel
from demo import control, enter
from gateway import sh, verdict
from keel.filesystem import KeelFileSystem

enter()


if control:
    sh("keel snapshot create demo nightly")
try:
    if not KeelFileSystem().exists("keel://demo@nightly"):
        sh("keel snapshot create demo nightly")
except keel.NoLongerKept as error:
    print("exists() raised", repr(error))
    verdict(True)
verdict(False)

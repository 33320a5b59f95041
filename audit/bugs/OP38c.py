#!/usr/bin/env python3
# marks: strict; needs: root
"""A Python save removes a revoked owner, and the only recovery key with her. With --control a command saves."""

import re
import sys

from demo import control, end, enter, sh

enter()
sh("keel admin invite una --yes && KEEL_HOME=una keel login una.invite")
sh("keel project create p --private --recovery-key p.recovery", KEEL_HOME="una")
me = re.findall("[0-9a-f]{64}", sh("keel whoami").stdout)[0]
shared = sh(f"keel share p {me} --right owner", KEEL_HOME="una").stdout
sh(re.findall("keel project accept.*", shared)[0])
sh("keel admin revoke una --yes")
save = f'{sys.executable} -W always -c \'import fsspec; fsspec.filesystem("keel").pipe("p/f", bytes(1))\''
said = sh(("echo | keel cp - keel://p/f" if control else save) + " 2>&1").stdout
is_gone = "recovery key" not in sh("keel project members p").stdout
end(["the project has lost its only recovery key, and nobody was told"] * (is_gone and "no recovery key" not in said))

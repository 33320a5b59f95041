#!/bin/bash
# marks: strict; needs: root
# shellcheck disable=SC1091,SC2154,SC2016
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
# With --control, the old certificate has no ACL.
export_it() { must keel certificate export keel://demo/hello.txt cert; }
acl() { python3 -c 'import os; print([os.getxattr("cert", name).hex() for name in os.listxattr("cert")])'; stat -c %a cert; }
export_it; chmod 600 cert
# As `setfacl -m u:1234:rw cert`.
if $trigger; then must python3 -c '
import os, struct
entries = [(1, 6, -1), (2, 6, 1234), (4, 0, -1), (16, 6, -1), (32, 0, -1)]
os.setxattr("cert", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries))'
fi
before=$(acl); export_it
[ "$(acl)" = "$before" ] || say 1 "BUG: the ACL is gone, and the mode is $(stat -c %a cert)"
say 0 RIGHT

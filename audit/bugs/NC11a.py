#!/usr/bin/env python3
# marks: strict; needs: root
"""`rclone move --size-only` onto a link deletes its file. --control has a copy in the link's place."""

from demo import control, end, enter, sh

enter()
make = "cp d/store/x" if control else "ln -s ../store/x"
sh(f"mkdir -p d/store d/view; echo data > d/store/x; {make} d/view/x; keel cp -r d keel://demo/d")
sh("rclone move --retries 1 --size-only keel:demo/d/store keel:demo/d/view", check=False)
left = [sh(f"keel cat keel://demo/d/{folder}/x", check=False).stdout for folder in ["store", "view"]]
end(["no file has the data"] * ("data\n" not in left))

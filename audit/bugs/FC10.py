#!/usr/bin/env python3
# marks: strict; needs: root

from demo import control, end, enter, sh

enter()
bugs = []
names = ("me.key", "trial.recovery") if control else ("keel-backup.txt", "recovery-key.txt")
sh("mkdir home; echo 1 > home/notes")
sh(f"keel back-up-key home/{names[0]}; keel project create trial --private --recovery-key home/{names[1]}", check=False)
sh("keel sync home keel://demo/home", check=False)
listed = sh("keel ls -r keel://demo/home").stdout
end([f"{name} is in a plain project" for name in names if name in listed])

#!/bin/bash
# marks: strict; needs: root
# fs.put passes over a link to a folder with no word. --control has a real folder there.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
mkdir results scratch; echo a >results/a; echo data >scratch/run-1
if [ "$CONTROL" ]; then mv scratch results/data; else ln -s ../scratch results/data; fi
python3 - >verdict.new <<'P'
import warnings, fsspec, keel
fs = fsspec.filesystem("keel")
with warnings.catch_warnings(record=True) as told:
    warnings.simplefilter("always")
    try:
        fs.put("results", "demo/results", recursive=True)
    except (ValueError, keel.Local) as error:
        told.append(error)
paths = [entry.path for entry in keel.Keel().project("demo").walk() if entry.path.startswith("results/")]
if told or any(path.startswith("results/data") for path in paths):
    print("0 data was saved or reported; Keel has", paths)
else:
    print("1 put returned with no word, and Keel has only", paths)
P
mv verdict.new verdict

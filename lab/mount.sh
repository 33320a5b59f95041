#!/bin/bash
# Times `keel mount` beside `keel cp`, with new bytes, and checks what is read. It needs 6 GB in TMPDIR.
#
#   keel-lab up --site hamburg -- lab/mount.sh [loader] [tree] [large]
#
# FILES, MEGABYTES and SITE change the sizes and the site of the mount. Each figure is from a new mount.
set -euo pipefail
FILES=${FILES:-10000} MEGABYTES=${MEGABYTES:-256}
export KEEL_SITE=${SITE:-hamburg}
work=$(mktemp -d)
trap 'cd /; keel unmount "$work/m" 2> /dev/null || true; rm -rf --one-file-system "$work"' EXIT
cd "$work"

timed() {
    local label=$1 TIMEFORMAT='%2R s'
    shift
    printf '%-58s' "$label"
    time "$@" > /dev/null 2> errors || { cat errors; false; }
} 2>&1

then_unmount() { "$@" && keel unmount m; }

# mounted LABEL COMMAND...: the time includes unmounting, and so every save.
mounted() {
    keel mount --background keel://demo m 2> /dev/null
    timed "$1" then_unmount "${@:2}"
}

# small_files FOLDER COUNT BYTES FILES_IN_A_FOLDER
small_files() {
    python3 - "$@" <<'END'
import os, sys
top, (count, size, each) = sys.argv[1], map(int, sys.argv[2:])
for n in range(count):
    os.makedirs(f"{top}/{n // each}", exist_ok=True)
    with open(f"{top}/{n // each}/{n:07}", "wb") as file:
        file.write(os.urandom(size))
END
}

read_at_random() {
    python3 - "$1" <<'END'
import glob, multiprocessing, random, sys
from pathlib import Path
def check(name):
    assert Path("m", name).read_bytes() == Path(name).read_bytes()
names = glob.glob(f"{sys.argv[1]}/*/*")
random.shuffle(names)
with multiprocessing.get_context("fork").Pool(8) as pool:
    pool.map(check, names)
END
}

loader() {
    small_files samples $((2 * FILES)) 8192 200
    keel cp -r samples keel://demo/samples > /dev/null 2>&1
    mounted "8 processes read $((2 * FILES)) files of 8 KiB at random" read_at_random samples
    mounted "diff -r reads them in order" diff -r samples m/samples
    timed "keel cp -r fetches them" keel cp -r keel://demo/samples fetched
}

tree() {
    for each in 100 "$FILES"; do
        small_files "tree$each" "$FILES" 4096 "$each"
        tar cf tree.tar "tree$each"
        mounted "tar x of $FILES files of 4 KiB, $each in a folder" tar xf tree.tar -C m
        mounted "tar d compares them" tar df tree.tar -C m
        mounted "mv of their folder" mv "m/tree$each" m/moved
        mounted "rm -r" rm -r m/moved
    done
    timed "keel cp -r saves as many" keel cp -r tree100 keel://demo/copied
}

large() {
    for name in one other; do head -c "${MEGABYTES}M" /dev/urandom > $name; done
    timed "keel cp saves $MEGABYTES MiB" keel cp one keel://demo/one
    mounted "cp into the mount" cp other m/other
    timed "keel cat and cmp" bash -o pipefail -c 'keel cat keel://demo/other | cmp - other'
    mounted "cmp in the mount" cmp m/one one
}

[ $# -gt 0 ] || set -- loader tree large
for part in "$@"; do "$part"; done

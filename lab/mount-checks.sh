#!/bin/bash
# Runs public test suites and ordinary programs in `keel mount`. It needs root, git, rsync and `cargo install fsx pjdfstest`.
#
#   keel demo -- lab/mount-checks.sh [posix] [programs] [exerciser]
#
# FSX_SECONDS is the length of the exerciser's run.
set -euo pipefail
lab=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'cd /; keel unmount "$work/m" 2> /dev/null || true; rm -rf --one-file-system "$work"' EXIT
cd "$work"
keel mount --background keel://demo m

remount() { keel unmount m && keel mount --background keel://demo m; }

posix() {
    mkdir m/posix
    pjdfstest -c "$lab/pjdfstest.toml" -p "$work/m/posix"
}

programs() {
    git clone --quiet --no-local "$lab/.." m/clone
    python3 -m venv m/venv
    rsync -a "$lab/../crates/" m/crates/
    remount
    git -C m/clone fsck --strict
    test -z "$(git -C m/clone status --porcelain)"
    m/venv/bin/pip --version
    test -z "$(rsync -a --no-owner --no-group --checksum --dry-run --itemize-changes "$lab/../crates/" m/crates/)"
}

# A large file, which is saved in parts, gets a fixed number of operations, since its versions fill the servers' disks. A
# small one gets the time. The kernel's cached pages would hide a wrong read, so they are dropped again and again.
exerciser() {
    local settings='flen = %s\nnomsyncafterwrite = true\n[weights]\nclose_open = %s\nfsync = %s\ntruncate = 1\nsendfile = 1\n'
    local name runs=() end=$((SECONDS + ${FSX_SECONDS:-60}))
    # shellcheck disable=SC2059
    printf "$settings" 262144 0.005 0.005 > small.toml && printf "$settings" 24000000 0.1 0.1 > large.toml
    # fsx 0.3.2 never unmaps what it maps to read, on any file system, so one long process runs out of mappings.
    while ((SECONDS < end)); do fsx -N 100000 -f small.toml -P "$work" m/small; done &
    runs+=($!)
    fsx -N 20000 -f large.toml -P "$work" m/large &
    runs+=($!)
    while kill -0 "${runs[@]}" 2> /dev/null; do
        for name in small large; do dd if=m/$name iflag=nocache count=0 status=none 2> /dev/null || true; done
        sleep 0.1
    done
    for run in "${runs[@]}"; do wait "$run"; done
    md5sum m/small m/large > sums
    remount
    md5sum --check sums
}

[ $# -gt 0 ] || set -- posix programs exerciser
for part in "$@"; do "$part"; done
keel unmount m

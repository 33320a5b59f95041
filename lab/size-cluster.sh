# shellcheck shell=bash disable=SC2154
# Sourced by size.sh: clusters of `keel serve` on loopback, each server in a control group and with a page cache of its own.
top=$(mktemp -d "${TMPDIR:-/var/tmp}/keel-size-XXXXXX") || exit 2
host=127.$((RANDOM % 100 + 20)).$((RANDOM % 250)).1
groups=/sys/fs/cgroup/memory$(grep :memory: /proc/self/cgroup | cut -d: -f3)/keel-size-$$
declare -A pid=() port=()
members=() device=

clean_up() {
    end_cluster
    [ -z "$device" ] || { umount "$top/disk"; losetup -d "$device"; }
    rm -rf "$top"
}
trap clean_up EXIT
trap 'exit 2' INT TERM

unsure() { echo "cannot tell: $*" >&2; exit 2; }
must() { "$@" > must.log 2>&1 || unsure "$* failed: $(tail -3 must.log)"; }
admin() { KEEL_HOME=$PWD/admin keel admin "$@"; }

# On XFS the members' copies of a state share their blocks. The loop device reads and writes directly, so it caches nothing.
make_disk() {
    mkdir "$top/disk" && truncate -s "${DISK_GB:-200}G" "$top/image" && mkfs.xfs -q -m reflink=1 "$top/image" &&
        device=$(losetup --find --show --direct-io=on "$top/image") && mount -o discard "$device" "$top/disk" && return
    unsure "no XFS could be mounted"
}

# enter NAME MIB: holds this shell and its children to that much memory, page cache included.
enter() {
    mkdir -p "$groups-$1" && echo $(($2 << 20)) > "$groups-$1/memory.limit_in_bytes" &&
        echo $BASHPID > "$groups-$1/cgroup.procs" || exit 2
}

start() {
    local server
    for server; do
        { cat "keel-servers/$server/server.toml"; echo "memory_bytes = \"${memory}MiB\""; } > "$server/server.toml"
        (enter "$server" $((memory * 5 / 4)); exec keel serve "$PWD/$server") >> "$server.log" 2>&1 &
        pid[$server]=$!
    done
}

stop() {
    local name
    for name; do kill -9 "${pid[$name]}"; done
    for name; do
        wait "${pid[$name]}"
        unset "pid[$name]"
    done
} 2> /dev/null

end_cluster() {
    local server
    for server in "${members[@]}"; do
        if [ -n "${pid[$server]:-}" ] && [ ! -e "/proc/${pid[$server]}" ]; then
            echo "$server ended by itself; $(grep 'oom_kill ' "$groups-$server/memory.oom_control"); $(tail -1 "$server.log") | MISSED"
            # shellcheck disable=SC2034
            missed=1
        fi
    done
    stop "${!pid[@]}"
    [ -z "${LOGS:-}" ] || [ ! -d "$top/disk/cluster" ] || cp "$top"/disk/cluster/*.log "$(mktemp -d "$LOGS/$row-XXX")"
    cd "$top" && rm -rf disk/cluster
    rmdir "$groups"-* 2> /dev/null
    members=() port=()
}

describe() {
    port[$1]=$((17000 + 2 * ${#port[@]}))
    echo "$1 = { site = \"${1%-*}\", address = \"$host:${port[$1]}\", key = \"$(admin prepare "$@" 2> /dev/null)\"," \
        "config.metrics = \"$host:$((port[$1] + 1))\" }" >> cluster.toml
}

add() {
    describe "$1"
    must admin add cluster.toml --yes
    cp "keel-servers/$1/founding.keel" "$1"
    start "$1"
}

enrol() {
    must admin invite "$1" --yes
    KEEL_HOME=$PWD/$1 must keel login "$1.invite"
}

# found N: a stopped cluster of N sites with a primary each, and a project `p` with what `keel-lab aged forge` needs.
found() {
    local all=(a b c d e f g) nth server
    local sites=("${all[@]:0:$1}")
    end_cluster
    mkdir "$top/disk/cluster" && cd "$top/disk/cluster" || exit 2
    export KEEL_HOME=$PWD/user
    members=("${sites[@]/%/-1}")
    {
        printf 'name = "size"\nadministrators = ["%s"]\nthreshold = 1\n[sites]\n' "$(admin keygen 2> /dev/null)"
        for nth in "${!sites[@]}"; do echo "${sites[nth]} = { $(echo "${sites[*]:nth+1}" | sed 's/\w/& = 10,/g; s/,$//') }"; done
        echo '[servers]'
    } > cluster.toml
    for server in "${members[@]}"; do describe "$server"; done
    must admin init cluster.toml
    for server in "${members[@]}"; do cp "keel-servers/$server/founding.keel" "$server"; done
    start "${members[@]}"
    KEEL_HOME=$PWD/admin must keel login keel-servers/founding.keel --site a
    enrol user
    must keel project create p
    for nth in 1 2; do must keel cp - keel://p/first <<< $nth; done
    # The next checkpoint may have begun before the saves.
    begin
    for nth in 1 2; do await has_checkpoint_after "$(cksum < a-1/data/checkpoints)" || unsure "no checkpoint came"; done
    stop "${members[@]}"
}

has_checkpoint_after() { [ "$(cksum < a-1/data/checkpoints)" != "$1" ]; }

evict() {
    sync -f .
    find ./*/data -type f -exec sh -c 'for file; do dd if="$file" iflag=nocache count=0 status=none; done' sh {} + 2> /dev/null
}

forge() {
    keel-lab aged forge --files "$files" "${members[@]}" > forge.txt || unsure "the state could not be built"
    ring=$(field ring forge.txt)
    evict
}

# aged N: a running cluster of N, with all the files.
aged() {
    local server
    found "$1"
    forge
    start "${members[@]}"
    begin
    for server in "${members[@]}"; do
        await votes "$server" || unsure "$server did not vote within $limit s of its start: $(tail -1 "$server.log")"
    done
}

page() { curl -sf -m 5 "$host:$((port[$1] + 1))/$2"; }
is_healthy() { page "$1" health > /dev/null; }
# It has a vote, and its header is current.
votes() {
    page "$1" metrics | awk -v ring="{ring=\"$ring\"}" '$1 == "keel_ring_voting" ring { votes = $2 }
        $1 == "keel_ring_head_age_seconds" ring && $2 < 3 { is_current = 1 } END { exit !(votes && is_current) }'
}
disk() { (cd a-1/data && du -sm nodes index packs tables | awk '{ printf "%s%s %d MiB", (NR > 1 ? ", " : ""), $2, $1 }'); }

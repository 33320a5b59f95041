#!/bin/bash
# Runs workloads/many-files.toml with ten million files, each server in 2 GiB with its page cache, and beside it with 100,000.
#
#   many-files.sh OUT [N]    N divides the large run's files, the load, `memory_bytes` and the 2 GiB; from 1 to 8
#
# It needs root, cgroup v1 and keel-lab on PATH. At full size it takes 45 GB of a real disk and 20 cores.
set -eu
here=$(dirname "$(realpath "$0")") out=$1 n=${2:-1}
mkdir "$out"
cd "$out"
groups=/sys/fs/cgroup/memory$(grep :memory: /proc/self/cgroup | cut -d: -f3)/keel-many-$$
trap 'set +e; jobs -p | xargs -r kill; wait; sleep 1; rmdir "$groups"-*' EXIT

run() {
    exec keel-lab run "$here/workloads/many-files.toml" --topology "$here/four-sites.toml" --any-core --remove-data \
        --out "$1" --set "files=$2" --load "$(awk "BEGIN { print 1 / $n }")" \
        --set "cluster.primary_memory_bytes=$(((1 << 30) / n))" --set "cluster.secondary_memory_bytes=$(((1 << 30) / n))" > "$1.txt" 2>&1
}

run large $((10000000 / n)) &
large=$!
until grep -qs 'preload:' large.txt; do kill -0 $large; sleep 1; done
read -r -a servers <<< "$(cat /proc/$large/task/*/children)"
for server in "${servers[@]}"; do
    mkdir "$groups-$server"
    echo $(((2 << 30) / n)) > "$groups-$server/memory.limit_in_bytes"
    echo "$server" > "$groups-$server/cgroup.procs"
done
# The small run starts once the large one has about as much left to preload, so that both meet the same machine.
until grep -q preloaded large.txt || (($(awk '/preload:/ { done += 5 * $2 } END { print done }' large.txt) > 10000000 / n - 100000)); do
    kill -0 $large
    sleep 1
done
run small 100000 &
wait $!
wait $large
tail -n 60 small.txt large.txt

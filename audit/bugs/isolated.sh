# shellcheck shell=bash disable=SC2034
# Sourced first by scripts that mount disks or change the network. It starts the script anew in namespaces of its own.
if [ -z "$INSIDE" ]; then unshare -mnpf true || exit 2; INSIDE=1 exec unshare -mnpf --kill-child --mount-proc bash "$0" "$@"; fi
ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2
control=; [ "$1" != --control ] || control=1

# shellcheck shell=bash
# Sourced after servers.sh by scripts that mount a project.
MOUNTS=; trap 'signal KILL $MOUNTS 2>/dev/null; finish' EXIT
cannot() { echo "cannot tell: $*"; exit 2; }
# Mounts an address at a folder, with any further options. $M is then the mount's process.
mnt() { keel mount "$@" 2>> mount.log & M=$!; disown; MOUNTS+=" $M"
  for _ in $(seq 600); do stat -f "$2" > /dev/null 2>&1 && mountpoint -q "$2" && return; sleep 0.05; done; cannot "no mount: $(tail -1 mount.log)"; }

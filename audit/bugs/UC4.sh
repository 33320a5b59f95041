#!/bin/bash
# marks: strict; needs: root mkfs.ext4 /dev/loop-control
# All four members are under a quarter of their reserve. The owner deletes files by `sync --delete`. With --control she uses `rm -r`.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -mnpf --kill-child --mount-proc bash "$0" "$@"
ip link set lo up
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
trap 'exec 2>/dev/null; signal KILL ${pid[*]}; end_jobs; wait; cd /; umount -l "$top"/disk?; rm -rf "$top"' EXIT
sites=${sites:-a b c d}
for s in $sites; do mkdir disk$s && truncate -s 22G $s.img && mkfs.ext4 -q -m 0 -N 20000 -J size=16 -E lazy_itable_init=1,lazy_journal_init=1 $s.img &&
  mount -o loop,noinit_itable $s.img disk$s && rmdir disk$s/lost+found && chmod 700 disk$s && ln -s disk$s $s-1 || unsure "making a disk"; done
leave() { local mb=$1 s; shift; for s; do fallocate -l $(($(df -B1 --output=avail disk$s | tail -1) - mb * 1048576)) disk$s/filler$RANDOM; done; }
t() { local b=$SECONDS; KEEL_HOME=$top/una timeout ${LIMIT:-100} keel "$@" > t.out 2>&1; local c=$?; echo "[$SECONDS] keel $* -> $c in $((SECONDS - b)) s: $(tail -2 t.out | cut -c1-300)"; return $c; }
found a-1 b-1 c-1 d-1; enrol una
{ una project create p && una project set p --keep-versions 0 --yes; } > /dev/null || unsure "the project"
mkdir -p f/old; echo x > f/stays; head -c 1M /dev/urandom | split -b 60000 - f/old/
t sync f keel://p/f || unsure "the first sync"
leave 300 $sites; sleep 2; rm -r f/old
if [ "$1" = --control ]; then t rm -r --yes keel://p/f/old/; else t sync --delete --discard --yes f keel://p/f; fi
una ls -r keel://p/f/ > left || unsure "the listing"
! grep -q old/ left || { echo "BUG: nothing was deleted"; exit 1; }
echo "OK: the files are deleted"

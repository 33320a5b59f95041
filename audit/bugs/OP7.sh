#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
all="a-1 b-1 c-1 d-1"; found $all; enrol una; una project create p > /dev/null || unsure project
folders() {    # Gives each server these content disks.
  for n in $all; do
    stop $n; sed -i /^content_folders/d $n/server.toml
    list=; for d; do mkdir -p $n-$d; list+="\"$top/$n-$d\","; done
    echo "content_folders = [$list]" >> $n/server.toml; start $n; well
  done
}
# Last year's 180,000 small files are on the first disk. This year's file goes to a second.
folders disk1
python3 -c "
import os
for d in range(30):
    os.makedirs(f'/dev/shm/old/{d}')
    for i in range(1000): open(f'/dev/shm/old/{d}/{i}', 'w').write(f'{d} {i}')" || unsure "making files"
for k in $(seq 6); do una cp -r /dev/shm/old keel://p/2025/$k > /dev/null || unsure saving; done
folders disk1 disk2
head -c 20000000 /dev/urandom > f; una cp f keel://p/2026/f || unsure saving; sleep 10
for n in $all; do (( $(du -sk $n-disk2 | cut -f1) > 19000 )) || unsure "$n has no copy on its second disk"; done

early=0
for n in $all; do    # The runbook's "A lost disk", on one server at a time.
  keel admin ok-to-stop $n > /dev/null || unsure "ok-to-stop said no while all was well"
  kill ${pid[$n]}; wait ${pid[$n]}
  rm -r $n-disk2 $(grep -l disk2 $n/data/content/*); mkdir $n-disk2; start $n
  tries=0
  until status > status.txt && ! { [ $control ] && grep -q checking status.txt; }; do ((++tries < 60)) || unsure "never well"; sleep 2; done
  has=$(du -sk $n-disk2 | cut -f1); ((has > 19000)) || early=$((early + 1))
  echo "at $SECONDS s, $n has $has KiB of 19532, and status exits with 0: $(head -3 status.txt | grep -E '^(t:|- )' | tr '\n' ' ')"
done
for _ in $(seq 30); do status > status.txt; grep -q checking status.txt || break; sleep 2; done; grep -E '^(t:|[-!] )' status.txt
una cat keel://p/2026/f > got; code=$?
cmp -s f got && fate="the file can still be read" || fate="the saved file is lost: cat exits with $code, and the four new disks hold $(du -skc ./*-disk2 | tail -1 | cut -f1) KiB"
((early)) && { echo "BUG: status said that all is well before the refill on $early of 4 servers; $fate"; exit 1; }
cmp -s f got || unsure "$fate"; echo "RIGHT: each disk was refilled first, and $fate"

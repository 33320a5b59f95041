#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; una project create p > /dev/null || unsure project
mkdir w; for i in 1 2 3 4; do head -c 20000000 /dev/urandom > w/f$i; done; una cp -r w/ keel://p/ || unsure saving
metrics=8400
for n in $old; do    # Each server gets a new disk, with the two waits of "Restart a server".
  metrics=$((metrics + 1))
  timeout 200 sh -c "until keel admin ok-to-stop $n; do sleep 2; done" || unsure "never ok to stop"
  stop $n; rm -r $n/data
  sed -i '1i refill_bytes_per_second = "2MB"' $n/server.toml    # 80 MB then take as long as 60 GB do at the default.
  start $n; timeout 200 sh -c "until curl -sf --noproxy '*' $ip:$metrics/health; do sleep 1; done" || unsure "never healthy"
  echo "  $n has $(du -sm $n/data/packs | cut -f1) of 77 MiB"
  [ -z "$control" ] || for _ in $(seq 100); do (( $(du -sm $n/data/packs | cut -f1) >= 77 )) && status > /dev/null && break; sleep 2; done
done
una verify -r keel://p | grep survives
sleep 45; code=0    # Whatever any member still has is copied by now.
for i in 1 2 3 4; do timeout 200 env KEEL_HOME=$top/una keel cat keel://p/f$i > got || { code=$?; break; }; cmp w/f$i got || unsure "wrong bytes"; done
[ $code = 0 ] && { echo "RIGHT: every file is read back"; exit 0; }
du -sm [a-d]-1/data/packs | xargs; [ $code = 7 ] || (( $(du -sm [a-d]-1/data/packs | sort -n | tail -1 | cut -f1) < 60 )) || unsure "cat exits with $code"
echo "BUG: ok-to-stop said yes to the server with the last copy, every /health was 200, and saved files are lost"; exit 1

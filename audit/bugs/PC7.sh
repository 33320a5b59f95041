#!/bin/bash
# marks: timing slow; needs: root faketime
# All clocks jump ahead by 400 s, in a project that keeps old versions for 5 minutes. With --control they jump by an hour. It needs libfaketime.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
library=$(compgen -G '/usr/lib/*/faketime/libfaketimeMT.so.1' | head -n 1); [ "$library" ] || unsure "no libfaketime"
echo +0 > offset; real=$(command -v keel); mkdir bin
printf '#!/bin/sh\nLD_PRELOAD=%s FAKETIME_TIMESTAMP_FILE=%s FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 exec %s "$@"\n' "$library" "$top/offset" "$real" > bin/keel
chmod +x bin/keel; PATH=$top/bin:$PATH; hash -r
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una; must una project create reef; must una project set reef --keep-for 5min
echo first > ./1; echo second > ./2; must una cp 1 keel://reef/f; must una cp 2 keel://reef/f; SECONDS=0
echo "+$([ "$control" ] && echo 3600 || echo 400)" > next; mv next offset
# The servers believe their clocks after two minutes, and take saves again.
until una --timeout 2 cp 1 keel://reef/other > /dev/null 2>&1; do [ $SECONDS -lt 160 ] || unsure "the ring did not follow the clocks"; sleep 2; done
sleep 5; said=$(una cat --version 1 keel://reef/f 2>&1); code=$?
[ $code = 0 ] && { echo "RIGHT: version 1 is still kept, $SECONDS s after it was replaced"; exit 0; }
[ $code = 3 ] && [ $SECONDS -lt 250 ] || unsure "$said"
echo "BUG: version 1 has expired $SECONDS s after it was replaced, though the limit is 300 s"; exit 1

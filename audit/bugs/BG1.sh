#!/bin/bash
# marks: timing slow
# A project of 500,000 files keeps 2 old versions. A job syncs its two files into it, again and again. Nothing is moved.
# With --control the job saves the same two files with two `keel cp`. It needs 1.5 GB in TMPDIR.
source "$KEEL_REPO/audit/bugs/aged.sh" || exit 2
age 500000
quietly keel project set p --keep-versions 2 --yes --timeout 60
quietly keel du -s keel://p/t/

mkdir job
for n in $(seq 1000); do
    echo "step $n" > job/status; echo "$n" >> job/log
    if $trigger; then keel sync job keel://p/t/work; else
        keel cp job/log keel://p/t/work/log; keel cp job/status keel://p/t/work/status
    fi
    sleep 0.2
done > job.log 2>&1 &
mine+=($!)
sleep 2

failed=0
for command in "du -s keel://p/t/" "ls -r keel://p/t/" "sync --dry-run keel://p/t backup"; do
    # shellcheck disable=SC2086
    timeout 70 keel $command > out 2> err; code=$?
    echo "keel $command: exit $code. $(tail -1 err)"
    case $code in
        0) ;;
        5) grep -q "moved during the listing" err || say 2 "cannot tell: $(tail -1 err)"; failed=$((failed + 1)) ;;
        *) say 2 "cannot tell: exit $code" ;;
    esac
done
((failed == 0)) || say 1 "BUG: $failed of 3 commands could not list the folder, beside a job that syncs two files"
say 0 "fine: each command listed the folder"

#!/bin/bash
# Every kind of run once, the checker on each, the checker's own test, the probes, and the lab's runs. About 5 hours.
# As root, with `keel` and `keel-lab` on the path. Usage: all.sh [OUT [SEED]]
here=$(dirname "$(realpath "$0")") out=${1:-$(mktemp -d)} seed=${2:-1} failed=0
export PYTHONDONTWRITEBYTECODE=1
mkdir -p "$out"
while read -r -u 3 scenario options; do
    run=$out/$scenario-$seed
    timeout -s KILL 1200 python3 "$here/run.py" "$scenario" "$seed" "$run" $options
    python3 "$here/check.py" "$run" || failed=1
    [ -z "$first" ] && first=$run && { python3 "$here/selftest.py" "$run" || failed=1; }
    seed=$((seed + 1))
done 3<<'RUNS'
gentle --seconds 60 --deletes --quota --wide --more
gentle --big --two-liars
rolling --seconds 60
harsh --desks
harsh --only old --more
harsh --wan 0 --bulk 300 --ages
rewipe --seconds 60 --slow 4
absence --ages
rotates --more
balanced --splits 14
disaster --only split
disaster --rough --steady --big
disaster --rough
disaster --rough --twice --deletes
mixed --ages
clocks --deletes
slow_clock --seconds 60
syncfail --large 0.1
full --large 0.1
floods --seconds 140
bursts
outage --quota
robbed --seconds 60
RUNS
while read -r -u 3 recorder judge scenario options; do
    run=$out/$scenario-$seed
    timeout -s KILL 1200 python3 "$here/$recorder" "$scenario" "$seed" "$run" $options
    python3 "$here/$judge" "$run" || failed=1
    seed=$((seed + 1))
done 3<<'RUNS'
scarce.py check.py harsh
features.py check_features.py harsh
features.py check_features.py harsh --ages --only lie,lie,none
features.py check_features.py gentle --big --two-liars
features.py check_features.py disaster --rough
shortages.py check_shortages.py shortage --slow 0 --large 0
shortages.py check_shortages.py shortage --slow 0 --large 0 --big
shortages.py check_shortages.py harsh
shortages.py check_shortages.py disaster --rough
teams.py check_teams.py harsh
teams.py check_teams.py gentle --big --two-liars
teams.py check_teams.py disaster --rough
crowded.py check.py harsh --wan 0
crowded.py check.py overload --slow 0 --large 0
losses.py check_losses.py all_restored --deletes
losses.py check_losses.py most_restored --deletes --big
losses.py check_losses.py ransomed --deletes
losses.py check_losses.py dropped --deletes
RUNS
if [ "$KEEL_EARLIER" ]; then
    timeout -s KILL 1200 python3 "$here/upgrade.py" harsh "$seed" "$out/upgrade-$seed"
    python3 "$here/check.py" "$out/upgrade-$seed" || failed=1
else
    echo "upgrades: not run, since KEEL_EARLIER does not name the folder of an earlier release"
fi
for probe in cut_off_site catalog_down dropped_save desk_power verdicts months resumes copies late_share stays_full slow_link flooded tools hostile_servers \
    orders managers lost_keys formats lone_liar late_seat policy erasures whole_folders copies_killed copies_rebooted snapshots_killed snapshots_rebooted; do
    timeout -s KILL 600 python3 "$here/probes.py" $probe "$out/$probe" > "$out/$probe.txt" 2>&1 && echo "$probe: held" || { echo "$probe: BROKEN, see $out/$probe.txt"; failed=1; }
done
for probe in edges:{large_uploads,save_flood,memory,quotas,divided_quota,saw_only,sync_kinds,watch,removes,removed_site,removed_twice,browser,empty_listings,lost_lookup,lapsed_move,refused_uploads,lapsed_urls} \
    weather:seasons upkeep:{lost_snapshot,content_disks,mixed_up,ok_to_stop,counted} ${KEEL_EARLIER:+upkeep:old_files} \
    jobs:{other_tools,restores,removals,closings,stalled_recovery} \
    forgeries:{former_member,forged_keyring,ring_orders,stolen_ring,garbled,junk,other_version}; do
    file=${probe%:*} probe=${probe#*:}
    CHECK_SEED=$seed timeout -s KILL 900 python3 "$here/$file.py" $probe "$out/$probe" > "$out/$probe.txt" 2>&1 && echo "$probe: held" || { echo "$probe: BROKEN, see $out/$probe.txt"; failed=1; }
done
python3 "$here/lab_runs.py" "$out/lab" || failed=1
echo "The records and logs are in $out"
exit $failed

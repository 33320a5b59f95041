#!/bin/bash
# Tries Keel with very many files, prints each figure beside its target, and exits with 1 on a miss, or 2 if it cannot tell.
#
#   size.sh FILES [ROW...]    rows: built restart away wipe drain waits listing unchanged bulk split projects secondary, which are the
#                             default, and calibration and unstreamed
#
# Each row gets a new cluster, with the files that its target names or with FILES, whichever is less. details.md has more.
# It needs root, cgroup v1, XFS, GNU time, curl and strace, and keel and keel-lab on PATH.
# shellcheck disable=SC2317
set -u
export LC_ALL=C
most=${1:?usage: size.sh FILES [ROW...]} limit=${LIMIT_S:-600} memory=${MEMORY_MIB:-1024} rate=${RATE:-5000}
shift
(($#)) || set -- built restart away wipe drain waits listing unchanged bulk split projects secondary
here=$(dirname "$(realpath "$0")")
# shellcheck source-path=SCRIPTDIR source=size-cluster.sh
source "$here/size-cluster.sh"
missed=0

# report WHAT FIGURE TARGET CONDITION: the condition is an expression of awk. A failure leaves a figure that is no number.
report() {
    local verdict=met
    ((files >= full)) || verdict="met at this size only"
    [[ $4 =~ ^[0-9\ .\<\>=\&*/+-]+$ ]] && awk "BEGIN { exit !($4) }" || verdict=MISSED missed=1
    printf '%s, %d files: %s | target at %d: %s | %s\n' "$1" "$files" "$2" "$full" "$3" "$verdict"
}
size() { full=$1 files=$(($1 < most ? $1 : most)); }
in_words() { if [ "$1" = never ]; then echo "not within $limit s"; else echo "$1 s"; fi; }
field() { grep -o "\b$1=[^ ]*" "$2" | cut -d= -f2 | grep . || echo none; }

begin() { began=${EPOCHREALTIME/./}; }
tenths() { echo $(((${EPOCHREALTIME/./} - began) / 100000)); }
# Sets `took` to the seconds from `begin` until the command succeeds, or to `never`.
await() {
    took=never
    until "$@"; do
        (($(tenths) < limit * 10)) || return 1
        sleep 0.25
    done
    took=$(tenths | awk '{ print $1 / 10 }')
}

# Runs a user's command in 6 GiB. Sets `took`, `megabytes`, `first` for its first line, `lines`, and `how`.
timed() {
    local code start=$EPOCHREALTIME
    (enter user 6144; exec /usr/bin/time -o timed.txt -f '%e %M' timeout -s KILL --foreground "$limit" "$@" 2> timed.log) |
        { { read -r _ && echo "$EPOCHREALTIME"; } > first.txt; wc -l > lines.txt; }
    code=${PIPESTATUS[0]}
    read -r took megabytes < <(tail -1 timed.txt | awk '{ printf "%.2f %d\n", $1 + 0.005, $2 / 1000 }')
    lines=$(($(< lines.txt) + $(wc -l < first.txt))) first=never how="$took s, $megabytes MB"
    [ ! -s first.txt ] || first=$(awk "{ printf \"%.2f\", \$1 - $start }" first.txt)
    ((code)) || return 0
    how="ended with $code after $how (the limits are $limit s and 6 GiB)$(tail -1 timed.log | sed 's/^/: /')" took=never
    return 1
}

load() { keel-lab aged load "$1" p --files "$files" "${@:2}" > load.txt 2>> load.log || wrong; }
wrong() { echo "the load failed: $(tail -1 load.log) | MISSED"; missed=1; }
busy() {
    keel-lab aged load save p --files "$files" --rate "$rate" --seconds $((limit + 120)) > load.txt 2>> load.log &
    pid[load]=$!
    sleep 5
}
# Sets `carried`, the saves a second that the ring took meanwhile.
calm() {
    kill "${pid[load]}"
    wait "${pid[load]}" || wrong
    unset 'pid[load]'
    carried=$(field per_s load.txt)
}
saves() { echo saved | keel cp - keel://p/probe --timeout 5 > /dev/null 2>&1; }
peak() { awk '/^VmHWM/ { printf "%d MiB", $2 / 1024 }' "/proc/${pid[$1]}/status"; }
copies() { grep -c "ring=$ring event=\"copied_state\"" "$1.log"; }

row_built() {
    size 100000000
    found 4
    begin
    forge
    start "${members[@]}"
    await saves && load read-past --rate 200 --seconds 3
    report "built and saves" "$(in_words "$took"), of which $(field seconds forge.txt) s to build $(disk)" "300 s" "$took <= 300"
}

row_restart() {
    size 20000000
    aged 4
    # A member may remember its first check of the content, so that gets time to end.
    begin
    await is_healthy d-1
    stop d-1
    begin
    start d-1
    await is_healthy d-1
    report "healthy after a kill" "$(in_words "$took")" "10 s" "$took <= 10"
}

row_away() {
    size 5000000
    aged 7
    busy
    stop g-1
    sleep 60
    begin
    start g-1
    await votes g-1
    calm
    report "votes after 60 s away" "$(in_words "$took"), in $(peak g-1), at $carried saves a second" "60 s, at 5000" "$took <= 60 && $carried >= 4750"
}

row_wipe() {
    size 5000000
    aged 7
    busy
    stop g-1
    rm -r g-1/data g-1.log
    begin
    start g-1
    await votes g-1
    calm
    report "an empty disk" "$(copies g-1) copies, votes $(in_words "$took"), in $(peak g-1), at $carried saves a second" "one copy, at 5000" \
        "$took > 0 && $(copies g-1) == 1 && $carried >= 4750"
}

row_drain() {
    local copy
    size 5000000
    aged 7
    add g-2
    begin
    KEEL_HOME=$PWD/admin keel admin drain g-1 --yes > drain.log 2>&1 &
    pid[drain]=$!
    await grep -q "ring=$ring event=\"caught_up_by_copy\"" g-2.log
    copy=$took
    await test ! -e "/proc/${pid[drain]}" && ! wait "${pid[drain]}" && took=never
    report "a drain" "$(in_words "$took"), and its copy $(in_words "$copy")" "1.2 times its copy" "$took <= 1.2 * $copy"
}

reads_at() { local server; for server; do page "$server" metrics; done | awk '$1 == "keel_request_seconds_count{kind=\"read\"}" { n += $2 } END { print n + 0 }'; }
# A read succeeds, and no member is asked.
has_served() {
    local before
    before=$(reads_at "${members[@]}")
    keel cat --max-stale 5s keel://p/first > /dev/null 2>&1 && (($(reads_at "${members[@]}") == before))
}
row_secondary() {
    size 100000000
    aged 4
    describe a-s --secondary
    must admin add cluster.toml --yes
    cp keel-servers/a-s/founding.keel a-s
    must keel ls
    keel status > /dev/null 2>&1
    begin
    start a-s
    await has_served
    report "a new secondary serves" "$(in_words "$took")" "5 s" "$took <= 5"
}

# Sets `reads` and `saves` to the p99 of each, or to `failures`.
waits() {
    load read --skewed --rate 2000 --seconds 10
    load read --skewed --rate 2000 --seconds 15
    reads=$(p99)
    load save --rate 1000 --seconds 30
    saves=$(p99)
}
p99() { if [ "$(field failed load.txt)" = 0 ]; then field p99_ms load.txt; else echo failures; fi; }

row_waits() {
    local small_reads small_saves
    size 100000000
    local large=$files
    files=$((files / 200 > 10000 ? files / 200 : files < 10000 ? files : 10000))
    local small=$files
    aged 4
    waits
    small_reads=$reads small_saves=$saves files=$large
    aged 4
    waits
    report "p99 of saves" "$saves ms, and $small_saves with $small" "within twice" "$saves <= 2 * $small_saves"
    report "p99 of skewed reads" "$reads ms, and $small_reads with $small" "within twice" "$reads <= 2 * $small_reads"
}

row_listing() {
    size 5000000
    aged 4
    timed keel ls -r keel://p/t/
    report "ls -r" "$how, $lines lines, the first: $(in_words "$first")" "300 MB, and 1 s" \
        "$took > 0 && $megabytes <= 300 && $first <= 1 && $lines == $files"
    timed keel du keel://p/t/
    report du "$how" "300 MB" "$took > 0 && $megabytes <= 300"
    timed keel sync keel://p/t local
    report sync "$how" "300 MB" "$took > 0 && $megabytes <= 300"
}

# Known issue SZ1a.
row_unstreamed() {
    size 1000000
    aged 4
    timed keel sync --dry-run keel://p/t local
    report "sync --dry-run" "$how" "300 MB" "$took > 0 && $megabytes <= 300"
}

row_unchanged() {
    local stats=never
    size 1000000
    aged 4
    if timed keel sync keel://p/t local && sleep 3 && timed find local -type f -printf '%s\n'; then
        stats=$took
        timed keel sync keel://p/t local
    fi
    report "an unchanged sync" "$how, and find $(in_words "$stats")" "twice find" "$took <= 2 * $stats"
}

row_bulk() {
    size 500000
    aged 4
    timed keel mv -r keel://p/t/ keel://p/u/ --yes
    report "mv -r" "$(per_second)$how" "100000 files a second" "$files / $took >= 100000"
    aged 4
    timed keel rm -r keel://p/t/ --yes
    report "rm -r" "$(per_second)$how" "100000 files a second" "$files / $took >= 100000"
}
per_second() { [ "$took" = never ] || awk "BEGIN { printf \"%d files a second, \", $files / $took }"; }

# Notes in `miscount` any other count than the true one.
is_settled() {
    keel project show p > shown.txt 2> /dev/null || return
    local count
    count=$(awk '/^files/ { print $2 + 0 }' shown.txt)
    ((count == files + 1)) || miscount=$count
    ((count == files + 1)) && ! grep -q '^split  ' shown.txt
}
row_split() {
    local miscount=0
    size 5000000
    aged 4
    begin
    must admin split --at "p/t/run-$(printf '%04d/sample-%02d' $((files / 20000)) $((files / 200 % 100)))" --yes
    await is_settled
    report "a split settles" "$(in_words "$took"), with a wrong count of $miscount files" "60 s, and none" "$took <= 60 && $miscount == 0"
}

# One project is made for each 500 files, by ten users. One profile that makes thousands gets slow.
row_projects() {
    local kilobytes=never nth
    size 5000000
    found 4
    start "${members[@]}"
    for nth in {0..9}; do enrol "other$nth"; done
    # shellcheck disable=SC2016
    seq $((files / 500)) | timeout "$limit" xargs -P 64 -n 1 sh -c 'KEEL_HOME=$PWD/other$(($0 % 10)) keel project create "other-$0"' > /dev/null 2>&1 &&
        timed strace -f -z -e trace=recvfrom,recvmsg -o received.txt keel ls &&
        kilobytes=$(awk '/ = [0-9]+$/ { bytes += $NF } END { printf "%d", bytes / 1000 }' received.txt)
    report "keel ls among $((files / 500)) projects" "${kilobytes/never/no end within $limit s, so no} kB" "200 kB" \
        "$kilobytes > 0 && $kilobytes <= 200"
}

# The members' read calls, bytes read from the device and bytes written to it.
counters() { for server in "${members[@]}"; do cat "/proc/${pid[$server]}/io"; done |
    awk '{ sum[$1] += $2 } END { printf "%.0f %.0f %.0f\n", sum["syscr:"], sum["read_bytes:"], sum["write_bytes:"] }'; }
# Sets `cost` to those for each call of a load, with an empty page cache. The start's own walk is over by then.
measure() {
    local before server calls
    begin
    for server in "${members[@]}"; do await is_healthy "$server" || unsure "$server was not healthy within $limit s"; done
    evict
    before=$(counters)
    load read --rate 1000 --seconds 20
    calls=$(field 'done' load.txt)
    load save --rate 1000 --seconds 40
    calls=$((calls + $(field 'done' load.txt)))
    sleep 15
    for server in "${members[@]}"; do [ -e "/proc/${pid[$server]}" ] || unsure "$server has ended"; done
    read -r -a cost < <(echo "$before $(counters)" |
        awk -v calls="$calls" '{ printf "%.1f %.0f %.0f\n", ($4 - $1) / calls, ($5 - $2) / calls, ($6 - $3) / calls }')
    echo "$1: $(disk); saves: $(< load.txt)"
    ((calls >= 59000)) || unsure "only $calls of 60000 calls were made, so the two loads would differ"
}

row_calibration() {
    local forged loaded nth names=("read calls" "bytes read from the device" "bytes written")
    size 5000000
    aged 4
    measure forged
    forged=("${cost[@]}")
    found 4
    memory=4096 start "${members[@]}"
    must keel-lab aged load fill p --files "$files"
    sleep 15
    stop "${members[@]}"
    start "${members[@]}"
    measure loaded
    loaded=("${cost[@]}")
    for nth in 0 1 2; do
        report "${names[nth]} for each call" "${forged[nth]} forged, ${loaded[nth]} loaded" "within 20%" \
            "${forged[nth]} <= 1.2 * ${loaded[nth]} && ${forged[nth]} >= 0.8 * ${loaded[nth]}"
    done
}

for row; do declare -F "row_$row" > /dev/null || unsure "there is no row $row"; done
make_disk
for row; do
    "row_$row"
    end_cluster
done
exit $missed

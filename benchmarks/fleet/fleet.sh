#!/usr/bin/env bash
# The steps of a test on separate machines. Run `prepare` once, copy BUNDLE to every machine, and run
# the other steps there with any tool that starts a command on many machines. `qvol`, `qemu-img` and, for the
# store, `etcd` must be on PATH. The load overwrites the volumes. docs/scale.md has the sequence.
set -euo pipefail

readonly VOLUMES_PER_HOST=15 IMAGE_MIB=256 CLONE_COUNT=2000 RACK_UPGRADE_SECONDS=4
readonly PAUSED_HOST_INDEX=3 KILLED_HOST_INDEX=4 KILLED_RACK_INDEX=5 QUERYING_HOST_INDEX=6

print_usage() {
    cat >&2 <<'USAGE'
usage: fleet.sh prepare BUNDLE DIRECTORY RACK_COUNT STORE_HOST,... HOST...
       fleet.sh store   BUNDLE STORE_HOST
       fleet.sh start   BUNDLE HOST RESULTS
       fleet.sh create  BUNDLE HOST RESULTS
       fleet.sh query   BUNDLE HOST RESULTS LABEL
       fleet.sh load    BUNDLE HOST RESULTS LABEL MEAN_RATE [BENCH_OPTION...]
       fleet.sh faults  BUNDLE HOST RESULTS UNIX_TIME
       fleet.sh restart BUNDLE HOST RESULTS UNIX_TIME
       fleet.sh clone   BUNDLE HOST RESULTS
       fleet.sh boot    BUNDLE HOST RESULTS UNIX_TIME SNAPSHOT_ID
       fleet.sh upgrade BUNDLE HOST RESULTS UNIX_TIME NEW_BINARY
DIRECTORY is on the disk under test. RESULTS is a directory on a disk that keeps its data.
USAGE
    exit 2
}

prepare_bundle() {
    local directory=$1 rack_count=$2 store_hosts=$3 index
    shift 3
    local hosts=("$@") seeds
    seeds=$(IFS=,; echo "${*:1:3}")
    qvol init --dir "$bundle" --seeds "$seeds" --etcd "http://${store_hosts//,/:2379,http://}:2379" >&2
    sed -i "s|^\[node\]$|&\ndata_directory = \"$directory/data\"\nnbd_socket = \"$directory/nbd.sock\"|" \
        "$bundle/qvol.toml"
    # Each invitation waits for an answer of the cluster, which does not run yet.
    for index in "${!hosts[@]}"; do
        qvol --config "$bundle/qvol.toml" invite "${hosts[index]}" --rack "rack$((index % rack_count))" \
            >"$bundle/${hosts[index]}.invitation" &
        ((index % 60 != 59)) || wait
    done
    wait
    echo "${directory@A} ${rack_count@A} ${store_hosts@A} hosts=(${hosts[*]@Q})" >"$bundle/layout"
}

load_layout() {
    # shellcheck source=/dev/null
    source "$bundle/layout"
    for host_index in "${!hosts[@]}"; do
        [[ ${hosts[host_index]} != "$host" ]] || break
    done
}

sleep_until() {
    local milliseconds=$(($1 * 1000 - ${EPOCHREALTIME/./} / 1000))
    ((milliseconds <= 0)) || sleep "${milliseconds}e-3"
}

log_event() {
    echo "$EPOCHREALTIME $*" >>"$results/events"
}

run_store() {
    local members=
    for member in ${store_hosts//,/ }; do
        members+="$member=http://$member:2380,"
    done
    exec etcd --name "$host" --data-dir "$directory/etcd" --initial-cluster "${members%,}" \
        --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$host:2379" \
        --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://$host:2380"
}

start_node() {
    if [[ ! -e $directory/qvol.toml ]]; then
        qvol join --dir "$directory" <"$bundle/$host.invitation" >/dev/null
    fi
    log_event start
    QVOL_REQUIRE_PIN=false qvol --config "$directory/qvol.toml" node >>"$results/node.log" 2>&1 &
    echo $! >"$results/node.pid"
}

signal_node() {
    log_event "$1"
    kill "-$1" "$(<"$results/node.pid")"
}

# Keeps the command's output as $1.txt, and logs its exit code and duration.
time_command() {
    local label=$1 start=${EPOCHREALTIME/./} code=0
    shift
    qvol --config "$bundle/qvol.toml" "$@" >"$results/$label.txt" 2>&1 || code=$?
    log_event "$label: exit code $code after $(((${EPOCHREALTIME/./} - start) / 1000)) ms"
    return $code
}

# The same incompressible bytes on every host.
write_image() {
    head --bytes "${IMAGE_MIB}M" /dev/zero |
        openssl enc -aes-128-ctr -K "$(printf %032d 1)" -iv "$(printf %032d 1)" >"$directory/image.raw"
}

create_volumes() {
    time_command create volume create vm --size 200GB --count $((${#hosts[@]} * VOLUMES_PER_HOST))
    write_image
    time_command import volume import base "$directory/image.raw" --socket "$directory/nbd.sock"
    time_command snapshot snapshot create base golden
    time_command snapshots snapshot list base --json
}

query_cluster() {
    time_command "status-$1" status || true
    time_command "list-$1" volume list --json
}

run_bench() {
    local label=$1 uris=() index
    shift
    for ((index = 1; index <= VOLUMES_PER_HOST; index++)); do
        uris+=("nbd+unix:///vm-$((host_index * VOLUMES_PER_HOST + index))?socket=$directory/nbd.sock")
    done
    qvol bench --overwrite "${uris[@]}" --span 32MiB --threads 1 --reconnect "${reconnect:-fast}" --json "$@" \
        >"$results/$label.json" || log_event "$label failed"
}

# A host offers 0.5 to 1.5 times MEAN_RATE, divided over its volumes by zipf 1. The busiest volume then
# gets 0.45 times MEAN_RATE, which the depth must cover at the network's latency. With a MEAN_RATE of 0,
# each reply triggers the next request.
run_load() {
    local options=(--depth 64 --volume-skew 1)
    (($2 == 0)) || options+=(--rate $(($2 * (50 + host_index * 7 % 11 * 10) / 100)))
    run_bench "$1" "${options[@]}" "${@:3}"
}

save_peers() {
    ss --no-header --tcp --numeric state established '( dport = 7400 or sport = 7400 )' |
        awk '{ sub(/:[0-9]+$/, "", $4); print $4 }' | sort --unique --random-sort >"$results/peers"
}

start_probe() {
    local peers interface
    mapfile -t peers <"$results/peers"
    "$(dirname "$0")/probe.py" "$directory" "${peers[@]}" --seconds "$1" >>"$results/stalls" &
    interface=$(ip route get "${peers[0]}" | grep --only-matching --perl-regexp 'dev \K\S+')
    "$(dirname "$0")/usage.py" "$directory" "$interface" --seconds "$1" >>"$results/usage" &
}

inject_faults() {
    local start=$1
    if ((host_index == PAUSED_HOST_INDEX)); then
        sleep_until $((start + 2)); signal_node STOP
        sleep_until $((start + 6)); signal_node CONT
    elif ((host_index == KILLED_HOST_INDEX)); then
        sleep_until $((start + 8)); signal_node KILL
        sleep_until $((start + 10)); start_node
    elif ((host_index % rack_count == KILLED_RACK_INDEX)); then
        sleep_until $((start + 13)); signal_node KILL
        sleep_until $((start + 18)); start_node
    elif ((host_index == QUERYING_HOST_INDEX)); then
        sleep_until $((start + 14)); query_cluster rack-down
    fi
}

# The same schedule on every host. Cut the power of all hosts 110 to 190 s after its start.
run_faults() {
    local start=$1
    sleep_until "$start"; run_load first 500 --duration 4s
    save_peers
    start_probe 200
    sleep_until $((start + 12)); run_load light 100 --duration 6s
    sleep_until $((start + 22)); run_load saturated 0 --duration 8s
    sleep_until $((start + 40)); run_load control 2000 --duration 22s
    inject_faults $((start + 70)) &
    sleep_until $((start + 70)); run_load faults 2000 --duration 22s
    sleep_until $((start + 100)); run_load power 2000 --duration 90s --save "$results/power.writes"
}

# Every volume reads and writes as fast as it can, away from the blocks that are verified meanwhile.
# The probe starts first, which opens the paths to the peers on a network that does so on demand.
run_restart() {
    start_probe 400
    sleep_until "$1"
    start_node
    qvol bench --verify "$results/power.writes" --threads 1 --reconnect fast --json \
        >"$results/verify.json" &
    run_bench boot --offset 1GiB --depth 1 --read-percent 80 --duration 10s
    wait $!
    log_event "verified; $(grep VmHWM "/proc/$(<"$results/node.pid")/status")"
}

# Three copies of the image, then one on every host, then a burst of clones.
run_clones() {
    time_command publish image publish base/golden
    time_command spread image publish base/golden --hosts all
    time_command burst volume clone base/golden job --generate-name --count $CLONE_COUNT
}

# Every host makes a clone at the same instant, and compares all of it with the image.
boot_clone() {
    local name
    write_image
    sleep_until "$1"
    time_command clone volume clone "base/golden:$2" boot --generate-name --near "$host"
    name=$(grep --only-matching 'boot\.g-[0-9a-z]*' "$results/clone.txt")
    qemu-img compare -f raw -F raw "$directory/image.raw" "nbd+unix:///$name?socket=$directory/nbd.sock" \
        >"$results/compare.txt"
    log_event "clone verified"
}

# One rack after another, under a load for which a lost connection is an error.
upgrade_node() {
    local start=$1 deadline=$(($1 + rack_count * RACK_UPGRADE_SECONDS + 8))
    sleep_until "$start"
    reconnect=never run_load upgrade 500 --duration "$((deadline - start))s" --read-percent 30 &
    sleep_until $((start + 4 + host_index % rack_count * RACK_UPGRADE_SECONDS))
    until time_command reload reload "$(<"$results/node.pid")" --binary "$2"; do
        log_event "$(tr '\n' ' ' <"$results/reload.txt")"
        ((EPOCHSECONDS < deadline)) || break
        sleep 2
    done
    wait $!
}

(($# >= 3)) || print_usage
step=$1 bundle=$2
if [[ $step == prepare ]]; then
    prepare_bundle "${@:3}"
    exit
fi
host=$3
load_layout
[[ $step != store ]] || run_store
(($# >= 4)) || print_usage
results=$4
shift 4
case $step in
    start) start_node ;;
    create) create_volumes ;;
    query) query_cluster "$@" ;;
    load) run_load "$@" ;;
    faults) run_faults "$@" ;;
    restart) run_restart "$@" ;;
    clone) run_clones ;;
    boot) boot_clone "$@" ;;
    upgrade) upgrade_node "$@" ;;
    *) print_usage ;;
esac

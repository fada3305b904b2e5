#!/usr/bin/env bash
# The steps of the audit on separate machines: four or more hosts, one machine for etcd and one for the
# clients. Start each step with any tool that runs a command on a machine. `qvol` and `etcd` must be
# on PATH. docs/guarantees.md has the sequence.
set -euo pipefail

readonly NBD_PORT=10809 VOLUMES_PER_RECORDER=5 HEAVY_VOLUME_COUNT=3
# This many volumes of each recorder keep replicas on the second and third HOST, so that a fault of
# those two hosts always hits a majority.
readonly PINNED_VOLUME_COUNT=3
audit_directory=$(dirname "$0")

print_usage() {
    cat >&2 <<'USAGE'
usage: hosts.sh prepare BUNDLE DIRECTORY CLIENT_NETWORK STORE_HOST HOST...
       hosts.sh store   DIRECTORY STORE_HOST
       hosts.sh start   BUNDLE DIRECTORY HOST
       hosts.sh wipe    DIRECTORY
       hosts.sh create  BUNDLE HOST...
       hosts.sh record  BUNDLE RESULTS SECONDS HOST...
       hosts.sh outage  RESULTS direct|attach...
       hosts.sh check   RESULTS
DIRECTORY is on the disk under test. Only the clients' machine may be in CLIENT_NETWORK.
USAGE
    exit 2
}

prepare_bundle() {
    local bundle=$1 directory=$2 network=$3 store_host=$4 seeds
    shift 4
    seeds=$(IFS=,; echo "$*")
    qvol init --dir "$bundle" --seeds "$seeds" --etcd "http://$store_host:2379"
    sed -i '/^\[node\]$/r /dev/stdin' "$bundle/qvol.toml" <<SETTINGS
data_directory = "$directory/data"
nbd_socket = "$directory/nbd.sock"
nbd_listen = "0.0.0.0:$NBD_PORT"
nbd_allowed_networks = ["$network"]
wal_size = "32MiB"
SETTINGS
    export QVOL_CONFIG=$bundle/qvol.toml
    qvol cert issue frontend audit --all-tenants --output-directory "$bundle/credentials/frontend"
    for host in "$@"; do
        qvol invite "$host" >"$bundle/$host.invitation"
    done
}

run_store() {
    exec etcd --data-dir "$1/etcd" --listen-client-urls http://0.0.0.0:2379 \
        --advertise-client-urls "http://$2:2379"
}

run_node() {
    local bundle=$1 directory=$2 host=$3
    if [[ ! -e $directory/qvol.toml ]]; then
        qvol join --dir "$directory" <"$bundle/$host.invitation"
    fi
    exec qvol --config "$directory/qvol.toml" node --require-pin false
}

wipe_disk() {
    find "$1/data" -mindepth 1 -delete
    qvol --config "$1/qvol.toml" format --plain-directory
}

create_volumes() {
    export QVOL_CONFIG=$1/qvol.toml
    local hosts=("${@:2}") options
    for ((index = 1; index <= VOLUMES_PER_RECORDER; index++)); do
        options=()
        # The first of these nodes is the preferred controller, so they alternate.
        ((index > PINNED_VOLUME_COUNT)) || options=(--nodes "${hosts[1 + index % 2]},${hosts[2 - index % 2]}")
        qvol volume create "direct-$index" --size 32MiB "${options[@]}"
        qvol volume create "attach-$index" --size 32MiB "${options[@]}"
    done
    qvol volume create background --size 32MiB --count "$VOLUMES_PER_RECORDER"
    qvol volume create heavy --size 48MiB --count "$HEAVY_VOLUME_COUNT"
}

# Starts a move of a random replica every second. Moves that the cluster refuses are skipped.
move_replicas() {
    local names=(direct attach) index sources
    while sleep 1; do
        index=$((RANDOM % VOLUMES_PER_RECORDER + 1)) sources=("$@")
        ((index > PINNED_VOLUME_COUNT)) || sources=("$1" "${@:4}")
        timeout 10 qvol volume move "${names[RANDOM % 2]}-$index" \
            --from "${sources[RANDOM % ${#sources[@]}]}" --no-wait || true
    done
}

# Short runs, because one that has timed out in a long fault would end the load.
run_background_load() {
    while sleep 0.1; do
        qvol bench --overwrite "$@" --rate 3000 --reconnect fast --duration 10s --timeout 5s --no-read-back || true
    done
}

# Runs three recorders: one whose writers connect to the hosts, one whose clients use `qvol attach`,
# and one whose writers saturate another `qvol attach`.
record_clients() {
    export QVOL_CONFIG=$1/qvol.toml
    local results=$2 seconds=$3 direct=() readers=() attached=() background=() heavy=() helper_pids=() recorder_pids=()
    shift 3
    local hosts=("$@")
    for ((index = 1; index <= VOLUMES_PER_RECORDER; index++)); do
        direct+=("nbd://${hosts[index % $#]}/direct-$index@writer")
        readers+=("nbd://${hosts[(index + 1) % $#]}/direct-$index@reader")
        attached+=("nbd+unix:///attach-$index?socket=$results/writers.sock")
        background+=("nbd://${hosts[index % $#]}:$NBD_PORT/background-$index")
    done
    for ((index = 1; index <= HEAVY_VOLUME_COUNT; index++)); do
        heavy+=("nbd+unix:///heavy-$index?socket=$results/heavy.sock")
    done
    mkdir -p "$results"
    touch "$results"/{direct,attach}.outages
    for role in writers readers heavy; do
        qvol attach --socket "$results/$role.sock" &>"$results/$role.log" &
        helper_pids+=($!)
        until [[ -S $results/$role.sock ]]; do sleep 0.1 && kill -0 $!; done
    done
    run_background_load "${background[@]}" &>"$results/background.log" &
    helper_pids+=($!)
    move_replicas "$@" &>"$results/moves.log" &
    helper_pids+=($!)
    # shellcheck disable=SC2064 # The local array is gone when the trap runs.
    trap "kill ${helper_pids[*]}" EXIT
    "$audit_directory/recorder.py" "$results/direct.jsonl" --seconds "$seconds" --rate 200 \
        --writers "${direct[@]}" --readers "${readers[@]}" &
    recorder_pids+=($!)
    "$audit_directory/recorder.py" "$results/heavy.jsonl" --seconds "$seconds" --timeout inf --heavy \
        --writers "${heavy[@]}" &
    recorder_pids+=($!)
    "$audit_directory/recorder.py" "$results/attach.jsonl" --seconds "$seconds" --rate 200 --timeout inf \
        --writers "${attached[@]}" --readers "${attached[@]/writers.sock/readers.sock}"
    for pid in "${recorder_pids[@]}"; do wait "$pid"; done
}

# Run once before and once after each fault that may block these recorders for over 10 s.
mark_outage() {
    for recorder in "${@:2}"; do
        echo "$EPOCHREALTIME" >>"$1/$recorder.outages"
    done
}

check_records() {
    local status=0 options
    for recorder in direct attach heavy; do
        options=()
        while read -r start_time && read -r end_time; do
            options+=(--outage "$start_time" "$end_time")
        done <"$1/${recorder/heavy/attach}.outages"
        echo "$recorder:"
        "$audit_directory/checker.py" "$1/$recorder.jsonl" "${options[@]}" || status=1
    done
    return "$status"
}

step=${1-}
shift || print_usage
case $step in
    prepare) prepare_bundle "$@" ;;
    store) run_store "$@" ;;
    start) run_node "$@" ;;
    wipe) wipe_disk "$@" ;;
    create) create_volumes "$@" ;;
    record) record_clients "$@" ;;
    outage) mark_outage "$@" ;;
    check) check_records "$@" ;;
    *) print_usage ;;
esac

#!/usr/bin/env bash
# The steps of a test on separate machines. Run `prepare` once, copy BUNDLE to every machine, and run
# the other steps there with any tool that starts a command on many machines. `qvol` and, for the
# store, `etcd` must be on PATH. The load overwrites the volumes. docs/scale.md has the sequence.
set -euo pipefail

readonly VOLUMES_PER_HOST=15

print_usage() {
    cat >&2 <<'USAGE'
usage: fleet.sh prepare BUNDLE DIRECTORY RACK_COUNT STORE_HOST,... HOST...
       fleet.sh store   DIRECTORY STORE_HOST STORE_HOST,...
       fleet.sh start   BUNDLE DIRECTORY HOST
       fleet.sh create  BUNDLE HOST_COUNT
       fleet.sh load    DIRECTORY HOST_INDEX RESULT MEAN_RATE [BENCH_OPTION...]
       fleet.sh boot    DIRECTORY HOST_INDEX RESULT
       fleet.sh verify  RESULT
DIRECTORY is on the disk under test. RESULT is a path prefix on a disk that keeps its data.
USAGE
    exit 2
}

prepare_bundle() {
    local bundle=$1 directory=$2 rack_count=$3 store_hosts=$4
    shift 4
    local seeds index=0
    seeds=$(IFS=,; echo "${*:1:3}")
    qvol init --dir "$bundle" --seeds "$seeds" --etcd "http://${store_hosts//,/:2379,http://}:2379" >&2
    sed -i "s|^\[node\]$|&\ndata_directory = \"$directory/data\"\nnbd_socket = \"$directory/nbd.sock\"|" \
        "$bundle/qvol.toml"
    for host in "$@"; do
        qvol --config "$bundle/qvol.toml" invite "$host" --rack "rack$((index++ % rack_count))" \
            >"$bundle/$host.invitation"
    done
}

run_store() {
    local directory=$1 host=$2 members=
    for member in ${3//,/ }; do
        members+="$member=http://$member:2380,"
    done
    exec etcd --name "$host" --data-dir "$directory/etcd" --initial-cluster "${members%,}" \
        --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$host:2379" \
        --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://$host:2380"
}

run_node() {
    local bundle=$1 directory=$2 host=$3
    if [[ ! -e $directory/qvol.toml ]]; then
        qvol join --dir "$directory" <"$bundle/$host.invitation"
    fi
    echo "node started at $EPOCHREALTIME"
    exec qvol --config "$directory/qvol.toml" node
}

create_volumes() {
    time qvol --config "$1/qvol.toml" volume create vm --size 200GB --count $(($2 * VOLUMES_PER_HOST)) >/dev/null
}

run_bench() {
    local directory=$1 host_index=$2 result=$3 uris=()
    shift 3
    for ((index = 1; index <= VOLUMES_PER_HOST; index++)); do
        uris+=("nbd+unix:///vm-$((host_index * VOLUMES_PER_HOST + index))?socket=$directory/nbd.sock")
    done
    exec qvol bench "${uris[@]}" --span 32MiB --threads 1 --reconnect fast --json "$@" >"$result.json"
}

# A host offers 0.5 to 1.5 times MEAN_RATE, divided over its volumes by zipf 1.
run_load() {
    local rate=$(($4 * (50 + $2 * 7 % 11 * 10) / 100))
    run_bench "${@:1:3}" --rate "$rate" --volume-skew 1 --save "$3.writes" "${@:5}"
}

# Every volume reads and writes as fast as it can, away from the blocks that `verify` reads meanwhile.
run_boot_load() {
    run_bench "$@" --offset 1GiB --depth 1 --read-percent 80 --duration 15s
}

verify_load() {
    exec qvol bench --verify "$1.writes" --threads 1 --reconnect fast --json >"$1.verify.json"
}

step=${1-}
shift || print_usage
case $step in
    prepare) prepare_bundle "$@" ;;
    store) run_store "$@" ;;
    start) run_node "$@" ;;
    create) create_volumes "$@" ;;
    load) run_load "$@" ;;
    boot) run_boot_load "$@" ;;
    verify) verify_load "$@" ;;
    *) print_usage ;;
esac

#!/usr/bin/env bash
# Measures decode, replay, verify and each endpoint of the HTTP API, on epochs that each release
# SOURCE_COUNT sources. See docs/reference/interface-speed.md. Needs Linux, GNU time and curl.
#
# Usage: scripts/measure-interfaces.sh BINARY SOURCE_COUNT [EPOCH_COUNT]
set -euo pipefail
binary=$(realpath "$1")
source_count=$2
epoch_count=${3:-1}
request_count=3
url=http://127.0.0.1:${HTTP_PORT:-17480}
directory=$(mktemp -d)
server_pids=()
trap 'kill "${server_pids[@]}" || true; wait; rm -r "$directory"' EXIT
cd "$directory"
export RUST_LOG=warn

# Prints 5 probes an epoch from one host in each of the first $1 /24s from 11.0.0.0 on.
print_probes() {
    echo te,sa,da,pr,sp,dp,flg,ipkt,ibyt
    for ((index = 0; index < epoch_count; index++)); do
        time=$(date -u -d "@$((1790000000 + 10 * index))" '+%F %T')
        awk -v source_count="$1" -v time="$time" 'BEGIN {
            for (row = 0; row < 5 * source_count; row++) {
                source = row % source_count
                printf "%s,%d.%d.%d.7,10.%d.%d.1,6,50000,23,....S.,1,40\n", time,
                    11 + source / 65536, source / 256 % 256, source % 256, row / 256 % 256, row % 256
            }
        }'
    done
}

write_recording() {
    print_probes "$source_count" >probes.csv
    print_probes 1 >few-probes.csv
    for member in m1:probes m2:probes m3:probes m4:few-probes m5:few-probes; do
        local member_directory=recording/members/${member%:*}
        mkdir -p "$member_directory"
        ln "${member#*:}.csv" "$member_directory/flows.csv"
        printf '%s = ["10.0.0.0/8"]\n' address_space unused_space >"$member_directory/member.toml"
    done
}

print_row() {
    printf '%-52s %9s %9s %9s %12s\n' "$@"
}

# The CPU time includes child processes, and the peak is that of the largest process.
measure_command() {
    /usr/bin/time -f '%e %U %S %M' -o usage "$binary" "$@" 2>log | wc -c >byte-count ||
        { cat log >&2; return 1; }
    read -r -a figures < <(awk '{ print $1 * 1000, ($2 + $3) * 1000, int($4 / 1024) }' usage)
    print_row "$1" "${figures[@]}" "$(<byte-count)"
}

start_gateway() {
    "$binary" cluster up --dir state 2>cluster.log &
    server_pids+=($!)
    cat >state/gateways/m1/gateway.toml <<END
member = "m1"
consortium = "../../consortium.toml"
key_directory = "keys"
data_directory = "data"
http_listen = "${url#http://}"
allow_unauthenticated_api = true
address_space = ["10.0.0.0/8"]
blocklist = { enforce = true, max_entries = 1000000 }
END
    "$binary" gateway --config state/gateways/m1/gateway.toml 2>gateway.log &
    gateway_pid=$!
    server_pids+=("$gateway_pid")
    for _ in {1..240}; do
        if curl -s --fail -o /dev/null "$url/v1/blocklist"; then return; fi
        sleep 0.5
    done
    cat cluster.log gateway.log >&2
    echo "timed out waiting for the gateway's blocklist" >&2
    return 1
}

read_cpu_nanoseconds() {
    awk '{ total += $1 } END { printf "%.0f\n", total }' /proc/"$gateway_pid"/task/*/schedstat
}

read_peak_mebibytes() {
    awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$gateway_pid/status"
}

# Prints the least wall time, and the gateway's mean CPU time and peak resident size.
measure_request() {
    local path=$1 start_nanoseconds cpu_microseconds
    shift
    echo 5 >"/proc/$gateway_pid/clear_refs"
    start_nanoseconds=$(read_cpu_nanoseconds)
    for _ in $(seq "$request_count"); do
        curl -sS --fail -o /dev/null -w '%{time_total} %{size_download}\n' "$@" "$url$path"
    done | sort -n >timings
    cpu_microseconds=$((($(read_cpu_nanoseconds) - start_nanoseconds) / request_count / 1000))
    read -r -a figures < <(awk -v cpu="$cpu_microseconds" \
        'NR == 1 { printf "%.1f %.1f %s\n", $1 * 1000, cpu / 1000, $2 }' timings)
    print_row "${2:-GET} $path" "${figures[@]:0:2}" "$(read_peak_mebibytes)" "${figures[2]}"
}

write_recording
print_row "$epoch_count x $source_count sources" "wall ms" "CPU ms" "peak MiB" "output bytes"
measure_command decode probes.csv
measure_command replay recording --output results.jsonl --state-dir state
released_count=$(grep -o '"prefix"' results.jsonl | wc -l)
((released_count == source_count * epoch_count)) ||
    { echo "replay released $released_count sources" >&2; exit 1; }
measure_command verify results.jsonl --consortium state/consortium.toml

start_gateway
# Background work after the start must not count towards the first requests.
sleep 3
print_row "gateway start" - $(($(read_cpu_nanoseconds) / 1000000)) "$(read_peak_mebibytes)" -
epoch=$(grep -o -m 1 '^{"epoch":[0-9]*' results.jsonl | cut -d : -f 2)
for path in / /healthz /metrics /v1/{status,alarms,allowlist,explain/11.0.0.7} \
    /v1/epochs/{"$epoch",latest,latest?summary=true} '/v1/epochs?after=0' \
    '/v1/stream?after=0&limit=1' /v1/epochs/latest/sources{,?order=weight,?search=11.0.0} \
    '/v1/blocklist?format='{text,json,nftables,bird} '/v1/decisions/stream?startup=true' \
    /v1/decisions/stream; do
    measure_request "$path"
done
# The gateway did not take part in the replay, so it has no submission for the epoch.
measure_request "/v1/submissions/$epoch" -X GET --no-fail
request_count=1
measure_request /v1/allowlist -X POST --json '{"prefix": "11.0.0.7", "reason": "measurement"}'
measure_request /v1/allowlist/11.0.0.7 -X DELETE

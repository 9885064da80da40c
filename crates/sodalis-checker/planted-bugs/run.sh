#!/usr/bin/env bash
# Builds the product once with each patch in this directory. The checker must report the expected
# promise for that binary, and no violation for the unpatched one under the same faults.
#
# Usage: run.sh [BUG...]
set -euo pipefail
cd "$(dirname "$0")/../../.."

# The promise that each bug must violate, the rounds of faults that expose it, and optionally the
# start of the violation's description.
declare -A CASES=(
    [unsynced-shares]="Durability power-loss"
    [unsynced-log]="Recovery power-loss a1 did not become healthy after PowerLoss"
    [late-receipt]="Durability stragglers"
    [double-count]="Threshold leaders"
    [stale-vote]="Threshold late-slot,late-slot"
    [skipped-epoch]="Order leaders,leaders"
    [empty-disk-vote]='Tolerance lost-copy failed: "timeout"'
)
PATCH_DIRECTORY=$PWD/crates/sodalis-checker/planted-bugs
OUTPUT_DIRECTORY=$PWD/target/planted-bugs
SOURCE_DIRECTORY=$OUTPUT_DIRECTORY/source
BUILD_DIRECTORY=$OUTPUT_DIRECTORY/build/debug
RUN_DIRECTORY=$OUTPUT_DIRECTORY/runs

# Patches apply only to this copy, which has its own build directory.
copy_source() {
    rm -rf "$SOURCE_DIRECTORY" "$RUN_DIRECTORY"
    mkdir -p "$SOURCE_DIRECTORY" "$RUN_DIRECTORY"
    cp -R Cargo.toml Cargo.lock .cargo crates "$SOURCE_DIRECTORY"
    cat >"$RUN_DIRECTORY/settings.toml" <<END
layout = { ipv4_scope = "0.0.0.0/2", ipv4_shard_count = 4, ipv4_row_capacity = 4096, ipv6_row_capacity = 2048 }
END
}

# Usage: build_binary NAME
build_binary() (
    cd "$SOURCE_DIRECTORY"
    cargo build --quiet --target-dir ../build --package sodalis --package sodalis-checker \
        --bins --example sync_recorder
    cp "$BUILD_DIRECTORY/sodalis" "$RUN_DIRECTORY/sodalis-$1"
)

# Usage: apply_patch BUG [OPTION...]
apply_patch() {
    patch --quiet --strip 1 --fuzz 0 --directory "$SOURCE_DIRECTORY" "${@:2}" <"$PATCH_DIRECTORY/$1.patch"
}

# Usage: run_checker BINARY_NAME RUN_NAME ROUNDS
run_checker() {
    "$BUILD_DIRECTORY/sodalis-checker" run --sodalis "$RUN_DIRECTORY/sodalis-$1" \
        --dir "$RUN_DIRECTORY/$2" --sync-recorder "$BUILD_DIRECTORY/examples/libsync_recorder.so" \
        --rounds "$3" --cycles 1 --max-downtime-ms 1000 --bulk-sources 200 --records-per-second 2000 \
        -- --members 8 --epoch-seconds 2 --settings "$RUN_DIRECTORY/settings.toml" \
        >"$RUN_DIRECTORY/$2.txt" 2>&1
}

# Usage: check_bug BUG
check_bug() {
    local promise rounds description violation
    read -r promise rounds description <<<"${CASES[$1]}"
    if ! run_checker unpatched "$1-control" "$rounds"; then
        echo "FAILED $1: the unpatched binary did not pass; see $RUN_DIRECTORY/$1-control.txt"
        grep -E "^(VIOLATION|MISSED WINDOW|Error)" "$RUN_DIRECTORY/$1-control.txt"
        return 1
    fi
    if run_checker "$1" "$1" "$rounds" ||
        ! violation=$(grep --max-count 1 "^VIOLATION $promise,[^:]*: $description" "$RUN_DIRECTORY/$1.txt"); then
        echo "FAILED $1: expected a violation of $promise; see $RUN_DIRECTORY/$1.txt"
        grep -E "^(VIOLATION|MISSED WINDOW|Error)" "$RUN_DIRECTORY/$1.txt"
        return 1
    fi
    echo "caught $1: $violation"
}

(($#)) || set -- "${!CASES[@]}"
copy_source
build_binary unpatched
for bug; do
    apply_patch "$bug"
    build_binary "$bug"
    apply_patch "$bug" --reverse
done
exit_code=0
for bug; do
    check_bug "$bug" || exit_code=1
done
exit "$exit_code"

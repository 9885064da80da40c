#!/usr/bin/env bash
# Fuzzes each FORMAT, or all formats, for SECONDS. It continues after a failure, prints each distinct
# one, and exits with 1 if there was any.
#
# Usage: run-formats.sh SECONDS [FORMAT...]
set -euo pipefail
cd "$(dirname "$0")"
seconds=$1 formats=() && shift
(($# > 0)) || mapfile -t formats < <(sed -n 's/^    ("\([a-z_]*\)", .*/\1/p' targets/formats/main.rs)
target_directory=${CARGO_TARGET_DIR:-$PWD/target}
# cargo-fuzz sets RUSTFLAGS, which replaces the simulation's flag in .cargo/config.toml.
RUSTFLAGS="--cfg tokio_unstable" cargo fuzz build --release --sanitizer none --codegen-units 16 \
    --target-dir "$target_directory" formats
binary=$target_directory/$(rustc --print host-tuple)/release/formats

status=0
for format in "$@" "${formats[@]}"; do
    mkdir -p "corpus/$format" "artifacts/$format"
    log=artifacts/$format.log end=$((SECONDS + seconds))
    : >"$log"
    while ((SECONDS < end)); do
        FORMAT=$format "$binary" "corpus/$format" -artifact_prefix="artifacts/$format/" -timeout=60 \
            -max_total_time=$((end - SECONDS)) -print_final_stats=1 >>"$log" 2>&1 || status=1
    done
    echo "$format: $(awk '/number_of_executed_units/ { sum += $2 } END { print sum }' "$log") inputs"
    grep -aoE 'panicked at .*|ERROR: libFuzzer: [a-z-]+|memory allocation' "$log" | sort | uniq -c || true
done
exit $status

#!/usr/bin/env bash
# Applies each patch in this directory to a copy of the source. The model check must fail with every
# one, and pass without.
#
# Usage: run.sh [PATCH_FILE...]
set -euo pipefail
(($#)) || set -- "$(dirname "$0")"/*.patch
mapfile -t patch_paths < <(realpath "$@")
cd "$(dirname "$0")/../../.."

SOURCE_DIRECTORY=target/planted-bugs/source
rm -rf "$SOURCE_DIRECTORY"
mkdir -p "$SOURCE_DIRECTORY"
cp -R Cargo.toml Cargo.lock .cargo crates fixtures "$SOURCE_DIRECTORY"
cd "$SOURCE_DIRECTORY"
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-../build}

# Usage: run_model_check [CARGO_OPTION...]
run_model_check() {
    cargo test --package sodalis-protocol --test protocol model_check "$@"
}

run_model_check --quiet
exit_code=0
for patch_path in "${patch_paths[@]}"; do
    bug=$(basename "$patch_path" .patch)
    patch --quiet --strip 1 --fuzz 0 <"$patch_path"
    run_model_check --quiet --no-run
    if run_model_check >output.txt 2>&1; then
        echo "FAILED $bug: the model check has passed"
        exit_code=1
    else
        echo "caught $bug: $(grep --count '^test .* FAILED$' output.txt) tests have failed"
    fi
    patch --quiet --strip 1 --reverse <"$patch_path"
done
exit "$exit_code"

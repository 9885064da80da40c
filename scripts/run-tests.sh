#!/usr/bin/env bash
# Runs the tests in parallel with cargo-nextest, which gives each test a timeout.
#
# Usage: run-tests.sh                   every test that CI runs
#        run-tests.sh quick [FILTER...] the deterministic tests; FILTER is as for `cargo nextest run`
#        run-tests.sh extended          everything that is too slow for CI; needs root
set -euo pipefail
cd "$(dirname "$0")/.."

# The commit of release 0.3.0, which founds the consortium of `check-lifecycle.py`.
OLD_RELEASE_COMMIT=7cd75187
# The commit of release 0.4.0, from which `check-upgrade.py` upgrades.
PREVIOUS_RELEASE_COMMIT=ec810099
failed_steps=()

# Runs its arguments as a command, and records a failure.
run_step() {
    echo "== $*, at $SECONDS s"
    "$@" || failed_steps+=("$*")
}

# Usage: run_profile PROFILE [ARGUMENT...]
run_profile() {
    cargo nextest run --workspace --locked --profile "$@"
}

# Usage: build_releases COMMIT DIRECTORY
# Builds COMMIT in DIRECTORY/build, and the working tree in `target`.
build_releases() {
    rm -rf "$2" && mkdir -p "$2/source" &&
        git archive "$1" | tar -x -C "$2/source" &&
        (cd "$2/source" && cargo build --release --locked --package sodalis --target-dir ../build) &&
        cargo build --release --locked --package sodalis --target-dir target
}

check_lifecycle() {
    local directory=$PWD/target/lifecycle
    build_releases "$OLD_RELEASE_COMMIT" "$directory" &&
        scripts/check-lifecycle.py --old-binary "$directory/build/release/sodalis" --directory "$directory/run"
}

# Usage: run_checker GROUP_COUNT [OPTION...]
run_checker() {
    local directory=$PWD/target/checker
    rm -rf "$directory" &&
        cargo build --release --locked --workspace --bins --example machine_faults --target-dir target &&
        target/release/sodalis-checker run --namespaces --dir "$directory" --cycles 1 --groups "$@" \
            -- --members 8 --collectors-per-member 2
}

check_upgrade_from_previous_release() {
    local directory=$PWD/target/previous-release
    build_releases "$PREVIOUS_RELEASE_COMMIT" "$directory" &&
        scripts/check-upgrade.py --binary "$directory/build/release/sodalis" \
            --next-binary target/release/sodalis --directory "$directory/run"
}

check_upgrade() {
    rm -rf target/upgrade &&
        cargo build --release --locked --package sodalis --target-dir target &&
        scripts/build-next-release.sh target/sodalis-next &&
        scripts/check-upgrade.py --next-binary target/sodalis-next --directory target/upgrade
}

# Each test has its own process, and would otherwise start a thread for every CPU.
thread_limit=4

case ${1:-all} in
all)
    RAYON_NUM_THREADS=$thread_limit run_step run_profile real-time
    RAYON_NUM_THREADS=$thread_limit run_step run_profile cpu-bound
    run_step cargo test --workspace --locked --doc --quiet
    ;;
quick)
    RAYON_NUM_THREADS=$thread_limit run_step run_profile deterministic "${@:2}"
    ;;
extended)
    run_step scripts/check-import-cycles.py
    run_step run_profile extended --run-ignored only
    run_step crates/sodalis-checker/planted-bugs/run.sh
    run_step run_checker 3
    run_step run_checker 4
    run_step run_checker 4 --rounds group,group-and-leader,group-and-members,group-and-nodes,group-and-reload,degraded-group,two-groups
    run_step run_checker 3 --fault-library target/release/examples/libmachine_faults.so \
        --rounds short-pauses,link-delays,wrong-clocks,distant-clocks,clocks-ahead,slow-nodes,new-version
    run_step check_lifecycle
    run_step check_upgrade_from_previous_release
    run_step check_upgrade
    run_step scripts/check-installation.sh
    ;;
*)
    echo "unknown suite $1; expected quick, extended or no argument" >&2
    exit 2
    ;;
esac

if ((${#failed_steps[@]})); then
    printf 'failed: %s\n' "${failed_steps[@]}" >&2
    exit 1
fi

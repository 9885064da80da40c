#!/usr/bin/env bash
# Builds the last commit with next-release.patch and a higher version number, for check-upgrade.py.
#
# Usage: build-next-release.sh OUTPUT_BINARY
set -euo pipefail
output_binary=$(realpath -m "$1")
cd "$(dirname "$0")/.."
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target/next-release}
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT

git archive HEAD | tar -x -C "$source_directory"
cd "$source_directory"
patch -p1 <scripts/next-release.patch
sed -i -E 's/^(version = "[0-9]+\.[0-9]+)\.[0-9]+"$/\1.999"/' Cargo.toml
cargo build --release --package sodalis
cp "$CARGO_TARGET_DIR/release/sodalis" "$output_binary"

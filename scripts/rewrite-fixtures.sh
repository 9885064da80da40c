#!/usr/bin/env bash
# Writes the fixtures of the version in Cargo.toml again. That version must be unpublished.
#
# Usage: rewrite-fixtures.sh [DIRECTORY...]   such as `messages`; the default is all of them
set -euo pipefail
cd "$(dirname "$0")/.."
version=$(sed -n 's/^version = "\(.*\)"$/\1/p' Cargo.toml)
targets=(--tests)
[[ $* != messages ]] || targets=(--test recorded_messages)
for directory in "${@:-}"; do
    rm -rf "fixtures/${version:?}/$directory"
done
cargo test --workspace "${targets[@]}" write_fixture -- --ignored

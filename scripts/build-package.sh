#!/usr/bin/env bash
# Builds the Debian package, and prints its path. Needs `cargo install cargo-deb`.
set -euo pipefail
cd "$(dirname "$0")/.."
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target}
binary=$CARGO_TARGET_DIR/release/sodalis
# `package.metadata.deb` in crates/sodalis/Cargo.toml lists these files.
assets=$CARGO_TARGET_DIR/release/assets

cargo build --release --locked --package sodalis
rm -rf "$assets"
mkdir -p "$assets/man"
"$binary" manual-pages "$assets/man"
for shell in bash fish zsh; do
    "$binary" completions "$shell" >"$assets/completions.$shell"
done
sed 's|/usr/local/bin/sodalis|/usr/bin/sodalis|g' deploy/sodalis@.service >"$assets/sodalis@.service"
cargo deb --no-build --locked --package sodalis

#!/usr/bin/env bash
# Installs the last commit outside the checkout, from a git URL, from crates and from the Debian
# package, and runs the demo with each binary. It makes three release builds, so CI does not run it.
# Run it before a release. It needs root, cargo-deb and debootstrap.
set -euo pipefail
repository=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
# Outside the checkout, its .cargo/config.toml does not apply.
cd "$directory"
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$directory/target}

run_demo() {
    "$1/bin/sodalis" demo --members 5 --epochs 2 --output "$1/results.jsonl"
    grep -q '"status":"published".*"prefix"' "$1/results.jsonl"
}

cargo install --git "file://$repository" --locked --root from-git sodalis
run_demo from-git

git clone -q "$repository" clone
# The installation below compiles the packages, which is all that verification does.
(cd clone && cargo package --workspace --no-verify --target-dir ../packaging \
    --exclude sodalis-checker --exclude sodalis-simulation)
package=$(clone/scripts/build-package.sh | tail -n 1)
clone/scripts/check-package.sh "$package"
rm -rf clone
mkdir packages
# The patches stand in for the registry, which does not have these versions yet.
echo '[patch.crates-io]' >patches.toml
for archive in packaging/package/*.crate; do
    name=$(basename "${archive%-[0-9]*}")
    mkdir "packages/$name"
    tar -xzf "$archive" -C "packages/$name" --strip-components 1
    test -s "packages/$name/LICENSE" || { echo "the crate $name has no LICENSE" >&2 && exit 1; }
    [[ $name == sodalis ]] || echo "$name.path = \"$directory/packages/$name\"" >>patches.toml
done
cargo install --path packages/sodalis --locked --config "$directory/patches.toml" \
    --root from-packages
run_demo from-packages
echo "all three installations ran the demo"

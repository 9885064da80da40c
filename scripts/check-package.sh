#!/usr/bin/env bash
# Installs the Debian package in a new system in a chroot, and runs use-package.sh there, in its own
# network. Needs root and debootstrap.
#
# Usage: check-package.sh PACKAGE
set -euo pipefail
package=$(realpath "$1")
cd "$(dirname "$0")/.."
root=$(mktemp -d)
trap 'rm -rf --one-file-system "$root"' EXIT
chmod 755 "$root"

# shellcheck source=/dev/null
debootstrap --variant=minbase "$(. /etc/os-release && echo "$VERSION_CODENAME")" "$root" | tail -n 5
cp /etc/hosts "$root/etc/"
TMPDIR=/tmp DEBIAN_FRONTEND=noninteractive chroot "$root" apt-get install -qq --no-install-recommends \
    ansible-core iproute2 man-db python3-apt systemd 2>&1 | tail -n 5
cp -r scripts/use-package.sh docs/operating/join.md deploy/ansible "$package" "$root/root/"
# The end of the first process of the PID namespace ends all others, and the mounts with them.
unshare --mount --net --pid --kill-child --mount-proc="$root/proc" \
    chroot "$root" env -i HOME=/root LANG=C.UTF-8 PATH=/usr/sbin:/usr/bin SYSTEMD_OFFLINE=1 \
    /root/use-package.sh

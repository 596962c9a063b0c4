#!/usr/bin/env bash
# Installs the missing Debian packages of the named groups of debian_packages.txt.
# Usage: install_packages.sh GROUP...
set -euo pipefail

missing_packages=()
while read -r group package; do
    [[ " $* " == *" $group "* ]] || continue
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing_packages+=("$package")
done <"$(dirname "$0")/debian_packages.txt"
((${#missing_packages[@]} > 0)) || exit 0

command_prefix=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || command_prefix=(sudo "${command_prefix[@]}")
echo "Installing: ${missing_packages[*]}"
"${command_prefix[@]}" apt-get -o DPkg::Lock::Timeout=300 update -qq
"${command_prefix[@]}" apt-get -o DPkg::Lock::Timeout=300 install -y -qq --no-install-recommends \
    "${missing_packages[@]}"

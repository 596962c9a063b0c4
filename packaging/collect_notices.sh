#!/bin/bash
# Prints the copyright notices of the Debian packages whose code is in the program $1 or is loaded by it.
set -euo pipefail

# Static and header-only libraries.
packages=(librocksdb-dev libboost1.81-dev libcli11-dev libprotobuf-c-dev libutfcpp-dev libxxhash-dev nlohmann-json3-dev)
mapfile -t library_patterns < <(ldd "$1" | awk '$2 == "=>" {print "*/" $1}')
mapfile -t -O "${#packages[@]}" packages < <(dpkg-query --search "${library_patterns[@]}" | cut -d: -f1 | sort -u)

echo "TallyDB uses these libraries. /usr/share/common-licenses has the licenses that their notices refer to."
for package in "${packages[@]}"; do
    printf '\n======== %s ========\n\n' "$package"
    cat "/usr/share/doc/$package/copyright"
done

#!/usr/bin/env bash
# Fails if a layer includes a header of a higher layer, or refers to a symbol that only a higher layer
# defines. The linker would accept both. Tests and test doubles are exempt.
# Usage: check_layers.sh SOURCE_ROOT DIRECTORY=[ARCHIVE]...    The layers are in ascending order.
set -euo pipefail
cd "$1"
shift

list_includes() {
    grep -r --include='*.h' --include='*.cc' --exclude='*_test.cc' --exclude-dir=testing '^#include "' -- *
}

# Prints "DIRECTORY SYMBOL TYPE ..." for each external symbol.
list_symbols() {
    for layer in "$@"; do
        if [[ -n ${layer#*=} ]]; then
            nm --extern-only --no-sort --portability "${layer#*=}" | sed "s|^|${layer%%=*} |"
        fi
    done
}

errors=$(
    list_includes | awk -F '[:"]' -v directories="${*%%=*}" '
        function get_layer_index(path) {
            while (!(path in layer_indexes)) if (!sub("/[^/]*$", "", path)) return 0
            return layer_indexes[path]
        }
        BEGIN { for (i = split(directories, layers, " "); i > 0; --i) layer_indexes[layers[i]] = i }
        get_layer_index($3) > get_layer_index($1) { print "error: " $1 " includes " $3 " from a higher layer" }' &&
        list_symbols "$@" | awk '
        $3 == "U" { if (!($2 in is_defined) && !($2 in first_users)) first_users[$2] = $1; next }
        !is_defined[$2]++ && ($2 in first_users) && first_users[$2] != $1 {
            print "error: " first_users[$2] " refers to " $2 " from the higher layer " $1
        }' | c++filt
)
if [[ -n $errors ]]; then
    echo "$errors" >&2
    exit 1
fi

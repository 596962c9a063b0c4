#!/usr/bin/env bash
# Starts a group of four nodes in a temporary directory, runs wallet transfers, verifies the result
# and stops the group. Usage: demo.sh [BASE_PORT]
set -euo pipefail

tallydb=${TALLYDB_PROGRAM:-$(dirname "$0")/../build/tallydb}
base_port=${1:-$((20000 + RANDOM % 300 * 30))}
directory=$(mktemp --directory --tmpdir tallydb-demo.XXXXXX)
trap '"$tallydb" cluster stop --dir "$directory" &>/dev/null; rm -rf "$directory"' EXIT

print_step() { printf '\n== %s\n' "$1"; }

print_step "Start a primary and three replicas"
"$tallydb" cluster start --dir "$directory" --base-port "$base_port" --set memory_budget_mb=256 \
    --set log_segment_size_mb=16
# shellcheck source=/dev/null
. "$directory/client.env"

print_step "Run transfers and check the ledger"
"$tallydb" bench --workload mix --accounts 100000 --connections 128 --duration 5
"$tallydb" cluster status --dir "$directory"

print_step "Compare the replicas with the primary"
"$tallydb" compare --dir "$directory"

print_step "Stop the group and verify each node against its log"
"$tallydb" cluster stop --dir "$directory"
for node_index in 0 1 2 3; do
    "$tallydb" verify --data-dir "$directory/node$node_index"
done
printf '\nThe transfers are verified on four nodes.\n'

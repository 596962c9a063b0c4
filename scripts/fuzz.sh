#!/usr/bin/env bash
# Builds fuzzers with Clang, libFuzzer, AddressSanitizer and UBSan, and runs each for SECONDS.
# Usage: fuzz.sh SECONDS [FUZZER]...    The corpora and any failing input stay in build-fuzz/.
set -euo pipefail
cd "$(dirname "$0")/.."

duration_seconds=${1:?usage: fuzz.sh SECONDS [FUZZER]...}
shift
fuzzers=("$@")
if ((${#fuzzers[@]} == 0)); then
    mapfile -t fuzzers < <(basename -s .cc tests/fuzz/*_fuzzer.cc)
fi

scripts/install_packages.sh build test fuzz
CC=clang-16 CXX=clang++-16 cmake -S . -B build-fuzz -G Ninja --log-level=WARNING \
    -DTALLYDB_BUILD_TESTS=ON -DTALLYDB_SANITIZER=address -DTALLYDB_USES_LIBFUZZER=ON \
    -DCMAKE_CXX_FLAGS="-w -fsanitize=fuzzer-no-link"
cmake --build build-fuzz -j "${JOB_COUNT:-$(nproc)}" --target "${fuzzers[@]}"
for fuzzer in "${fuzzers[@]}"; do
    mkdir -p "build-fuzz/corpus/$fuzzer"
    "build-fuzz/$fuzzer" "build-fuzz/corpus/$fuzzer" -max_total_time="$duration_seconds" \
        -artifact_prefix="build-fuzz/$fuzzer-" -verbosity=0 -print_funcs=0 -print_final_stats=1
done

#!/usr/bin/env bash
# Builds build-release/tallydb with Clang, profile-guided optimization and ThinLTO, including RocksDB.
# Usage: build_release.sh JOB_COUNT
set -euo pipefail
cd "$(dirname "$0")/.."
export CMAKE_BUILD_PARALLEL_LEVEL=$1
release_directory=$PWD/build-release
# The version whose headers are installed.
rocksdb_version=$(dpkg-query --show --showformat='${source:Version}' librocksdb-dev)
rocksdb_source_directory=$release_directory/rocksdb-$rocksdb_version

# Uses the repository of librocksdb-dev, with private package lists: the system's need no deb-src entry.
download_rocksdb_source() (
    download_directory=$release_directory/download
    rm -rf "$download_directory"
    mkdir -p "$download_directory/lists/partial"
    cd "$download_directory"
    # shellcheck disable=SC2016 # apt-get expands these fields.
    apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian' | sort -u >sources.list
    apt_options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
        -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
    apt-get "${apt_options[@]}" update
    apt-get "${apt_options[@]}" source "rocksdb=$rocksdb_version"
    mv rocksdb-*/ "$rocksdb_source_directory"
    rm -r "$download_directory"
)

# Usage: build_executable BUILD_DIRECTORY PROFILE
build_executable() {
    cmake -S . -B "$1" -G Ninja --log-level=WARNING -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
        -DTALLYDB_PROFILE="$2" -DTALLYDB_ROCKSDB_SOURCE_DIRECTORY="$rocksdb_source_directory"
    cmake --build "$1" --target rocksdb
    cmake --build "$1" --target tallydb
}

[[ -d $rocksdb_source_directory ]] || download_rocksdb_source
build_executable "$release_directory/instrumented" generate

# The name changes with the code. That changes the compiler's options, and so recompiles every file.
profile_path=$release_directory/$(sha256sum <"$release_directory/instrumented/tallydb" | cut -c-16).profdata
if [[ ! -f $profile_path ]]; then
    training_directory=$(mktemp --directory --tmpdir tallydb-training.XXXXXX)
    trap 'rm -rf "$training_directory"' EXIT
    LLVM_PROFILE_FILE=$training_directory/%m.profraw tools/benchmark/run.py train_profile \
        --tallydb "$release_directory/instrumented/tallydb" --directory "$training_directory/data"
    rm -f "$release_directory"/*.profdata
    llvm-profdata-19 merge --output="$profile_path" "$training_directory"/*.profraw
fi
build_executable "$release_directory" "$profile_path"

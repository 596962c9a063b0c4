#!/usr/bin/env bash
# Runs the formatter check and the linters on the given files, or on every tracked file.
# Usage: lint.sh [FILE]...    Requires the generated headers in build/.
set -euo pipefail
cd "$(dirname "$0")/.."

if (($# > 0)); then files=$(printf '%s\n' "$@"); else files=$(git ls-files); fi

select_files() { grep -E "$1" <<<"$files" || true; }

select_files '\.(cc|h)$' | xargs -r clang-format-16 --dry-run --Werror
select_files '\.sh$|^\.ci/run$' | xargs -r shellcheck -x
select_files '\.py$' | xargs -r /usr/bin/python3 -m flake8
select_files '^(tools|scripts)/.*\.py$' | xargs -r /usr/bin/python3 -m mypy --strict --ignore-missing-imports
# Clang's thread safety analysis, of the component that has annotations.
select_files '^src/transaction/.*\.cc$' | xargs -r -n 1 -P "${LINT_JOB_COUNT:-$(nproc)}" clang++-16 -std=c++20 \
    -fsyntax-only -DXXH_INLINE_ALL -Isrc -Wno-everything -Werror=thread-safety

# Usage: run_clang_tidy BUILD_DIRECTORY <FILE_LIST
run_clang_tidy() {
    xargs -r -n 1 -P "${LINT_JOB_COUNT:-$(nproc)}" clang-tidy-16 -p "$1" --config-file=.clang-tidy --quiet \
        --extra-arg="-isystem$PWD/build/src" \
        --extra-arg=-Wno-unknown-warning-option --extra-arg=-w 2> >(grep -v 'warnings\? generated' >&2)
}

if (($# > 0)); then
    # Separate units also reveal a missing #include.
    cmake -S . -B build/lint -G Ninja -DTALLYDB_BUILD_TESTS=ON -DCMAKE_UNITY_BUILD=OFF >/dev/null
    select_files '\.cc$' | run_clang_tidy build/lint
else
    # Most of clang-tidy's time goes to the headers, which a unit of the unity build reads once for 12 files.
    {
        grep -oP '^\s*"file": "\K[^"]+(?<!\.pb\.cc)(?=")' build/compile_commands.json
        echo tests/fuzz/libfuzzer_driver.cc # Only the libFuzzer build compiles it.
    } | run_clang_tidy build
fi

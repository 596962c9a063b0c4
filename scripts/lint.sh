#!/usr/bin/env bash
# Runs the formatter check and the linters on the given files, or on every tracked file.
# Usage: lint.sh [FILE]...    Requires build/compile_commands.json and the generated headers.
set -euo pipefail
cd "$(dirname "$0")/.."

if (($# > 0)); then files=$(printf '%s\n' "$@"); else files=$(git ls-files); fi

select_files() { grep -E "$1" <<<"$files" || true; }

select_files '\.(cc|h)$' | xargs -r clang-format-16 --dry-run --Werror
select_files '\.sh$|^\.ci/run$' | xargs -r shellcheck -x
select_files '\.py$' | xargs -r /usr/bin/python3 -m flake8
select_files '^(tools|scripts)/.*\.py$' | xargs -r /usr/bin/python3 -m mypy --strict --ignore-missing-imports
select_files '\.cc$' | xargs -r -n 1 -P "${LINT_JOB_COUNT:-$(nproc)}" clang-tidy-16 -p build --quiet \
    --extra-arg=-Wno-unknown-warning-option --extra-arg=-w 2> >(grep -v 'warnings\? generated' >&2)

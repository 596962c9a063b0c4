# Build time

**Problem.** `make demo` must work on two cores, and a clean build of the server took 1,268 CPU-seconds (299 files, GCC 12, no compiler
cache): more than ten minutes there. The median file took about 4 s whatever its size, and each command-line file 8 to 15 s, so the time
went to parsing headers and instantiating the same templates again.

| Option | CPU-seconds | Note |
|---|---|---|
| One unit per file | 1,268 | |
| Unity build, 12 files per unit | 365 | Two of the 32 units stopped early at a name collision, so the true figure is slightly higher. The largest unit needs 1.3 GB |
| Precompiled headers | not measured | They save parsing but not instantiation, and need special handling in ccache and clang-tidy |

**Decision.** Unity build by default. It costs unique file-local names within a component (five collisions, one of them duplicated logic)
and a slower rebuild after a change to one file. `-DCMAKE_UNITY_BUILD=OFF` restores separate units; `scripts/lint.sh FILE` uses that, so a
missing `#include` is still found.

## Incremental builds

Batches of consecutive files shift when a file is added, which recompiled all later units of the component. Batches are now formed within
each directory. Cheaper compilation was tried on one executor unit of 12 files (CPU-seconds on a busy machine, one run each), all with a
precompiled header of the libraries:

| Compiler | The unit | One of its files alone |
|---|--:|--:|
| GCC `-O2` | 15.9 | 2.5 to 5.8 |
| GCC `-Og` | 10.9 | 2.0 to 4.0 |
| Clang 16 `-O1` | 10.1 | 0.9 to 2.6 |
| Clang 16 `-O0` | 5.9 | 0.9 to 1.9 |

The guess that the precompiled header would make separate files as cheap as a batch was wrong: the time is in template instantiation.

## The linter

`.ci/run` had grown to 54 minutes on a slow host. clang-tidy ran on 893 separate files, and spent its time in the headers: one test file took about 15 CPU-seconds of checks,
and the unit that contains it and a second file 18 in all. `make lint` now checks the 170 units of the unity build; one of 12 files took 23 CPU-seconds. A planted `return 0` for a
pointer in such a file is reported. Two checks read only a unit's main file (`misc-unused-using-decls`, `readability-duplicate-include`), so they now run only when
`scripts/lint.sh` is given files. The sanitizer builds use `-O1`: at `-O2`, a unit with AddressSanitizer took over 100 CPU-seconds on a busy machine.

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
and a slower rebuild after a change to one file. `-DCMAKE_UNITY_BUILD=OFF` restores separate units; `scripts/lint.sh` uses that, so a
missing `#include` is still found.

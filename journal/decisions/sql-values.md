# SQL values and numeric arithmetic

## Problem

A transfer has about 10 µs for SQL, and ledgers use `numeric` from `(12, 2)` to `(38, 18)`. Values must not allocate, results must have
PostgreSQL's scales, and `log dump` must decode rows and keys without the catalog of their time.

## Representation

A value is 16 bytes with its type tag, and rows and keys store a tag per value. That costs one byte per column and removes the type argument
from comparison, casts and decoding. Only this design was built. An account row (three `bigint`, one `text`) encodes in 18 to 29 ns and
decodes in 13 to 22 ns (two runs of the same code).

`jsonb` is canonical text, not a tree, so output is a copy and `json` shares its accessors. The cost is that a field access scans the whole
document: 109 ns for 59 bytes. In SQL, `j->>'order'` over 100,000 documents of 110 bytes adds about 25 ms to the scan, against 20 ms in
PostgreSQL 15 (busy machine, best of three). Comparing two unequal documents first encoded both as keys, and took 2 to 4 µs against 0.1 µs.
It now stops at the first difference: 479 ns for 59 bytes, in a run where encoding one key took 1,720 ns. Access to large documents was not measured.

## Numeric

CPU time per operation from `build/value_benchmark`, on a shared 8-core AMD EPYC machine. Three alternating pairs ran, but only the last was
kept, so differences under 50% are noise.

| Operand | Operation | 64-bit inline + Boost `cpp_int` | 64-bit inline + 128-bit path + GMP (chosen) |
|---|---|---|---|
| 11 characters | add / divide | 9 / 113 ns | 13 / 102 ns |
| 27 characters, as in `numeric(38, 18)` | add / divide | 98 / 530 ns | 53 / 244 ns |
| 13,000 digits | print | 1.7 ms | 0.16 ms |
| 130,000 digits | print / divide | 162 / 175 ms | 4.4 / 5.0 ms |

- The first version used `cpp_int`. A test of mutated input took 7 s, which showed that its decimal conversion is quadratic: one value such as
  `9e99999` stalled an event loop. With GMP the test takes 0.3 s.
- GMP alone made the 27-character addition slower (135 to 389 ns on the busy machine), because each temporary allocates. Loading up to 120 bits
  into `__int128` fixed that.
- Sending every operand through the checked 128-bit loader slowed the 11-character addition from 13 to 47 ns. Two inline operands therefore
  have their own branch without overflow checks.

## Other measured changes

| Change | Before | After |
|---|---|---|
| Print a `timestamptz`: `std::chrono` for the civil date instead of Abseil's loop, and digits without `fmt::format_to` (measured together) | 349 ns | 72 ns |
| `to_char(ts, 'YYYY-MM-DD')` over 100,000 rows: no string per keyword (PostgreSQL: 60 to 71 ms) | 1,061 ms | 244 ms |
| `jsonb_set` over 100,000 rows: no validation of its own output, no sort of sorted keys (PostgreSQL: 63 to 114 ms) | 526 ms | 210 ms |
| `pg_get_constraintdef` of 4,000 constraints: a map instead of a scan of all tables (PostgreSQL: 16 to 29 ms) | 361 ms | 8 ms |
| `gen_random_uuid()`, 100,000 calls beyond the scan: random bytes in batches of 32 (PostgreSQL: 168 ms) | 177 ms | 6 ms |

The last four are server CPU times on a busy 32-core machine, best of three.

## Memory of large values

A value may have 256 MiB, and nothing counted it, so the memory of a node grew with its connections.

| Option | Result |
|---|---|
| Compare jemalloc's total with the budget | Covers every copy, but the engine's use would fail statements, and sanitizer builds have no jemalloc. Not built |
| A high-water mark per session | Misses a statement with many large values. Not built |
| Count arena blocks, result rows, aggregate states and parse trees from 256 KiB on | Chosen. Smaller ones cost one comparison |

The first version only checked the limit before `repeat` built a temporary string. Eight connections that each built 200 MB passed
the check together and reached 1,538 MB under a limit of 384 MiB. With the result allocated in the arena, the peak is 794 MB;
the rest is probably freed pages that jemalloc has not yet returned.
Constant folding also had to stop at large results, or a cached plan would have held its share indefinitely.

Refusing a 16 MB statement of 16 million tokens took 2.7 s and 1 GB in libpg_query's scanner. Counting tokens first, with one regular
expression and an early exit, takes 0.13 s, and the process peaks at 46 MB. Each figure is one run on a shared 32-core machine.

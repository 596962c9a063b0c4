# Regular expressions and letter case

## Problem

Release 0.1.0 gave patterns to RE2 after replacing five escapes. That accepted syntax that PostgreSQL rejects, and
`'memo' ~* repeat('\pL', 100000)` took 24 s and 3.3 GB in RE2's parser, which `max_mem` does not bound and no timeout interrupts.
It also gave other answers: the Kelvin sign passed `~* '^[a-z]{3}$'`, `\s` missed the vertical tab, `{m,n}?` was greedy, and a group
could capture other text. `lower`, `upper` and `ILIKE` ignored non-ASCII letters.

## Options

| Option | Outcome |
|---|---|
| Parse PostgreSQL's syntax and emit explicit RE2 classes | Fixes syntax and classes. RE2 has no shortest-match mode and assigns groups by Perl's priorities, so every ambiguous group would need 0A000. A Unicode `\w` has hundreds of ranges, which `{1,64}` copies. Not built |
| PCRE2, ICU or glibc's `regcomp` | Backtracking or exponential cases, and other rules for groups. Not built |
| Our own automaton | Chosen. A class is one transition that asks the C library, so compilation is linear in the expanded pattern |

A search simulates the automaton once and carries each path's start offset. Groups are assigned afterwards, as in PostgreSQL: a
backward run marks the offsets from which the rest of a sequence matches, and a forward run picks the part's longest or shortest
end among them. There is no deterministic automaton, which costs time. Thread CPU time per call, from one run of a
`-O2` loop on a busy machine; ours includes its cache lookup and RE2's does not:

| Pattern and text | RE2 | First version | With both changes below |
|---|--:|--:|--:|
| `^[A-Z]{3}$`, a currency | 43 ns | 136 ns | 173 ns |
| An IBAN's pattern, 22 characters | 98 ns | 917 ns | 790 ns |
| `refund\|chargeback`, 1,000 other bytes | 1.9 µs | 58 µs | 1.3 µs |

Skipping the bytes at which no match starts gave the last row. One state per character instead of two was expected to halve the
first two rows, and changed them by no more than the noise. A pattern of 32 KB compiles in 19 to 40 ms, and the process then had 13 MB.

Three rules had to come from PostgreSQL's behaviour, not its manual: adjacent atoms without groups choose their length together,
`(x){m,n}` with m > 0 captures in a separate last copy, and the iterations of `(x)*` follow the preference of `x`, not of the star.

`WorkMeter` checks for interrupts every 100,000 steps. Constant folding has no session, so there the meter abandons the call and the
execution repeats it. `LIKE`, whose time is the product of two sizes, had the same defect and uses the same meter.

## Letter case

ICU is already linked, but its classes are not glibc's and its Unicode version differs. `newlocale("C.UTF-8")` is what PostgreSQL
calls. With that default, `COLLATE "C"`, which 0.1.0 could ignore, became a silent difference of its own, so expressions, slots and
columns now carry a collation. `C` and `POSIX` are one collation here, and mixing them is not an error.

A partial index that 0.1.0 built with one of these functions can have other rows than its predicate now selects. The catalog does not
record which release built an index, so the changelog has an upgrade step for it.

# One size bound for reserved rows

## Problem

A commit logs the current images of its reserved rows in one record of at most 128 MiB, and must not fail. Testers found three ways in which other updates
enlarged those rows without being counted; the last is [assigned zeros](../bugs/bug-assigned-zeros-outgrow-log-record.md).

## Options

The numbers are calculated. Only the last option was built.

| Option | Result |
|---|---|
| Count every increment as growth | Adds work to each wallet update. Beside a restored prepare, an increment of a row above 6 KiB would lock exclusively |
| Count an assigned `numeric` as 28 bytes, and keep current sizes elsewhere | Each failover allows 3 KiB more, because the zeros of earlier epochs count as 3 bytes again |
| Measure a row as if every number were its largest sum | An ordinary increment cannot change this measure, so it needs no count, also after a failover |

## Decision

`GetRowSizeBoundBytes` is that measure. src/transaction/README.md has the totals. Deriving them showed two more errors:

- The assumed sevenfold growth was too low. A missing column with the default 0 has 3 bytes and reaches 28, so 4 MiB become 37 MiB. With 6 KiB for each of 16,384
  restored rows, the record could exceed 128 MiB.
- Three images of such rows, with their growth, exceed the 120 MiB above which a commit omits its updates from the change stream.

A row now counts in the 4 MiB with at least a seventh of the bounds of its images. The first attempt lowered the limit of restored rows to 5 KiB instead;
`publishing/upgraded_prepare_exceeds_log_entry` showed that this makes updates wait that the manual allows.

A randomized test applies reservations, commits and failovers to a real row, and compares its size with the bound of each holder.

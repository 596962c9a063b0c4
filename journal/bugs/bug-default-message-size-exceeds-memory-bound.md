# The default settings broke the memory bound on a small machine

## Found by

A model's review of the manual and the journal.

## Symptom

`runtime/default_settings_exceed_memory_bound`: on a machine with 1 GB, a row of 100 MB took a node with a bound of 224 MB to 560 MB.

## Cause

The bound needs a budget of 24 messages. The default budget followed the machine's memory, but the default message size was always 128 MB.

## Fix

If neither setting is given, three limits follow the budget separately: a written row gets a twentieth, a message an eighth, and large values half. So a row has room for its
hexadecimal COPY line and for the copies of a trigger. A transaction that has read a wider row can write one of that size, rounded up to a whole MiB, which no
repetition raises. While it is open, the limit of large values grows by eight copies of that row. The reproductions peak at 116 and 184 MB.

A sort of values of 60 MB still reached 523 MB, so an intermediate row now gets a quarter of the limit.
[Concurrent commits of wide rows](bug-concurrent-wide-rows-exceed-memory-bound.md) can still exceed the bound.

## Failed attempts

Earlier, the default message size became a 24th of the budget, with a row limit that rose to the widest row seen. An independent model tester showed that it
[refused stored rows](bug-scaled-limits-refuse-stored-rows.md), and that each write raised the row limit by 256 KiB
(`runtime/row_limit_grows_with_each_write`), so the bound still did not hold. It was reverted: a failed restore is worse than this bug.

## Cost

On a machine with under 20 GB, a dump or subscription with a row above a 160th of the memory needs an explicit `max_message_size_mb`. The error says so.

## Tests

Both reproductions, and the three of the failed attempt. `MachineResourcesTest.DefaultMessageSizeFitsTheDefaultBudget` was deleted with the code that it tested.

# The default settings broke the memory bound on a small machine

## Found by

A model's review of the manual and the journal.

## Symptom

`runtime/default_settings_exceed_memory_bound`: on a machine with 1 GB, a row of 100 MB took a node with a bound of 224 MB to 560 MB.

## Cause

The bound needs a budget of 24 messages. The default budget followed the machine's memory, but the default message size was always 128 MB.

## Fix

None: the bug is open. A fix must process a wide row with fewer copies, because a lower limit refuses stored data.

## Failed attempts

The default message size became a 24th of the budget, with a row limit that rose to the widest row seen. An independent model tester showed that it
[refused stored rows](bug-scaled-limits-refuse-stored-rows.md), and that each write raised the row limit by 256 KiB
(`runtime/row_limit_grows_with_each_write`), so the bound still did not hold. It was reverted: a failed restore is worse than this bug.

## Cost

On a machine with under 24 GB, the bound needs an explicit `max_message_size_mb`.

## Tests

Both reproductions are marked `open`. `MachineResourcesTest.DefaultMessageSizeFitsTheDefaultBudget` was deleted with the code that it tested.

# The default settings broke the memory bound on a small machine

## Found by

A model's review of the manual and the journal.

## Symptom

`runtime/default_settings_exceed_memory_bound`: on a machine with 1 GB, a row of 100 MB took a node with a bound of 224 MB to 560 MB.

## Cause

The bound needs a budget of 24 messages. The default budget followed the machine's memory, but the default message size was always 128 MB.

## Fix

That default is a 24th of the budget or of the default budget, whichever is more, up to 128 MB. Where it is lower, it also limits new table rows.
Reading a wider stored row raises both limits until the node restarts, so such a row stays usable. Statements are not copied, and get a larger share.

## Failed attempts

At first only unlocked reads raised the limits, so an `UPDATE` of a wide row by its key failed after a restart.

## Cost

On a machine with under 24 GB, larger messages and rows need the setting. A budget that is set below its default does not lower the size, and still
needs it too. The tests' groups now set their former size of 128 MB, so that they do not depend on the machine.

## Tests

That reproduction, and `MachineResourcesTest.DefaultMessageSizeFitsTheDefaultBudget`.

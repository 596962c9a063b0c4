# Rising positions and distinct ids in a stream

**Problem.** In one run, 210 of 300 transactions above 128 KiB had a lower LSN than the previous version of their row, and 1,904 of 6,000
transactions shared an id. Every node must compute the same values, also while some run release 0.4.0.

## Positions

| Option | Result |
|---|---|
| Number the segments' changes in the commit's own entry | Not built. An entry has 2^20 positions, and 0.4.0 would compute other ones |
| A logged message counter | Not built. It needs a new format, and a snapshot would no longer know its LSN |
| Keep the formula, and shape the log | Chosen |

The formula puts those changes into the upper halves of the preceding entries. So the primary makes such a commit the first of its entry, and
logs one empty commit group before it for each further 2^19 changes. Release 0.4.0 applies those groups and sends the same positions
(`test_slot_upgrade.py`). A keepalive does not pass an empty group. The entries that a primary of 0.4.0 has logged keep their old positions.

## Ids

Any function from the LSN to 32 bits has collisions, so the aim is their distance. By calculation:

| Option | Entries before an id can return |
|---|---|
| The LSN modulo a prime | 4,096 |
| The index plus the offset times a large constant | About 2^32 divided by the largest offset: a few thousand beside large transactions |
| The index plus the bit-reversed number of the commit in its entry. Chosen | 2^32 divided by the largest commit count of an entry, rounded up to a power of two |

The version byte of the change list selects the function, so a sender needs no history of the group format. It is 2 from format 5.

# A diverged archive invalidates a slot that was created after the divergence

**Found by** an independent model tester (access and operations).

**Symptom.** After a return to volume snapshots, each failover invalidates the new slots until the archive is replaced.

**Cause.** `InvalidateAbandonedSlots` runs once in each process, and invalidates every slot.

**Open.** A mark in the slot was not built: a later snapshot would contain it, so the slot would survive a second return, which the diverged archive cannot show. The manual says to replace the archive first.

**Test.** `tests/bugs/publishing/diverged_archive_invalidates_new_slot.py`.

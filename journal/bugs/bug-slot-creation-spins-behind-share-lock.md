# A slot's creation used a core and ignored `lock_timeout`

**Found by** an independent model tester (publishing), before the code was released.

**Symptom.** It looped until the decision of a prepared transaction that preceded the publication and held a `SHARE` lock on a member.

**Cause.** The search for incomplete prepares counted every mode from `ROW EXCLUSIVE`, which includes `SHARE`. The wait awaited the modes that conflict with `SHARE`, so it returned at once.

**Fix.** The search, the marks of a prepare and the barrier derive their modes from the wait's mode (`PermitsWrites`). A `SHARE` lock permits no write, so the slot is created at once.

**Test.** `publishing/slot_creation_spins_behind_prepared_share_lock`.

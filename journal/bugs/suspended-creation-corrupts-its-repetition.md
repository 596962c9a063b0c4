# A suspended `fleet start --create` corrupted the node of its repetition

**Found by** an independent model tester (access and operations).

**Symptom.** When the first command continued, the engine of the running node became unreadable.

**Cause.** The repetition took `creation-incomplete` for the remainder of a dead process. Never released.

**Fix.** `CreateNodeDirectory` holds an exclusive `flock` on the directory, and fails with 55006 if another process has it.

**Test.** `tests/bugs/fleet/suspended_creation_corrupts_its_repetition.py`.

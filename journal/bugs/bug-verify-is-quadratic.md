# The time of `verify` grew with the square of the log

**Found by** the audit of release 0.4.0, in which a fault test at peak load timed out in `verify` and so had no verdict.

**Cause.** To [bound its memory](bug-verify-memory.md), the log model held 48 MiB of keys at a time, and read the whole log and the whole engine for each such part.

**Fix.** One pass distributes the keys and value checksums of the log, and of the engine if the log is complete, to hash partitions in a spill file. The model then loads one partition at a time.
A sort would also read each engine block only once for an incomplete log, but the existing sorters belong to higher layers, and partitions keep the model unchanged.

**Cost.** Beyond 16 MiB, `verify` needs temporary space: the size of each key and about 13 bytes, for each write in the log and each row. It uses `TMPDIR`, because the node's volume can be full or read-only.
With 4 million indexed rows in 789 MB of files, the former code read 19.6 GB. The reproduction, including its load, took 79 s before and 39 s after, in one run each on a busy machine.

**Tests.** `resources/verify_reads_log_repeatedly`, `resources/verify_exceeds_256_mb`, and `VerificationTest`, which finds each kind of difference with and without a spill file.

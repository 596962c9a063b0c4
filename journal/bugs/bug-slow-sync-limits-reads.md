# Slow syncs limited a disk to four reads

- **Found by:** an independent model tester (load and large transactions).
- **Symptom:** With syncs of 15 ms and reads of 5 ms at any queue depth, three commits a second lowered the cold reads from 12,000/s to 1,540/s.
- **Cause:** Each log write of over 25 ms set [the read limit's](bug-queued-reads-depose-primary.md) target to 4 ms, which no depth reached.
- **Fix:** The strict target applies only while `HandoverPolicy` has evidence against this disk, that is, while a voter is four times faster. The rate is now 12,000/s with and without the writer. The log's thread no longer calls the limiter, and a write counts while it still runs.
- **Rejected:** A target relative to the lowest read latency: page cache hits falsify the minimum, and on a saturated disk the recent minimum rises with the limit. Neither that nor undoing a useless reduction was built.
- **Cost:** On a saturated disk, a single node or a replica keeps 25 ms of reads, or 32 reads, in the queue before its log. A primary alternates between both targets.
- **Tests:** `resources/slow_sync_limits_reads_to_four`; `resources/saturated_volume_deposes_primary` for the protection.

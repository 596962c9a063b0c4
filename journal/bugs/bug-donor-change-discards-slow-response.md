# A change of the log donor discards a slow response

- **Found by:** an independent model tester (elections and seeds).
- **Symptom:** One row of 32 MB on a link of 100 Mbit/s ended the catch-up from a log donor, and the last engine outside the primary's zone was seeded.
- **Cause:** The primary names another donor after two election timeouts without progress, and the voter discarded the former donor's response.
- **Fix:** A voter with a log donor accepts the committed entries of any response of its epoch. They do not depend on the sender.
- **Not built:** A timeout that doubles with each change. It would leave fewer attempts for unreachable donors within the six election timeouts. So each change still adds a copy to the link,
  and a message that needs well over two election timeouts can still lead to a seed, as in release 0.4.0.
- **Test:** `replication/donor_rotation_discards_wide_entry`.

Open, and expected to fail: `replication/slow_entry_ends_catch_up_from_log_donor` sends that row on 55 Mbit/s.

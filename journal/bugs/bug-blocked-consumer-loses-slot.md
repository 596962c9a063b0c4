# A blocked consumer lost its slot, and a hung one kept it

**Found by** an independent model tester (publisher).

**Symptom.** After 5 s of backpressure a second consumer got the slot, and both received the same payments. No keepalive requested a reply, and a silent consumer was never ended.

**Cause.** The sender renewed its lease between blocking writes, and feedback had no deadline.

**Fix.** A blocked write now reads feedback and updates the slot each second. A thread of the node renews the leases of its live senders, which covers their waits for a peer. That thread alone was the first attempt, but a hung consumer with a backlog then kept its slot: no TCP timeout ended the write within 90 s. The sender requests a reply after 30 s and ends after 60 s, as PostgreSQL does by default.

**Cost.** One thread, and one call without a commit for each sender and second.

**Tests.** `publishing/blocked_consumer_loses_its_slot`, `publishing/sender_never_requests_reply`, `publishing/blocked_hung_consumer_releases_slot`.

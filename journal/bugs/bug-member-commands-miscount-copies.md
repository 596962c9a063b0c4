# Membership changes that cost a copy or a zone

| Reproduction in `replication/` | Found by | Cause | Fix |
|---|---|---|---|
| `second_log_only_node_replaces_full_voter` | An independent model tester (zones) | A join counted as a restoration if *any* member at its address was of its kind. The record of the first log-only node matched, while the full voter was the predecessor | The check uses the predecessor |
| `member_add_drops_zone_of_node` | An independent model tester (operator) | Only a join request carried the zone | The node's report and `member add` carry it. `MakeMembershipWith` inherits the zone of the member at the same address, for both paths |
| `member_remove_drops_copy_during_seed` | A review of the documented limits | A replacement votes before it has the tables, and `member remove` counted votes | It refuses to take the vote of a responding full voter during another's seed, unless `--accept-reduced-tolerance` is given |

No command sees an operator erase a directory. `status` names the voter that is rebuilding its engine, and `member add` and `member replace` wait for its seed.

The new JSON fields are optional; a primary of 0.4.0 ignores the zone. No commit path changes.

# Unfinished changes

Each commit is reverted by the next one, because its checks are incomplete. Restore one with `git cherry-pick`.

| Change | Commit | State |
|---|---|---|
| Expire outcomes by an age index | 8fc33ec1 | Power loss tests incomplete; no planted bug. Includes the journal entry on the engine layout. |
| Batch proxy channels and add a profile-guided release build | 1a0222d4 | Training needs `--reload` for `ledger_uuid`, and ThinLTO never ran. The proxy runs had too much steal to show a gain. |
| Add logical subscriptions | d3b6c516 | Not verified. |
| Let the memtable follow the memory budget | 41c8efb1 | No latency measurement or power loss test. |
| Log-only voters | 61114b08 | See [zones](zones.md). |

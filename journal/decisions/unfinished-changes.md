# Unfinished changes

Six changes were once committed and reverted, because their checks were incomplete. All have since been finished: see [the latency tail](latency-tail.md),
[the engine layout](engine-layout.md), [the release build](release-build.md), [zones](zones.md) and the manual's page on logical replication.

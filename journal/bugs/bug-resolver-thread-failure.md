# A node aborted if it could not start a thread for a DNS query

## Found by

An independent model tester (last membership and node fixes). No release had the periodic queries.

## Symptom

With host names as peer addresses, an idle node aborted under a low `RLIMIT_NPROC`: `consensus/thread_limit_aborts_node_with_host_names`.

## Cause

The DNS fixes resolve each name every second, each time on a new thread, and the failure of its creation was not caught.

## Fix

The resolver keeps its cached addresses and fails only the requests without one.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.

# A lost host of `migrate` keeps its lock

## Found by

An independent model tester (migration).

## Symptom

Both sides stayed fenced, and each command failed with "another command is changing migration".

## Cause

PostgreSQL kept the session until its TCP keepalive, which takes two hours by default.

## Fix

The session sets keepalives and `tcp_user_timeout` for 20 s. The error has the holder's process id.

## Cost

A network outage of 20 s ends the command, which must be repeated.

## Tests

`migration/lost_command_host_leaves_both_sides_fenced`.

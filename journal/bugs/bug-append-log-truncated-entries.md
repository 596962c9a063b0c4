# `--append-log` replaced a commit with truncated entries

## Found by

A model, by reading `ReconstructManifest`. No release had the bug.

## Symptom

The command succeeded, but the new group lacked an acknowledged payment and held two uncommitted ones: `consensus/append_log_takes_truncated_entries`.

## Cause

A segment file keeps its truncated entries. Without a manifest, a gap in the segment numbers counted as an empty segment. If a lost segment had held the replacements,
and the next one began a new epoch, nothing checked the entry at the boundary.

## Fix

A closed segment is accepted only with a proof: its boundary entry has the epoch that the end marker or the next entry shows, or the next segment's salt derives from its
final chain checksum through empty segments only. For that, `Log::Open` seeds the salt as a rotation does; it used the previous salt, which ignores the entries.

## Failed attempts

None. Refusing every gap before a new epoch was rejected: two restarts in a row leave one.

## Cost

No format change. Without a manifest, the command also refuses an intact log if a needed epoch begins after a wholly truncated segment, or in a segment of an earlier release.

## Tests

The reproduction, and `LogTest.ReconstructedManifestDistinguishesALostSegmentFromAnEmptyOne`.

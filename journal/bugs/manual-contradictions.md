# Contradictions between pages of the manual

An independent model reader listed 25 places in which two pages of release 0.2.0 disagreed. The stronger statement holds unless it is impossible or a slip of wording.
These verdicts come from reading the source, except where a test is named.

| Subject | Verdict |
|---|---|
| An old disk "catches up before it votes" | Impossible: its node is identical to one that was switched off ([old-disks.md](../decisions/old-disks.md)), and those must vote after a power cut of the group. P6 now says what protects the commit |
| Every reply waits for an unpublished value | A slip in the architecture's summary. P6 and the isolation page always had the exception, which is the purpose of the early release of locks |
| A read-only serializable transaction "never fails" (two places) | A slip. After a rewrite, the alternative to 40001 is PostgreSQL's empty table, a wrong answer |
| Which changes fail a serializable commit | A slip in the table; the section is right and equals PostgreSQL's guarantee |
| Other group sizes "tolerate less" | The stronger statement holds: six voters tolerate an old disk |
| Discarding a damaged log | The table now has the condition |
| One dead replica slows nothing | Impossible with two voters, whose majority is both |
| The default budget and the memory bound | An open bug: `runtime/default_settings_exceed_memory_bound` |
| `NaN` in the recipes | A fixed bug (`groups/recipes.txt`) |
| Unsupported SQL gives 0A000 | The stronger statement holds. Each other code is an open bug in `groups/recorded_differences.txt` |
| The list of differences is incomplete | It now refers to the pages on sessions and schemas |
| A sequence value is never issued twice | A slip: `setval`, `RESTART` and `CYCLE` ask for it |
| A gid is known without a time limit | A slip: P3 has the limit |
| `pg_dump` of views | The stronger statement holds. The exceptions were bugs (`groups/restored_dump.txt`) |
| Catalog functions that are not listed | Now listed |
| Three names of the locale | All were partly right; the page on types names each category |
| Prometheus labels | The dashboard has no aggregate by job, so it works with the single job that the alert rules need |
| Deleting on a full disk | `TRUNCATE` and `DROP TABLE` are always accepted. `DELETE` needs space before it releases any |
| Shrinking the log beside a stalled archive | The runbook now names the archive. Purging unarchived entries would lose them |
| Partial indexes of 0.1.0 | The runbook now says that the predicates with text styles are neither marked nor repaired by `REINDEX` |
| The owner of a renewed certificate | A [fixed bug](bug-certificate-renewal-changes-owner.md) |
| Commands that create a repository | `force-new-group` does |
| Targets of `log dump` | A slip in the table of commands |
| `--from-index` after a restore | Both pages now name `--ignore-history` |

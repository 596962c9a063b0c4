# Views and policies bind columns by name

## Found by

A model's [reading of the schema features](schema-reading.md); an independent model tester (known issues) examined what remains.

## Symptom

Column changes that PostgreSQL accepts fail with 0A000. Earlier, views read other columns and policies showed hidden rows.

## Cause

The stored text names tables and functions by OID, but columns by name.

## Fix

The cause is open. Each known wrong result was fixed or refused separately, and [some views do not restore](bug-restored-view-after-column-change.md).

A comparison with PostgreSQL 15 ran 25 conditions under 21 column changes, each in one transaction. The changes exchange, shadow, reuse or drop names.
No view or policy gave other rows, which does not prove that none can.

| Result | Views | Policies |
|---|--:|--:|
| The same rows | 494 | 221 |
| The same error | 9 | 6 |
| Only TallyDB refuses the change | 22 | 256 |
| Only TallyDB refuses the definition, which reads the whole row of the policy's table | 0 | 42 |

## Failed attempts

None is recorded.

## Cost

Such a view or policy must be dropped before the change, and created again.

## Tests

`test_differential_migrations.py` and `test_differential_restored_views.py`. `recorded/stored_column_name_blocks_column_change` is open.

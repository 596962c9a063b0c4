# No node could apply a commit for lack of descriptors

## Found by

An independent model tester (storage).

## Symptom

`storage/large_commit_exhausts_descriptors`: with an open file limit of 1,024, an insertion into 365 partitions was logged, and every replay failed with EMFILE.
`storage/clients_and_table_files_exhaust_descriptors`, from the search for the same mistake: clients within their limit made a flush fail.

## Cause

Every table file stayed open, and nothing bounded their number. A large commit added one for each keyspace, and repeated loads or mere growth had the same effect.
The limit of client sockets assumed that all files fit a quarter of the descriptors.

## Fix

- Only the first 16 keyspaces of a large commit start a file.
- Above half of the open file limit, `TableOpener` makes RocksDB open files on demand. It checks at the opening, before an ingestion and twice a second.
  Unlike a refusal by the primary, this also covers a replica with a lower limit, and a node that is already stuck.
- A read-only engine, as for `verify` and the check of a seed, does so above 1/32 of the limit.
- A client whose descriptor is in the last sixteenth of the limit gets 53300.

Apply needs two other resources. Disk space for staged files is taken on the primary and a majority before the commit is logged; see also `bug-compaction-fills-disk.md`.
Memory for the metadata blocks of all ingested files is not checked; no failure is known. Files that appear after the clients have connected can still cause one
recovery, which closes those connections.

## Failed attempts

None.

## Cost

Above half of the limit, no engine read runs on an event loop until the next start. Files that keyspaces share can need more compaction. Not measured.

## Tests

Those reproductions; `StagesManyKeyspacesInFewFiles` and `HoldsMoreTableFilesThanTheOpenFileLimit` in `src/engine/rocks/resource_test.cc`.

#pragma once

// Brings an index that was loaded from a snapshot up to date, without a lock on any row.
// journal/decisions/index-builds.md has the argument.

#include <memory>
#include <vector>

#include "sql/executor/index_builds/index_builder.h"
#include "transaction/snapshot_difference.h"
#include "transaction/two_phase/prepared_writes.h"

namespace tallydb::sql {

class IndexCatchUp {
 public:
  // The differences start at the loaded rows and entries, and end when every later commit maintains
  // the index.
  IndexCatchUp(SnapshotDifference& changed_rows, SnapshotDifference& changed_entries)
      : changed_rows_(changed_rows), changed_entries_(changed_entries) {}

  // Writes some corrections, which the caller commits before the next call. Returns true, without a
  // write, once the index is right. Fails with 23505 if two committed rows have one unique key.
  Result<bool> RunStep(IndexBuilder& builder);

 private:
  // Returns false if `snapshot` has `entry` exactly if its row does.
  Result<bool> CorrectEntry(IndexBuilder& builder, const EngineSnapshot& snapshot,
                            const IndexEntry& entry);

  SnapshotDifference& changed_rows_;
  SnapshotDifference& changed_entries_;
  std::vector<IndexEntry> unverified_entries_;
};

// Returns the writes to the index that a prepared transaction would have made if it had known the
// index, after locking their unique keys. Returns nullopt if its commit could then cause a
// duplicate, if such a lock is held, if its entries are too large, or if it has reserved a column
// that the index reads.
Result<std::optional<PrepareAmendment>> ComputeIndexAmendment(IndexBuilder& builder,
                                                              const PrepareRecord& record,
                                                              const EngineSnapshot& snapshot);

}  // namespace tallydb::sql

#include "sql/executor/partition_access.h"

#include <algorithm>

#include "sql/catalog/transaction_catalog.h"

namespace tallydb::sql {

Result<const PartitionSet*> GetCurrentPartitions(Execution& execution, ObjectId table_id) {
  TransactionCatalog& catalog = *execution.GetEnvironment().catalog;
  RETURN_IF_ERROR(catalog.RefreshForStatement(execution.GetStatement()));
  return &catalog.Get()->GetPartitions(table_id);
}

std::vector<const Table*> ListOverlappingPartitions(const PartitionSet& all, KeyRanges& ranges) {
  std::vector<const Table*> partitions;
  bool needs_default = false;
  while (ranges.Advance()) {
    KeyRange keys = ranges.GetRange();
    keys.begin.erase(0, kKeyspacePrefixSizeBytes);
    keys.end.erase(0, kKeyspacePrefixSizeBytes);
    needs_default |= !all.AppendOverlapping(keys, partitions) && all.FindDefault() != nullptr;
  }
  if (needs_default) partitions.push_back(all.FindDefault());
  partitions.erase(std::unique(partitions.begin(), partitions.end()), partitions.end());
  return partitions;
}

Result<const Table*> LockPartition(Execution& execution, const Table& parent, ObjectId partition_id,
                                   TableLockMode mode, bool reads_snapshot) {
  StatementScope& statement = execution.GetStatement();
  TransactionCatalog& catalog = *execution.GetEnvironment().catalog;
  RETURN_IF_ERROR(statement.LockTable(partition_id, mode));
  RETURN_IF_ERROR(catalog.RefreshForStatement(statement));
  if (reads_snapshot) RETURN_IF_ERROR(catalog.CheckSnapshotCoversTable(statement, partition_id));
  const Table* partition = catalog.Get()->FindTable(partition_id);
  if (partition == nullptr || partition->partition_bound.parent_id != parent.id) return nullptr;
  if (parent.primary_key && partition->FindInheritedIndex(parent.primary_key->id) == nullptr) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "cannot use partition \"{}\" before its primary key is attached to \"{}\"",
                     partition->name, parent.primary_key->name);
  }
  return partition;
}

Status MakePartitionChangedError(const Table& partition) {
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to concurrent DDL on partition \"{}\"",
                   partition.name);
}

}  // namespace tallydb::sql

#include "sql/executor/partition_predicates.h"

#include <algorithm>

#include "transaction/isolation/locked_reads.h"

namespace tallydb::sql {
namespace {

std::string MakePartitionPredicateKey(ObjectId table_id, ObjectId partition_id) {
  std::string key = MakeKey(KeyspaceId{table_id});
  AppendBigEndian(key, partition_id);
  return key;
}

}  // namespace

void RecordFuturePartitionReads(StatementScope& statement, ObjectId table_id,
                                const PartitionSet& partitions, bool reads_snapshot) {
  const Transaction& transaction = statement.GetConnection().GetTransaction();
  ReadWriteSet* read_write_set = transaction.GetReadWriteSet();
  if (read_write_set == nullptr || (!reads_snapshot && transaction.GetLockedReads() == nullptr))
    return;
  // The ranges of an earlier scan cover every partition that has been added since.
  if (read_write_set->reads.ContainsKey(MakePartitionPredicateKey(table_id, kNoObjectId))) return;
  const auto record_range = [&](KeyRange range) {
    if (reads_snapshot) return read_write_set->reads.AddRange(std::move(range));
    transaction.GetLockedReads()->AddRange(std::move(range));
  };
  std::vector<const Table*> known_partitions = partitions.ListAll();
  std::ranges::sort(known_partitions, {}, &Table::id);
  KeyRange remaining_keys = MakeKeyspaceRange(KeyspaceId{table_id});
  for (const Table* partition : known_partitions) {
    const std::string key = MakePartitionPredicateKey(table_id, partition->id);
    record_range({std::exchange(remaining_keys.begin, key + '\0'), key});
  }
  record_range(std::move(remaining_keys));
}

void RecordPartitionWrite(StatementScope& statement, const Table& table) {
  if (!table.IsPartition()) return;
  if (ReadWriteSet* read_write_set = statement.GetConnection().GetTransaction().GetReadWriteSet()) {
    read_write_set->writes.AddKey(
        MakePartitionPredicateKey(table.partition_bound.parent_id, table.id));
  }
}

}  // namespace tallydb::sql

#include "sql/executor/partition_predicates.h"

#include <algorithm>

#include "transaction/isolation/locked_reads.h"
#include "transaction/locks/row_cache.h"

namespace tallydb::sql {
namespace {

std::string MakePartitionPredicateKey(const Table& partition) {
  const PartitionBound& bound = partition.partition_bound;
  std::string encoded_bound;
  AppendVarint(encoded_bound, bound.modulus);
  AppendVarint(encoded_bound, bound.remainder);
  AppendLengthPrefixed(encoded_bound, bound.lower_key);
  AppendLengthPrefixed(encoded_bound, bound.upper_key);
  for (const std::string& listed_key : bound.listed_keys)
    AppendLengthPrefixed(encoded_bound, listed_key);
  std::string key = MakeKey(KeyspaceId{bound.parent_id});
  AppendBigEndian(key, partition.id);
  AppendBigEndian(key, HashRowKey(encoded_bound));
  return key;
}

}  // namespace

void RecordFuturePartitionReads(StatementScope& statement, ObjectId table_id,
                                const PartitionSet& partitions, bool has_gap, bool reads_snapshot) {
  const Transaction& transaction = statement.GetConnection().GetTransaction();
  ReadWriteSet* read_write_set = transaction.GetReadWriteSet();
  if (read_write_set == nullptr) return;
  // Null unless a rollback to a savepoint can release the locks of the scanned partitions.
  LockedReads* const locked_reads = transaction.GetLockedReads();
  if (locked_reads == nullptr && (!has_gap || !reads_snapshot)) return;
  // The default partition takes over the bounds of a detached one.
  if (locked_reads != nullptr && !has_gap && partitions.FindDefault() != nullptr)
    locked_reads->AddKey(MakePartitionPredicateKey(*partitions.FindDefault()));
  KeySet& reads = read_write_set->reads;
  KeyRange remaining_keys = MakeKeyspaceRange(KeyspaceId{table_id});
  if (reads.ContainsKey(remaining_keys.begin) &&
      statement.GetConnection().GetLatestCatalogVersion() ==
          transaction.GetSnapshot().catalog_index) {
    return;  // An earlier scan has recorded the same ranges.
  }
  std::vector<const Table*> known_partitions = partitions.ListAll();
  std::ranges::sort(known_partitions, {}, &Table::id);
  for (const Table* partition : known_partitions) {
    const std::string key = MakePartitionPredicateKey(*partition);
    reads.AddRange({std::exchange(remaining_keys.begin, key + '\0'), key});
  }
  reads.AddRange(std::move(remaining_keys));
}

void RecordPartitionWrite(StatementScope& statement, const Table& table) {
  if (!table.IsPartition()) return;
  if (ReadWriteSet* read_write_set = statement.GetConnection().GetTransaction().GetReadWriteSet()) {
    read_write_set->writes.AddKey(MakePartitionPredicateKey(table));
  }
}

}  // namespace tallydb::sql

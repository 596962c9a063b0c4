#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "engine/keyspace.h"
#include "sql/catalog/schema_objects.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// The partitions of one table, by their bounds.
class PartitionSet {
 public:
  void Add(const Table& partition);
  void Remove(const Table& partition);

  bool IsEmpty() const {
    return by_upper_key_.empty() && by_modulus_.empty() && !default_partition_;
  }
  const Table* FindDefault() const { return default_partition_; }
  // Returns the partition of a row whose partition column has `value`, or null.
  const Table* FindByValue(const Value& value) const;
  // Returns the partition whose rows are in `keyspace`, or null.
  const Table* FindByKeyspace(KeyspaceId keyspace) const;
  // Appends the partitions with a bound that overlaps `keys`, in ascending order and once for each
  // listed value. An empty keys.end is unbounded. Returns false if a part of `keys` belongs to none
  // of them.
  bool AppendOverlapping(const KeyRange& keys, std::vector<const Table*>& partitions) const;
  // Includes the default partition.
  std::vector<const Table*> ListAll() const;

 private:
  struct Range {
    std::string lower_key;
    const Table* partition = nullptr;
  };

  bool AppendHashPartitions(const KeyRange& keys, std::vector<const Table*>& partitions) const;

  absl::btree_map<std::string, Range> by_upper_key_;
  absl::btree_map<int, absl::btree_map<int, const Table*>> by_modulus_;  // Then by remainder.
  absl::flat_hash_map<KeyspaceId, const Table*> by_keyspace_;
  const Table* default_partition_ = nullptr;
};

// Returns `value` in the encoding of PartitionBound. That of NULL is the bound MAXVALUE.
std::string EncodePartitionKey(const Value& value);

// Returns the keys of a range or list partition.
std::vector<KeyRange> ListBoundRanges(const PartitionBound& bound);

// Keeps the first occurrence of each partition.
void RemoveRepeatedPartitions(std::vector<const Table*>& partitions);

bool CanPartitionByHash(TypeId type);

}  // namespace tallydb::sql

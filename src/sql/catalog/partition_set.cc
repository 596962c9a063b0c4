#include "sql/catalog/partition_set.h"

#include "sql/types/key_codec.h"

namespace tallydb::sql {

void PartitionSet::Add(const Table& partition) {
  const PartitionBound& bound = partition.partition_bound;
  (bound.IsDefault() ? default_partition_ : by_upper_key_[bound.upper_key]) = &partition;
}

void PartitionSet::Remove(const Table& partition) {
  if (partition.partition_bound.IsDefault()) default_partition_ = nullptr;
  by_upper_key_.erase(partition.partition_bound.upper_key);
}

const Table* PartitionSet::FindByValue(const Value& value) const {
  const std::string key = EncodePartitionKey(value);
  const auto entry = by_upper_key_.upper_bound(key);
  const bool is_in_range =
      entry != by_upper_key_.end() && entry->second->partition_bound.lower_key <= key;
  return is_in_range ? entry->second : default_partition_;
}

bool PartitionSet::AppendOverlapping(const KeyRange& keys,
                                     std::vector<const Table*>& partitions) const {
  bool has_gap = keys.end.empty();
  std::string_view covered_end = keys.begin;
  for (auto entry = by_upper_key_.upper_bound(keys.begin); entry != by_upper_key_.end(); ++entry) {
    const PartitionBound& bound = entry->second->partition_bound;
    if (!keys.end.empty() && bound.lower_key >= keys.end) break;
    has_gap |= bound.lower_key > covered_end;
    covered_end = bound.upper_key;
    partitions.push_back(entry->second);
  }
  return !has_gap && covered_end >= keys.end;
}

std::vector<const Table*> PartitionSet::ListAll() const {
  std::vector<const Table*> partitions;
  AppendOverlapping({}, partitions);
  if (default_partition_ != nullptr) partitions.push_back(default_partition_);
  return partitions;
}

std::string EncodePartitionKey(const Value& value) {
  std::string key;
  AppendKeyValue(key, value);
  return key;
}

}  // namespace tallydb::sql

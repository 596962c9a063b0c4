#include "sql/catalog/partition_set.h"

#include <absl/container/flat_hash_set.h>

#include "sql/types/key_codec.h"
#include "sql/types/text_hash.h"

namespace tallydb::sql {

namespace {

// Returns PostgreSQL's hash, so that a dump can load each partition by itself.
uint64_t ComputePartitionHash(const Value& value) {
  constexpr uint64_t kSeed = 0x7A5B22367996DCFD;
  constexpr uint64_t kCombinationOffset = 0x49A0F4DD15E5A8E3;
  if (value.IsNull()) return 0;
  if (value.HasBytes()) return ComputeTextHash(value.GetBytes(), kSeed) + kCombinationOffset;
  const int64_t integer = value.GetInteger();
  const auto folded = static_cast<uint32_t>(integer ^ ((integer < 0 ? ~integer : integer) >> 32));
  return ComputeTextHash({reinterpret_cast<const char*>(&folded), sizeof(folded)}, kSeed) +
         kCombinationOffset;
}

}  // namespace

bool CanPartitionByHash(TypeId type) {
  using enum TypeId;
  constexpr TypeId kTypes[] = {kInt2,  kInt4, kInt8, kText,      kVarchar,
                               kBytea, kUuid, kDate, kTimestamp, kTimestampTz};
  return std::ranges::count(kTypes, type) != 0;
}

std::vector<KeyRange> ListBoundRanges(const PartitionBound& bound) {
  std::vector<KeyRange> ranges;
  if (!bound.upper_key.empty()) ranges.push_back({bound.lower_key, bound.upper_key});
  for (const std::string& key : bound.listed_keys)
    ranges.push_back(key[0] == kNullsLastKeyByte ? KeyRange{key, key + '\0'}
                                                 : MakePrefixRange(key));
  return ranges;
}

void PartitionSet::Add(const Table& partition) {
  by_keyspace_[partition.keyspace] = &partition;
  const PartitionBound& bound = partition.partition_bound;
  if (bound.IsDefault()) default_partition_ = &partition;
  if (bound.modulus != 0) by_modulus_[bound.modulus][bound.remainder] = &partition;
  for (const KeyRange& keys : ListBoundRanges(bound))
    by_upper_key_[keys.end] = {keys.begin, &partition};
}

const Table* PartitionSet::FindByKeyspace(KeyspaceId keyspace) const {
  const auto entry = by_keyspace_.find(keyspace);
  return entry != by_keyspace_.end() ? entry->second : nullptr;
}

void PartitionSet::Remove(const Table& partition) {
  by_keyspace_.erase(partition.keyspace);
  const PartitionBound& bound = partition.partition_bound;
  if (bound.IsDefault()) default_partition_ = nullptr;
  if (bound.modulus != 0) {
    by_modulus_[bound.modulus].erase(bound.remainder);
    if (by_modulus_[bound.modulus].empty()) by_modulus_.erase(bound.modulus);
  }
  for (const KeyRange& keys : ListBoundRanges(bound)) by_upper_key_.erase(keys.end);
}

const Table* PartitionSet::FindByValue(const Value& value) const {
  for (const auto& [modulus, by_remainder] : by_modulus_) {
    const auto entry = by_remainder.find(static_cast<int>(ComputePartitionHash(value) % modulus));
    if (entry != by_remainder.end()) return entry->second;
  }
  const std::string key = EncodePartitionKey(value);
  const auto entry = by_upper_key_.upper_bound(key);
  return entry != by_upper_key_.end() && entry->second.lower_key <= key ? entry->second.partition
                                                                        : default_partition_;
}

bool PartitionSet::AppendHashPartitions(const KeyRange& keys,
                                        std::vector<const Table*>& partitions) const {
  const Table& first = *by_modulus_.begin()->second.begin()->second;
  Arena arena;
  Value value;
  if (std::string_view key = keys.begin;
      !key.empty() && key[0] != kNullsLastKeyByte && MakePrefixRange(key).end == keys.end &&
      DecodeKeyValue(key, first.columns[first.partition_column_index].type.id, arena, value)
          .IsOk() &&
      EncodePartitionKey(value) == keys.begin) {
    const Table* partition = FindByValue(value);
    if (partition != nullptr) partitions.push_back(partition);
    return partition != nullptr;
  }
  for (const auto& [modulus, by_remainder] : by_modulus_) {
    for (const auto& [remainder, partition] : by_remainder) partitions.push_back(partition);
  }
  return false;
}

bool PartitionSet::AppendOverlapping(const KeyRange& keys,
                                     std::vector<const Table*>& partitions) const {
  if (!by_modulus_.empty()) return AppendHashPartitions(keys, partitions);
  bool has_gap = keys.end.empty();
  std::string_view covered_end = keys.begin;
  for (auto entry = by_upper_key_.upper_bound(keys.begin); entry != by_upper_key_.end(); ++entry) {
    const Range& range = entry->second;
    if (!keys.end.empty() && range.lower_key >= keys.end) break;
    has_gap |= range.lower_key > covered_end;
    covered_end = entry->first;
    partitions.push_back(range.partition);
  }
  return !has_gap && covered_end >= keys.end;
}

std::vector<const Table*> PartitionSet::ListAll() const {
  std::vector<const Table*> partitions;
  AppendOverlapping({}, partitions);
  RemoveRepeatedPartitions(partitions);
  if (default_partition_ != nullptr) partitions.push_back(default_partition_);
  return partitions;
}

void RemoveRepeatedPartitions(std::vector<const Table*>& partitions) {
  if (partitions.size() <= 1) return;
  absl::flat_hash_set<const Table*> visited;
  std::erase_if(partitions,
                [&](const Table* partition) { return !visited.insert(partition).second; });
}

std::string EncodePartitionKey(const Value& value) {
  std::string key;
  AppendKeyValue(key, value);
  return key;
}

}  // namespace tallydb::sql

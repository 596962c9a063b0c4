#include "sql/catalog/relation_usage.h"

#include <mutex>

#include "base/thread_index.h"

namespace tallydb::sql {
namespace {

struct alignas(64) UsageShard {
  std::mutex mutex;
  std::map<ObjectId, std::shared_ptr<RelationUsage>> relations;
};

std::array<UsageShard, 256> usage_shards;

}  // namespace

void RelationUsage::AddAll(const RelationUsage& other) {
  for (size_t index = 0; index < counts_.size(); ++index) counts_[index] += other.counts_[index];
}

void RelationUsage::Reset() {
  for (std::atomic<uint64_t>& count : counts_) count = 0;
}

std::shared_ptr<RelationUsage> GetThreadRelationUsage(ObjectId relation_id) {
  UsageShard& shard = usage_shards[GetThreadIndex() % usage_shards.size()];
  const std::lock_guard lock(shard.mutex);
  std::shared_ptr<RelationUsage>& usage = shard.relations[relation_id];
  if (!usage) usage = std::make_shared<RelationUsage>();
  return usage;
}

std::map<ObjectId, RelationUsage> SumRelationUsage() {
  std::map<ObjectId, RelationUsage> sums;
  for (UsageShard& shard : usage_shards) {
    const std::lock_guard lock(shard.mutex);
    for (const auto& [id, usage] : shard.relations) sums[id].AddAll(*usage);
  }
  return sums;
}

void ResetRelationUsage() {
  for (UsageShard& shard : usage_shards) {
    const std::lock_guard lock(shard.mutex);
    for (const auto& [id, usage] : shard.relations) usage->Reset();
  }
}

void PruneRelationUsage(const Catalog& catalog) {
  for (UsageShard& shard : usage_shards) {
    const std::lock_guard lock(shard.mutex);
    std::erase_if(shard.relations, [&](const auto& entry) {
      return entry.second.use_count() == 1 && !catalog.FindRelation(entry.first).Exists();
    });
  }
}

}  // namespace tallydb::sql

#include "sql/session/thread_statement_cache.h"

#include <algorithm>
#include <mutex>
#include <set>
#include <utility>

#include "base/coding.h"

namespace tallydb::sql {
namespace {

// Under memory pressure, the statements of a typical transaction still stay compiled.
constexpr size_t kMinimumCacheShareBytes = 2 << 20;
constexpr size_t kMaximumCacheShareBytes = 64 << 20;

struct StatementCacheRegistry {
  // Never destroyed, because threads can outlive static objects.
  static StatementCacheRegistry& GetInstance() {
    static auto* const registry = new StatementCacheRegistry();
    return *registry;
  }

  // Requires `mutex`.
  void UpdateShare() {
    share_bytes = std::clamp(total_limit_bytes / std::max<size_t>(caches.size(), 1),
                             kMinimumCacheShareBytes, kMaximumCacheShareBytes);
  }

  std::mutex mutex;
  std::set<ThreadStatementCache*> caches;
  size_t total_limit_bytes = SIZE_MAX;
  std::atomic<size_t> share_bytes = kMaximumCacheShareBytes;
};

}  // namespace

ThreadStatementCache::ThreadStatementCache() {
  auto& registry = StatementCacheRegistry::GetInstance();
  const std::lock_guard lock(registry.mutex);
  registry.caches.insert(this);
  registry.UpdateShare();
}

ThreadStatementCache::~ThreadStatementCache() {
  auto& registry = StatementCacheRegistry::GetInstance();
  const std::lock_guard lock(registry.mutex);
  registry.caches.erase(this);
  registry.UpdateShare();
}

void ThreadStatementCache::SetTotalLimit(size_t limit_bytes) {
  auto& registry = StatementCacheRegistry::GetInstance();
  const std::lock_guard lock(registry.mutex);
  registry.total_limit_bytes = limit_bytes;
  registry.UpdateShare();
  // A loop outlives the cache of its thread, and runs no task after that cache's destruction.
  for (ThreadStatementCache* cache : registry.caches) {
    if (cache->loop_ != nullptr && cache->size_bytes_ > registry.share_bytes)
      cache->loop_->Post([cache] { cache->EvictEntries(); });
  }
}

const std::string& ThreadStatementCache::MakeKey(char kind, std::string_view text,
                                                 std::span<const Type> types) {
  key_.assign(1, kind);
  AppendLengthPrefixed(key_, text);
  for (const Type& type : types) {
    key_.push_back(static_cast<char>(type.id));
    AppendVarint(key_, type.descriptor ? GetTypeOid(type) : 0);
  }
  return key_;
}

std::optional<ParsedStatementPointer> ThreadStatementCache::Find(const std::string& key) {
  if (const auto entry = new_generation_.entries.find(key); entry != new_generation_.entries.end())
    return entry->second.statement;
  const auto old_entry = old_generation_.entries.extract(key);
  if (old_entry.empty()) return std::nullopt;
  Insert(key, old_entry.mapped().statement, old_entry.mapped().tree_size_bytes);
  return old_entry.mapped().statement;
}

void ThreadStatementCache::Insert(const std::string& key, const ParsedStatementPointer& statement,
                                  size_t tree_size_bytes) {
  if (statement) statement->MarkCached();
  const auto entry =
      new_generation_.entries.insert_or_assign(key, Entry{statement, tree_size_bytes}).first;
  AddCharge(sizeof(*entry) + key.size() + tree_size_bytes +
            (statement ? statement->GetPlanSizeBytes() : 0));
}

void ThreadStatementCache::AddCharge(size_t size_bytes) {
  new_generation_.size_bytes += size_bytes;
  EvictEntries();
}

void ThreadStatementCache::EvictEntries() {
  const size_t share_bytes = StatementCacheRegistry::GetInstance().share_bytes;
  if (new_generation_.size_bytes > share_bytes / 2)
    old_generation_ = std::exchange(new_generation_, {});
  if (old_generation_.size_bytes + new_generation_.size_bytes > share_bytes) old_generation_ = {};
  size_bytes_ = old_generation_.size_bytes + new_generation_.size_bytes;
}

}  // namespace tallydb::sql

#include "sql/catalog/catalog_cache.h"

#include <atomic>
#include <functional>
#include <optional>

#include "base/fiber.h"
#include "sql/catalog/catalog_codec.h"
#include "transaction/connection_registry.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumCachedVersionCount = 4;
// One session can be refused memory because of its own usage. After this many refused loads, their
// waiters fail too, instead of waiting for memory one after another.
constexpr int kMaximumRefusedLoadCount = 3;

}  // namespace

struct CatalogCache::PendingLoad {
  std::vector<std::function<void()>> signal_callbacks;  // Guarded by mutex_.
  std::optional<EntryResult> result;                    // Set before is_finished.
  std::atomic<bool> is_finished = false;
};

Result<CatalogVersion> CatalogCache::GetCatalog(StatementScope& statement, ReadScope scope) {
  LogIndex version = statement.GetConnection().GetLatestCatalogVersion();
  GroupFormat format = statement.GetConnection().GetGroupFormat();
  if (scope == ReadScope::kStatement) {
    ASSIGN_OR_RETURN(version, statement.GetReader().GetCatalogVersion());
    const auto* snapshot = statement.GetReader().FindSnapshot();
    if (snapshot != nullptr &&
        (!statement.GetConnection().IsOnPrimary() || snapshot->catalog_index == version))
      format = snapshot->group_format;
  }
  const auto make_result = [&](const std::shared_ptr<const Entry>& entry) {
    return CatalogVersion{version, {entry, &entry->catalog}, entry->stored_size_bytes};
  };
  {
    const std::lock_guard lock(mutex_);
    if (const auto entry = entries_.find({version, format}); entry != entries_.end())
      return make_result(entry->second);
  }
  ASSIGN_OR_RETURN(const auto cursor, statement.GetReader().ScanCatalog(scope, version));
  const Key key{version, format};
  // A wait outside a fiber could block the event loop of the session that loads the entry.
  ASSIGN_OR_RETURN(const auto entry, IsInFiber() ? LoadEntryOnce(statement, key, *cursor)
                                                 : FindOrLoadEntry(key, *cursor));
  return make_result(entry);
}

CatalogCache::EntryResult CatalogCache::LoadEntryOnce(StatementScope& statement, const Key& key,
                                                      RowCursor& cursor) {
  std::unique_lock lock(mutex_);
  for (int refused_load_count = 0; pending_loads_.contains(key);) {
    const std::shared_ptr<PendingLoad> load = pending_loads_.at(key);
    load->signal_callbacks.emplace_back(
        [shared = statement.GetConnection().GetShared()] { shared->GetWaiter().Signal(); });
    lock.unlock();
    RETURN_IF_ERROR(statement.GetWaiter().WaitUntil([&] { return load->is_finished.load(); }));
    const EntryResult& result = *load->result;
    if (result.IsOk() || (result.GetStatus().GetCode() == StatusCode::kOutOfMemory &&
                          ++refused_load_count == kMaximumRefusedLoadCount)) {
      return result;
    }
    lock.lock();
  }
  const auto load = std::make_shared<PendingLoad>();
  pending_loads_.emplace(key, load);
  lock.unlock();
  load->result.emplace(FindOrLoadEntry(key, cursor));
  lock.lock();
  pending_loads_.erase(key);
  const auto signal_callbacks = std::move(load->signal_callbacks);
  lock.unlock();
  load->is_finished = true;
  for (const auto& signal_waiter : signal_callbacks) signal_waiter();
  return *load->result;
}

CatalogCache::EntryResult CatalogCache::FindOrLoadEntry(const Key& key, RowCursor& cursor) {
  std::shared_ptr<const Entry> previous;
  {
    const std::lock_guard lock(mutex_);
    if (const auto entry = entries_.find(key); entry != entries_.end()) return entry->second;
    previous = entries_.empty() ? std::make_shared<Entry>() : entries_.rbegin()->second;
  }
  ASSIGN_OR_RETURN(const auto entry, LoadEntry(cursor, *previous, key.second));
  const std::lock_guard lock(mutex_);
  std::shared_ptr<const Entry> result = entries_.try_emplace(key, entry).first->second;
  if (entries_.size() > kMaximumCachedVersionCount) entries_.erase(entries_.begin());
  return result;
}

Result<std::shared_ptr<const CatalogCache::Entry>> CatalogCache::LoadEntry(RowCursor& cursor,
                                                                           const Entry& previous,
                                                                           GroupFormat format) {
  bool has_version1_origin = format == GroupFormat::kVersion1;
  auto entry = std::make_shared<Entry>(Entry{previous.catalog});
  std::vector<CatalogObject> changed_objects;
  auto old_row = previous.rows.begin();
  for (;;) {
    ASSIGN_OR_RETURN(const bool has_row, cursor.Advance());
    if (!has_row) break;
    entry->stored_size_bytes += cursor.GetValue().size();
    ASSIGN_OR_RETURN(const ObjectId id, DecodeCatalogKey(cursor.GetKey()));
    if (id == kDatabaseObjectId) {  // The first row.
      ASSIGN_OR_RETURN(has_version1_origin, HasVersion1Origin(cursor.GetValue(), format));
    }
    const auto is_unchanged = [&] {
      return old_row->first == id && *old_row->second == cursor.GetValue() &&
             has_version1_origin == previous.catalog.GetDatabase().has_version1_expressions;
    };
    for (; old_row != previous.rows.end() && old_row->first <= id && !is_unchanged(); ++old_row) {
      entry->catalog.Remove(old_row->first);
    }
    if (old_row != previous.rows.end() && old_row->first == id) {
      entry->rows.push_back(*old_row++);
      continue;
    }
    ASSIGN_OR_RETURN(changed_objects.emplace_back(),
                     DecodeCatalogObject(cursor.GetValue(), has_version1_origin));
    entry->rows.emplace_back(id, std::make_shared<std::string>(cursor.GetValue()));
  }
  for (; old_row != previous.rows.end(); ++old_row) entry->catalog.Remove(old_row->first);
  // After every removal, because objects can have exchanged names.
  for (CatalogObject& object : changed_objects) entry->catalog.Put(std::move(object));
  entry->catalog.TakeReplacedObjects();
  for (const auto& [id, object] : entry->catalog.GetObjects())
    entry->stored_size_bytes += GetUnencodedSizeBytes(*object);
  return entry;
}

}  // namespace tallydb::sql

#include "sql/catalog/catalog_cache.h"

#include "sql/catalog/catalog_codec.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumCachedVersionCount = 4;

}  // namespace

Result<CatalogVersion> CatalogCache::GetCatalog(StatementScope& statement, ReadScope scope) {
  LogIndex version = statement.GetConnection().GetLatestCatalogVersion();
  GroupFormat format = statement.GetConnection().GetGroupFormat();
  if (scope == ReadScope::kStatement) {
    ASSIGN_OR_RETURN(version, statement.GetCatalogVersion());
    if (!statement.GetConnection().IsOnPrimary() && statement.FindSnapshot() != nullptr)
      format = statement.FindSnapshot()->group_format;
  }
  const auto make_result = [&](const std::shared_ptr<const Entry>& entry) {
    return CatalogVersion{version, {entry, &entry->catalog}};
  };
  std::shared_ptr<const Entry> previous;
  {
    const std::lock_guard lock(mutex_);
    if (const auto entry = entries_.find({version, format}); entry != entries_.end())
      return make_result(entry->second);
    previous = entries_.empty() ? std::make_shared<Entry>() : entries_.rbegin()->second;
  }
  ASSIGN_OR_RETURN(const auto cursor, statement.ScanCatalog(scope, version));
  ASSIGN_OR_RETURN(const auto entry, LoadEntry(*cursor, *previous, format));
  const std::lock_guard lock(mutex_);
  CatalogVersion result = make_result(entries_.try_emplace({version, format}, entry).first->second);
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
    ASSIGN_OR_RETURN(const ObjectId id, DecodeCatalogKey(cursor.GetKey()));
    if (id == kDatabaseObjectId) {  // The first row.
      ASSIGN_OR_RETURN(has_version1_origin, HasVersion1Origin(cursor.GetValue(), format));
    }
    const auto is_unchanged = [&] {
      return old_row->first == id && *old_row->second == cursor.GetValue() &&
             has_version1_origin == previous.catalog.GetDatabase().has_version1_origin;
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
  return entry;
}

}  // namespace tallydb::sql

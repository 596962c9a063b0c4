#include "sql/catalog/catalog_cache.h"

#include "sql/catalog/catalog_codec.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumCachedVersionCount = 4;

}  // namespace

Result<CatalogVersion> CatalogCache::GetCatalog(Transaction& transaction, ReadScope scope) {
  LogIndex version = transaction.GetLatestCatalogVersion();
  if (scope == ReadScope::kStatement) {
    ASSIGN_OR_RETURN(version, transaction.GetCatalogVersion());
  }
  {
    const std::lock_guard lock(mutex_);
    if (const auto entry = catalogs_.find(version); entry != catalogs_.end()) {
      return CatalogVersion{version, entry->second};
    }
  }

  auto catalog = std::make_shared<Catalog>();
  ASSIGN_OR_RETURN(const auto cursor, transaction.ScanCatalog(scope, version));
  for (;;) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) break;
    ASSIGN_OR_RETURN(CatalogObject object, DecodeCatalogObject(cursor->GetValue()));
    std::visit([&](auto& fields) { catalog->Put(std::move(fields)); }, object);
  }

  const std::lock_guard lock(mutex_);
  CatalogVersion result{version, catalogs_.try_emplace(version, std::move(catalog)).first->second};
  if (catalogs_.size() > kMaximumCachedVersionCount) catalogs_.erase(catalogs_.begin());
  return result;
}

}  // namespace tallydb::sql

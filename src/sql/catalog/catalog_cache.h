#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/catalog/identifier_pool.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

struct CatalogVersion {
  LogIndex version{};
  std::shared_ptr<const Catalog> catalog;
  size_t stored_size_bytes = 0;
};

// The decoded catalogs of the most recent versions, shared by the sessions of a node. Equal
// versions have the same Catalog object, so a pointer comparison validates a plan. Thread-safe.
class CatalogCache {
 public:
  // Returns the committed catalog of the statement's snapshot (kStatement) or the newest one.
  Result<CatalogVersion> GetCatalog(StatementScope& statement, ReadScope scope);
  IdentifierPool& GetIdentifierPool() { return identifier_pool_; }

 private:
  struct Entry {
    Catalog catalog;
    // The stored rows, in key order. The next version decodes only those that differ.
    std::vector<std::pair<ObjectId, std::shared_ptr<const std::string>>> rows;
    size_t stored_size_bytes = 0;
  };

  // The group format is part of the key because it affects HasVersion1Origin.
  using Key = std::pair<LogIndex, GroupFormat>;
  using EntryResult = Result<std::shared_ptr<const Entry>>;
  struct PendingLoad;

  // `cursor` scans the version of `key`. The first waits if another session is loading `key`.
  EntryResult LoadEntryOnce(StatementScope& statement, const Key& key, RowCursor& cursor);
  EntryResult FindOrLoadEntry(const Key& key, RowCursor& cursor);
  static Result<std::shared_ptr<const Entry>> LoadEntry(RowCursor& cursor, const Entry& previous,
                                                        GroupFormat format);

  IdentifierPool identifier_pool_;
  std::mutex mutex_;
  absl::btree_map<Key, std::shared_ptr<const Entry>> entries_;
  absl::btree_map<Key, std::shared_ptr<PendingLoad>> pending_loads_;
};

}  // namespace tallydb::sql

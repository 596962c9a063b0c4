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
  };

  static Result<std::shared_ptr<const Entry>> LoadEntry(RowCursor& cursor, const Entry& previous,
                                                        GroupFormat format);

  IdentifierPool identifier_pool_;
  std::mutex mutex_;
  // The group format is part of the key because it affects has_version1_origin.
  absl::btree_map<std::pair<LogIndex, GroupFormat>, std::shared_ptr<const Entry>> entries_;
};

}  // namespace tallydb::sql

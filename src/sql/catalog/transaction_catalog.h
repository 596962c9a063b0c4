#pragma once

#include <map>
#include <memory>
#include <vector>

#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/catalog_codec.h"

namespace tallydb::sql {

// The catalog as one session sees it: a committed version plus the changes of the open transaction.
// The changes stay in memory until WriteChanges. Whoever changes an object holds a lock on it that
// excludes other changes until publication, so the changes apply to any later committed version.
class TransactionCatalog {
 public:
  struct Changes {
    std::map<ObjectId, std::shared_ptr<const CatalogObject>> objects;  // Null if removed.
    std::vector<KeyspaceId> dropped_keyspaces;
    std::vector<ObjectId> dropped_counter_ids;

    bool operator==(const Changes&) const = default;
  };

  TransactionCatalog(CatalogCache& cache, Transaction& transaction)
      : cache_(cache), transaction_(transaction) {}

  // Requires an earlier RefreshCatalog. References to the Catalog and to its objects stay valid,
  // although they can become stale, until ReleaseStaleObjects. Put and Remove invalidate its
  // iterators.
  const std::shared_ptr<const Catalog>& Get() const { return catalog_; }
  void ReleaseStaleObjects() { stale_objects_.clear(); }

  // Moves to the newest committed version. Call it again after each wait for a table lock.
  Status RefreshCatalog() {
    if (catalog_ && transaction_.GetLatestCatalogVersion() == committed_.version) return {};
    return Load(ReadScope::kLatest);
  }
  // Like RefreshCatalog, but a replica, which takes no locks, moves to the statement's snapshot.
  Status RefreshForStatement();

  // Fails with kSerializationFailure if the transaction's snapshot is older than a keyspace of the
  // table, so that a read of that keyspace would miss rows.
  Status CheckSnapshotCoversTable(ObjectId table_id);

  // Each adds or replaces an object. Keyspaces and counters that only the replaced or removed
  // definition used are dropped at commit.
  void Put(CatalogObject object);
  void Remove(ObjectId id);

  const Changes& GetChanges() const { return changes_; }
  void RestoreChanges(const Changes& changes);
  // Call immediately before Commit or Prepare.
  Status WriteChanges();
  // Call when the transaction has ended.
  void DiscardChanges() {
    if (!changes_.objects.empty()) RestoreChanges({});
  }

 private:
  Status Load(ReadScope scope);
  void ChangeObject(ObjectId id, std::shared_ptr<const CatalogObject> object);
  void MergeChanges();

  CatalogCache& cache_;
  Transaction& transaction_;
  CatalogVersion committed_;
  CatalogVersion snapshot_;  // The last one that CheckSnapshotCoversTable needed.
  Changes changes_;
  std::shared_ptr<const Catalog> catalog_;
  std::vector<std::shared_ptr<const void>> stale_objects_;
};

}  // namespace tallydb::sql

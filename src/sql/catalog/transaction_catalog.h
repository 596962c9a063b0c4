#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/catalog_codec.h"
#include "sql/catalog/latest_access.h"

namespace tallydb::sql {

// The catalog as one session sees it: a committed version plus the changes of the open transaction.
// The changes stay in memory until WriteChanges. Whoever changes an object holds a lock on it that
// excludes other changes until publication, so the changes apply to any later committed version.
// The exception is CREATE INDEX: the indexes that others commit are merged into a changed table.
class TransactionCatalog {
 public:
  struct Changes {
    std::map<ObjectId, std::shared_ptr<const CatalogObject>> objects;  // Null if removed.
    // By changed table: the committed indexes that its new definition accounts for.
    std::map<ObjectId, std::set<ObjectId>> known_index_ids;
    std::vector<KeyspaceId> dropped_keyspaces;
    std::vector<ObjectId> dropped_counter_ids;
    DroppedObjects dropped_objects;
    std::set<ObjectId> unlisted_ids;    // Changed since the last ListChangedDefinitions.
    bool can_outdate_bindings = false;  // An object has changed since MarkBindingsCurrent.

    bool operator==(const Changes&) const = default;
  };

  // What the session's search path is resolved from.
  struct NameSettings {
    std::string_view search_path;
    ObjectId role_id;
    bool refuses_policies;
    const NameTrust& name_trust;
  };

  // The identifier is the same for every temporary schema that one session creates.
  struct TemporarySchema {
    ObjectId id = kNoObjectId;
    bool is_committed = false;

    bool operator==(const TemporarySchema&) const = default;
  };

  TransactionCatalog(
      CatalogCache& cache, TransactionConnection& connection,
      std::function<NameSettings()> get_name_settings =
          [] {
            static const NameTrust kNoRestriction;
            return NameSettings{kPublicSchemaName, kBootstrapRoleId, false, kNoRestriction};
          })
      : cache_(cache), connection_(connection), get_name_settings_(std::move(get_name_settings)) {}
  TransactionCatalog(const TransactionCatalog&) = delete;
  ~TransactionCatalog() { GetIdentifierPool().ReplaceSessionId(temporary_schema_.id, kNoObjectId); }

  // Requires an earlier RefreshCatalog. References to the Catalog and to its objects stay valid,
  // although they can become stale, until ReleaseStaleObjects. Put and Remove invalidate its
  // iterators. The catalog has the search path of the current NameSettings, and sessions with equal
  // versions and paths get the same pointer.
  const std::shared_ptr<const Catalog>& Get() {
    const NameSettings settings = get_name_settings_();
    if (!path_source_.Matches(settings)) [[unlikely]]
      ApplyNameSettings(settings);
    return catalog_;
  }
  // The version to which Get has applied the changes of the transaction.
  const std::shared_ptr<const Catalog>& GetCommitted() const { return committed_.catalog; }
  void ReleaseStaleObjects() {
    stale_catalogs_.clear();
    stale_objects_.clear();
  }
  bool HasStaleCatalogs() const { return !stale_catalogs_.empty(); }
  // Invalidates references to stale Catalogs and to their indexes, but not those to their objects.
  void ReleaseStaleCatalogs();
  // Invalidates references to the definitions of object `id` that Put has replaced.
  void ReleaseStaleDefinitions(ObjectId id) { stale_objects_.erase(id); }

  // Moves to the newest committed version. Call it again after each wait for a table lock.
  Status RefreshCatalog() {
    if (catalog_ && connection_.GetLatestCatalogVersion() == committed_.version) return {};
    StatementScope statement(connection_);
    return Load(statement, ReadScope::kLatest);
  }
  // Like RefreshCatalog, but a replica, which takes no locks, moves to the statement's snapshot.
  // It keeps the latest roles, owners and grants.
  Status RefreshForStatement(StatementScope& statement);
  // Returns null unless RefreshForStatement has moved to a catalog that is not the latest.
  const LatestAccess* FindLatestAccess() const {
    const bool is_outdated = outdated_.merged && outdated_.snapshot.version == committed_.version;
    return is_outdated ? &outdated_.access : nullptr;
  }

  // Returns the newest committed version without moving to it.
  Result<CatalogVersion> ReadLatestVersion() {
    StatementScope statement(connection_);
    return cache_.GetCatalog(statement, ReadScope::kLatest);
  }
  // Returns the committed catalog of the statement's snapshot, until the next call. Returns null if
  // that is the current version.
  Result<const Catalog*> FindOlderCatalog(StatementScope& statement);
  // A keyspace that is newer than the statement's snapshot lacks rows in it. Fails with
  // kSerializationFailure for that of the table's rows. For that of an index, replaces the catalog
  // with one in which no plan reads the index.
  Status CheckSnapshotCoversTable(StatementScope& statement, ObjectId table_id);

  // Each adds or replaces an object. Keyspaces and counters that only the replaced or removed
  // definition used are dropped at commit.
  void Put(CatalogObject object);
  void Remove(ObjectId id);

  // Call after DDL. A statement that does not see these writes must not read a new index.
  void SetSchemaWriteCount(uint64_t write_count);
  // The running DDL statement copies the rows of a table to `keyspace`.
  void RecordRewrite(KeyspaceId keyspace) { rewrite_write_counts_[keyspace] = 0; }

  // True if the transaction has created, truncated or rewritten `table`.
  bool HasUncommittedKeyspace(const Table& table) const {
    const Table* committed_table = committed_.catalog->FindTable(table.id);
    return committed_table == nullptr || committed_table->keyspace != table.keyspace;
  }

  // GetIdentifierPool, TryAddAllocatedId and AddReusableKeyspace serve IdentifierAllocator.
  IdentifierPool& GetIdentifierPool() { return cache_.GetIdentifierPool(); }
  // Returns false if the transaction has already allocated `id`.
  bool TryAddAllocatedId(ObjectId id) { return allocated_ids_.insert(id).second; }
  // `keyspace` returns to the pool at the end of the transaction, unless WriteChanges names it.
  void AddReusableKeyspace(KeyspaceId keyspace) {
    reusable_keyspaces_[keyspace] = connection_.GetEpoch();
  }

  const TemporarySchema& GetTemporarySchema() const { return temporary_schema_; }
  void SetTemporarySchema(TemporarySchema schema) {
    GetIdentifierPool().ReplaceSessionId(temporary_schema_.id, schema.id);
    if (std::exchange(temporary_schema_, schema) != schema) ForgetSearchPaths();
  }

  const Changes& GetChanges() const { return changes_; }
  void MarkBindingsCurrent() { changes_.can_outdate_bindings = false; }
  void RestoreChanges(const Changes& changes);
  // Fails with kOutOfMemory if the changes enlarge the permanent objects beyond `limit_bytes`, or
  // the temporary ones beyond half of it. `is_superuser` skips the first check, for restores.
  Status CheckStoredSize(size_t limit_bytes, bool is_superuser) const;
  // Call before adding a change to the transaction's change list, whose readers need the catalog.
  Status ListChangedDefinitions();
  // Call immediately before Commit or Prepare.
  Status WriteChanges(const StatementOptions& options = {});
  // Call when the transaction has ended.
  void DiscardChanges() {
    schema_write_count_ = 0;
    rewrite_write_counts_.clear();
    if (outdated_.merged) outdated_ = {};
    if (!allocated_ids_.empty() || !reusable_keyspaces_.empty()) ReleaseIdentifiers();
    if (changes_.objects.empty() && hidden_index_ids_.empty()) return;
    changes_ = {};
    hidden_index_ids_.clear();
    compared_partition_versions_.clear();
    MergeChanges();
  }

 private:
  struct PathSource {
    std::string search_path;
    ObjectId role_id = kNoObjectId;  // No role if the path must be resolved again.

    bool refuses_policies = false;
    NameTrust name_trust;

    bool Matches(const NameSettings& settings) const {
      return refuses_policies == settings.refuses_policies && role_id == settings.role_id &&
             search_path == settings.search_path && name_trust == settings.name_trust;
    }
  };

  // A replica's snapshot whose catalog is not the latest.
  struct OutdatedSnapshot {
    CatalogVersion snapshot;
    CatalogVersion latest;
    LatestAccess access;
    std::shared_ptr<const Catalog> merged;  // From ApplyLatestAccess.
  };

  void ApplyNameSettings(const NameSettings& settings);
  void ForgetSearchPaths();
  void AddStaleCatalog(std::shared_ptr<const Catalog> catalog);
  Status Load(StatementScope& statement, ReadScope scope);
  // Call before `new_object`, which can be null, replaces object `id`.
  void RecordDroppedObjects(ObjectId id, const CatalogObject* new_object);
  void ChangeObject(ObjectId id, std::shared_ptr<const CatalogObject> object);
  void AdoptCommittedIndexes();
  void MergeChanges();
  void ReleaseIdentifiers();
  // `old_table` can be null.
  // These return true if they have hidden an index, which then needs MergeChanges.
  bool HideNewIndexes(const Table* old_table, const Table& new_table);
  bool HideNewPartitionIndexes(const Catalog& old_catalog, const Table& table);

  CatalogCache& cache_;
  TransactionConnection& connection_;
  const std::function<NameSettings()> get_name_settings_;
  CatalogVersion committed_;
  CatalogVersion snapshot_;  // The last one that CheckSnapshotCoversTable needed.
  OutdatedSnapshot outdated_;
  Changes changes_;
  // A rollback to a savepoint does not restore these two.
  absl::btree_set<ObjectId> allocated_ids_;
  std::map<KeyspaceId, Epoch> reusable_keyspaces_;
  TemporarySchema temporary_schema_;
  uint64_t schema_write_count_ = 0;
  // The write count at the end of the statement that has filled each keyspace; zero until then.
  std::map<KeyspaceId, uint64_t> rewrite_write_counts_;
  std::set<ObjectId> hidden_index_ids_;  // From CheckSnapshotCoversTable.
  // By partitioned table: the versions of snapshot_ and committed_ that hidden_index_ids_ covers.
  std::map<ObjectId, std::pair<LogIndex, LogIndex>> compared_partition_versions_;
  std::shared_ptr<const Catalog> catalog_;
  PathSource path_source_;  // Of `catalog_`.
  // The same objects with recent other paths, between which a function with a SET clause switches.
  std::vector<std::pair<PathSource, std::shared_ptr<const Catalog>>> other_paths_;
  std::vector<std::shared_ptr<const Catalog>> stale_catalogs_;
  // By the object whose change has replaced them.
  std::map<ObjectId, std::set<std::shared_ptr<const void>>> stale_objects_;
};

}  // namespace tallydb::sql

#include "sql/catalog/transaction_catalog.h"

#include <algorithm>
#include <set>

#include "sql/catalog/search_path.h"
#include "sql/catalog/sequence_allocator.h"

namespace tallydb::sql {
namespace {

// `table` can be null.
std::set<KeyspaceId> ListKeyspaces(const Table* table, bool should_include_invalid_indexes) {
  if (table == nullptr || !table->IsStored()) return {};
  std::set<KeyspaceId> keyspaces = {table->keyspace};
  for (const Index& index : table->indexes) {
    if (index.is_valid || should_include_invalid_indexes) keyspaces.insert(index.keyspace);
  }
  return keyspaces;
}

// Returns whether `new_table`, which can be null, names the stored rows of `old_table` as it does.
bool DescribesOldRows(const Table& old_table, const Table* new_table) {
  return new_table != nullptr && new_table->FormatStreamName() == old_table.FormatStreamName() &&
         new_table->has_former_key == old_table.has_former_key &&
         std::ranges::includes(ListKeyspaces(new_table, true), ListKeyspaces(&old_table, true)) &&
         std::ranges::equal(old_table.columns, new_table->columns, {}, &Column::name,
                            &Column::name);
}

// `object` is null for a deletion.
void AppendDefinition(std::string& mutation_list, ObjectId id, const CatalogObject* object) {
  AppendMutation(mutation_list, {object ? MutationType::kPut : MutationType::kDelete,
                                 MakeCatalogKey(id), object ? EncodeCatalogObject(*object) : ""});
}

}  // namespace

Status TransactionCatalog::RefreshForStatement(StatementScope& statement) {
  if (connection_.IsOnPrimary()) return RefreshCatalog();
  ASSIGN_OR_RETURN(const LogIndex version, statement.GetReader().GetCatalogVersion());
  const bool has_version = catalog_ && version == committed_.version;
  if (connection_.GetLatestCatalogVersion() == version)
    return has_version ? MakeOkStatus() : Load(statement, ReadScope::kStatement);
  const bool is_cached = outdated_.merged && outdated_.snapshot.version == version;
  if (!is_cached || connection_.GetLatestCatalogVersion() != outdated_.latest.version) {
    CatalogVersion snapshot = is_cached ? outdated_.snapshot : committed_;
    if (!is_cached && !has_version) {
      ASSIGN_OR_RETURN(snapshot, cache_.GetCatalog(statement, ReadScope::kStatement));
    }
    ASSIGN_OR_RETURN(const CatalogVersion latest, ReadLatestVersion());
    ASSIGN_OR_RETURN(const auto view, connection_.GetPublishedView());
    ASSIGN_OR_RETURN(LatestAccess access,
                     LoadLatestAccess(*snapshot.catalog, *latest.catalog, *view->snapshot));
    auto merged = ApplyLatestAccess(snapshot.catalog, access);
    outdated_ = {snapshot, latest, std::move(access), std::move(merged)};
  } else if (has_version) {
    return {};
  }
  committed_ = outdated_.snapshot;
  MergeChanges();
  return {};
}

void TransactionCatalog::SetSchemaWriteCount(uint64_t write_count) {
  schema_write_count_ = write_count;
  for (auto& [keyspace, rewrite_write_count] : rewrite_write_counts_) {
    if (rewrite_write_count == 0) rewrite_write_count = write_count;
  }
}

void TransactionCatalog::ApplyNameSettings(const NameSettings& settings) {
  constexpr size_t kMaximumOtherPathCount = 8;
  if (!catalog_) return;
  for (auto& [source, catalog] : other_paths_) {
    if (!source.Matches(settings)) continue;
    std::swap(source, path_source_);
    return catalog.swap(catalog_);
  }
  if (other_paths_.size() == kMaximumOtherPathCount) ForgetSearchPaths();
  if (path_source_.role_id != kNoObjectId) other_paths_.emplace_back(path_source_, catalog_);
  path_source_ = {std::string(settings.search_path), settings.role_id, settings.refuses_policies,
                  settings.name_trust};
  SearchPath path =
      ResolveSearchPath(*catalog_, settings.search_path, settings.role_id, temporary_schema_.id);
  path.refuses_policies = settings.refuses_policies && catalog_->HasRowSecurity();
  path.name_trust = path_source_.name_trust;
  path.has_lost_temporary_schema = temporary_schema_.is_committed &&
                                   committed_.catalog->FindSchema(temporary_schema_.id) == nullptr;
  if (!changes_.objects.empty() && path == catalog_->GetSearchPath()) return;
  AddStaleCatalog(std::exchange(catalog_, catalog_->ShareWithSearchPath(path)));
}

void TransactionCatalog::ForgetSearchPaths() {
  for (auto& [source, catalog] : other_paths_) AddStaleCatalog(std::move(catalog));
  other_paths_.clear();
  path_source_.role_id = kNoObjectId;
}

void TransactionCatalog::AddStaleCatalog(std::shared_ptr<const Catalog> catalog) {
  // A replica can alternate between two versions for each row of a query.
  constexpr size_t kComparedCatalogCount = 16;
  const auto recent_catalogs =
      std::span(stale_catalogs_).last(std::min(stale_catalogs_.size(), kComparedCatalogCount));
  if (std::ranges::count(recent_catalogs, catalog) == 0)
    stale_catalogs_.push_back(std::move(catalog));
}

void TransactionCatalog::ReleaseStaleCatalogs() {
  const std::vector<std::shared_ptr<const Catalog>> catalogs = std::exchange(stale_catalogs_, {});
  for (size_t index = 0; index < catalogs.size(); ++index) {
    const Catalog& successor = index + 1 < catalogs.size() ? *catalogs[index + 1] : *catalog_;
    if (catalogs[index]->HasSameObjects(successor)) continue;
    for (const auto& [id, object] : catalogs[index]->GetObjects()) {
      if (successor.FindObject(id) != object.get()) stale_objects_[id].insert(object);
    }
  }
}

Status TransactionCatalog::Load(StatementScope& statement, ReadScope scope) {
  ASSIGN_OR_RETURN(committed_, cache_.GetCatalog(statement, scope));
  MergeChanges();
  return MakeOkStatus();
}

Result<const Catalog*> TransactionCatalog::FindOlderCatalog(StatementScope& statement) {
  ASSIGN_OR_RETURN(const LogIndex version, statement.GetReader().GetCatalogVersion());
  if (version == committed_.version) {
    const bool has_newer_access =
        FindLatestAccess() != nullptr && outdated_.merged != committed_.catalog;
    return has_newer_access ? committed_.catalog.get() : nullptr;
  }
  if (!snapshot_.catalog || snapshot_.version != version) {
    ASSIGN_OR_RETURN(snapshot_, cache_.GetCatalog(statement, ReadScope::kStatement));
  }
  return snapshot_.catalog.get();
}

bool TransactionCatalog::HideNewIndexes(const Table* old_table, const Table& new_table) {
  const std::set<KeyspaceId> old_keyspaces = ListKeyspaces(old_table, false);
  const size_t hidden_count = hidden_index_ids_.size();
  for (const Index& index : new_table.indexes) {
    if (!old_keyspaces.contains(index.keyspace)) hidden_index_ids_.insert(index.id);
  }
  return hidden_index_ids_.size() > hidden_count;
}

// The plan is that of the partitioned table, and precedes the scan of a partition.
bool TransactionCatalog::HideNewPartitionIndexes(const Catalog& old_catalog, const Table& table) {
  if (!table.IsPartitioned() || &old_catalog == committed_.catalog.get()) return false;
  const std::pair versions(snapshot_.version, committed_.version);
  if (std::exchange(compared_partition_versions_[table.id], versions) == versions) return false;
  bool has_new_index = false;
  for (const Table* partition : committed_.catalog->GetPartitions(table.id).ListAll()) {
    const Table* old_partition = old_catalog.FindTable(partition->id);
    if (old_partition != nullptr && old_partition != partition &&
        old_partition->keyspace == partition->keyspace)
      has_new_index |= HideNewIndexes(old_partition, *partition);
  }
  return has_new_index;
}

Status TransactionCatalog::CheckSnapshotCoversTable(StatementScope& statement, ObjectId table_id) {
  if (statement.GetVisibleWriteCount() < schema_write_count_) {
    if (const Table* table = catalog_->FindTable(table_id)) {
      const auto rewrite = rewrite_write_counts_.find(table->keyspace);
      if (rewrite != rewrite_write_counts_.end() &&
          statement.GetVisibleWriteCount() < rewrite->second)
        return MakeError(StatusCode::kFeatureNotSupported,
                         "cannot read table \"{}\" in a cursor or statement that began before this "
                         "transaction rewrote the table",
                         table->name);
      if (HideNewIndexes(committed_.catalog->FindTable(table_id), *table)) MergeChanges();
    }
  }
  ASSIGN_OR_RETURN(const Catalog* old_catalog, FindOlderCatalog(statement));
  if (old_catalog == nullptr) return MakeOkStatus();
  const Table* old_table = old_catalog->FindTable(table_id);
  const Table* new_table = committed_.catalog->FindTable(table_id);
  if (old_table == nullptr || new_table == nullptr) return MakeOkStatus();
  if (old_table->keyspace == new_table->keyspace) {
    const bool has_new_index = HideNewIndexes(old_table, *new_table);
    if (HideNewPartitionIndexes(*old_catalog, *new_table) || has_new_index) MergeChanges();
    return MakeOkStatus();
  }
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to concurrent DDL on table \"{}\"",
                   old_table->name);
}

void TransactionCatalog::Put(CatalogObject object) {
  const ObjectId id = GetObjectId(object);
  if (const Table* table = std::get_if<Table>(&object); table && table->HasMisplacedPrimaryKey()) {
    const Table* old_table = catalog_->FindTable(id);
    CHECK(old_table != nullptr && old_table->HasMisplacedPrimaryKey(),
          "the primary key must have the keyspace of its table: table_id={}", id);
  }
  ChangeObject(id, std::make_shared<const CatalogObject>(std::move(object)));
}

void TransactionCatalog::Remove(ObjectId id) { ChangeObject(id, nullptr); }

void TransactionCatalog::RecordDroppedObjects(ObjectId id, const CatalogObject* new_object) {
  const CatalogObject* committed_object = committed_.catalog->FindObject(id);
  if (committed_object != nullptr && catalog_->FindObject(id) != nullptr &&
      !IsTemporaryObject(*committed_.catalog, *committed_object))
    CollectDroppedObjects(catalog_->GetObjects().at(id), new_object, changes_.dropped_objects);
}

void TransactionCatalog::ChangeObject(ObjectId id, std::shared_ptr<const CatalogObject> object) {
  ForgetSearchPaths();
  RecordDroppedObjects(id, object.get());
  // The database's definition stores the schema "public".
  const auto* database = std::get_if<DatabaseDefinition>(object.get());
  if (database != nullptr && !database->has_public_schema)
    RecordDroppedObjects(kPublicSchemaOid, nullptr);
  const Relation old_relation = catalog_->FindRelation(id);
  // The catalog is modified in place unless it is committed or a plan refers to it.
  if (changes_.objects.empty() || catalog_.use_count() > 1) {
    AddStaleCatalog(catalog_);
    catalog_ = std::make_shared<Catalog>(*catalog_);
  }
  auto& catalog = const_cast<Catalog&>(*catalog_);
  catalog.Remove(id);
  if (object) catalog.Put(*object);
  for (auto& replaced : catalog.TakeReplacedObjects())
    stale_objects_[id].insert(std::move(replaced));
  changes_.objects[id] = std::move(object);
  changes_.unlisted_ids.insert(id);
  changes_.can_outdate_bindings = true;
  if (const Table* committed_table = committed_.catalog->FindTable(id)) {
    std::set<ObjectId>& index_ids = changes_.known_index_ids[id];
    for (const Index& index : committed_table->indexes) index_ids.insert(index.id);
  }
  std::ranges::set_difference(ListKeyspaces(old_relation.table, true),
                              ListKeyspaces(catalog_->FindTable(id), true),
                              std::back_inserter(changes_.dropped_keyspaces));
  const Sequence* new_sequence = catalog_->FindRelation(id).sequence;
  if (old_relation.sequence != nullptr &&
      (new_sequence == nullptr || new_sequence->counter_id != old_relation.sequence->counter_id)) {
    changes_.dropped_counter_ids.push_back(old_relation.sequence->counter_id);
  }
}

void TransactionCatalog::RestoreChanges(const Changes& changes) {
  if (changes_ == changes) return;
  changes_ = changes;
  MergeChanges();
}

void TransactionCatalog::AdoptCommittedIndexes() {
  for (auto& [table_id, index_ids] : changes_.known_index_ids) {
    std::shared_ptr<const CatalogObject>& object = changes_.objects.at(table_id);
    const Table* committed_table = committed_.catalog->FindTable(table_id);
    if (!object || committed_table == nullptr) continue;
    for (const Index& index : committed_table->indexes) {
      if (!index_ids.insert(index.id).second) continue;
      Table table = std::get<Table>(*object);
      table.indexes.insert(std::ranges::upper_bound(table.indexes, index.id, {}, &Index::id),
                           index);
      object = std::make_shared<const CatalogObject>(std::move(table));
    }
  }
}

void TransactionCatalog::MergeChanges() {
  AdoptCommittedIndexes();
  ForgetSearchPaths();
  if (catalog_) AddStaleCatalog(std::move(catalog_));
  catalog_ = FindLatestAccess() != nullptr ? outdated_.merged : committed_.catalog;
  if (changes_.objects.empty() && hidden_index_ids_.empty()) return;
  auto merged = std::make_shared<Catalog>(*catalog_);
  // Removing first keeps the name index right when objects have exchanged names.
  for (const auto& [id, object] : changes_.objects) merged->Remove(id);
  for (const auto& [id, object] : changes_.objects) {
    if (object) merged->Put(*object);
  }
  for (const ObjectId index_id : hidden_index_ids_) {
    const Relation relation = merged->FindRelation(index_id);
    if (!relation.Exists()) continue;
    Table table = *relation.table;
    table.GetMutableIndex(index_id).is_newer_than_snapshot = true;
    merged->Put(std::move(table));
  }
  merged->TakeReplacedObjects();
  catalog_ = std::move(merged);
}

void TransactionCatalog::ReleaseIdentifiers() {
  allocated_ids_.clear();
  for (const auto& [keyspace, epoch] : std::exchange(reusable_keyspaces_, {}))
    GetIdentifierPool().AddUnusedKeyspace(keyspace, epoch);
}

Status TransactionCatalog::CheckStoredSize(size_t limit_bytes, bool is_superuser) const {
  // A full catalog must not prevent changes such as a new password, role or index.
  constexpr int64_t kExemptGrowthBytes = 4 << 10;
  struct StoredSize {
    static int64_t GetObjectBytes(const CatalogObject& object) {
      return static_cast<int64_t>(EncodeCatalogObject(object).size() +
                                  GetUnencodedSizeBytes(object));
    }
    void AddObject(const Catalog& catalog, const CatalogObject* object) {
      if (object == nullptr) return;
      (IsTemporaryObject(catalog, *object) ? temporary_bytes : permanent_bytes) +=
          GetObjectBytes(*object);
    }
    int64_t GetTotalBytes() const { return permanent_bytes + temporary_bytes; }

    int64_t permanent_bytes = 0;
    int64_t temporary_bytes = 0;
  };
  const auto check_size = [](std::string_view kind, int64_t bytes, size_t maximum_bytes) -> Status {
    if (std::cmp_less_equal(bytes, maximum_bytes)) return {};
    return MakeError(StatusCode::kOutOfMemory,
                     "{} catalog objects of {} bytes exceed the limit of {}", kind, bytes,
                     maximum_bytes)
        .WithHint("Drop unused objects and comments, or raise memory_budget_mb.");
  };
  const size_t temporary_limit_bytes = limit_bytes / 2;
  StoredSize added;
  for (const auto& [id, object] : changes_.objects) added.AddObject(*catalog_, object.get());
  int64_t size_bytes = static_cast<int64_t>(committed_.stored_size_bytes) + added.GetTotalBytes();
  if (std::cmp_less_equal(size_bytes, temporary_limit_bytes)) return {};
  StoredSize removed;
  for (const auto& [id, object] : changes_.objects)
    removed.AddObject(*committed_.catalog, committed_.catalog->FindObject(id));
  size_bytes -= removed.GetTotalBytes();
  int64_t temporary_bytes = 0;
  for (const auto& [id, object] : catalog_->GetObjects()) {
    if (IsTemporaryObject(*catalog_, *object))
      temporary_bytes += StoredSize::GetObjectBytes(*object);
  }
  if (added.temporary_bytes > removed.temporary_bytes)
    RETURN_IF_ERROR(check_size("temporary", temporary_bytes, temporary_limit_bytes));
  if (is_superuser || added.permanent_bytes - removed.permanent_bytes <= kExemptGrowthBytes)
    return {};
  return check_size("permanent", size_bytes - temporary_bytes, limit_bytes);
}

Status TransactionCatalog::ListChangedDefinitions() {
  if (changes_.unlisted_ids.empty()) return {};
  std::string definitions;
  for (const ObjectId id : std::exchange(changes_.unlisted_ids, {}))
    AppendDefinition(definitions, id, changes_.objects.at(id).get());
  return connection_.GetTransaction().GetChangeList().AddChange(
      {.type = ChangeType::kCatalog, .new_row = definitions});
}

Status TransactionCatalog::WriteChanges(const StatementOptions& options) {
  if (changes_.objects.empty()) return MakeOkStatus();
  StatementScope statement(connection_);
  RETURN_IF_ERROR(statement.Begin(options));
  std::string unused_value;
  for (const auto& [id, object] : changes_.objects)
    RETURN_IF_ERROR(LockSystemRow(statement, MakeCatalogKey(id), unused_value).GetStatus());
  // The previous holder of such a lock has kept it until its indexes were published.
  RETURN_IF_ERROR(RefreshCatalog());
  std::string catalog_undo;
  for (const auto& [id, object] : changes_.objects) {
    // An object that the transaction has created and dropped must not invalidate any plan.
    if (!object && committed_.catalog->FindObject(id) == nullptr) continue;
    AppendDefinition(catalog_undo, id, committed_.catalog->FindObject(id));
    const std::string key = MakeCatalogKey(id);
    RETURN_IF_ERROR(object ? statement.Put(key, EncodeCatalogObject(*object))
                           : statement.Delete(key));
    for (const KeyspaceId keyspace : ListKeyspaces(catalog_->FindTable(id), true))
      reusable_keyspaces_.erase(keyspace);
    const Table* old_table = committed_.catalog->FindTable(id);
    if (old_table != nullptr && !DescribesOldRows(*old_table, catalog_->FindTable(id))) {
      // The table's exclusive lock has waited for the publication of every write to it.
      ASSIGN_OR_RETURN(const LogIndex last_index, connection_.GetPublishedIndex());
      const std::string history_key = MakeTableHistoryKey(last_index, id);
      RETURN_IF_ERROR(LockSystemRow(statement, history_key, unused_value).GetStatus());
      RETURN_IF_ERROR(statement.Put(history_key, EncodeCatalogObject(*old_table)));
    }
  }
  for (const ObjectId counter_id : changes_.dropped_counter_ids) {
    const std::string key = MakeCounterKey(counter_id);
    RETURN_IF_ERROR(LockSystemRow(statement, key, unused_value).GetStatus());
    RETURN_IF_ERROR(statement.Delete(key));
  }
  if (connection_.GetGroupFormat() >= GroupFormat::kVersion4) {
    RETURN_IF_ERROR(WriteDroppedObjects(statement, changes_.dropped_objects, GetSystemWallTime()));
    // Also without a slot, because one can be created before this transaction commits.
    connection_.GetTransaction().GetChangeList().SetCatalogUndo(std::move(catalog_undo));
  }
  for (const KeyspaceId keyspace : changes_.dropped_keyspaces) {
    reusable_keyspaces_.erase(keyspace);
    RETURN_IF_ERROR(statement.DropKeyspace(keyspace));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql

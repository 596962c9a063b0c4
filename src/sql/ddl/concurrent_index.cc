#include "sql/ddl/concurrent_index.h"

#include <absl/cleanup/cleanup.h>

#include "sql/ddl/drop_statement.h"
#include "sql/ddl/table_editor.h"
#include "sql/executor/index_builds/index_catch_up.h"

namespace tallydb::sql {
namespace {

Status MakeIndexDroppedError() {
  return {StatusCode::kUndefinedObject, "the index was dropped concurrently"};
}

void SetIndexFlag(SchemaEditor& editor, ObjectId index_id, bool Index::*flag, bool value) {
  Table table = *editor.GetCatalog().FindRelation(index_id).table;
  table.GetMutableIndex(index_id).*flag = value;
  editor.Put(std::move(table));
}

// Each step is a transaction, which returns true if the next step can follow.
class ConcurrentBuild {
 public:
  ConcurrentBuild(SchemaEditor& editor, ObjectId table_id, ObjectId index_id,
                  std::string_view command)
      : editor_(editor),
        table_id_(table_id),
        index_id_(index_id),
        keyspace_(editor.GetCatalog().FindRelation(index_id).index->keyspace),
        progress_(*editor.GetEvaluationContext().session,
                  {command, table_id, index_id, "initializing"}) {}

  Status RunSteps() {
    for (const Step step : {&ConcurrentBuild::LoadEntries, &ConcurrentBuild::EnableMaintenance,
                            &ConcurrentBuild::WaitForWriters, &ConcurrentBuild::CatchUp}) {
      for (bool is_done = false; !is_done;) {
        ASSIGN_OR_RETURN(is_done, RunStep(step));
        RETURN_IF_ERROR(editor_.RestartTransaction(/*should_commit=*/true));
      }
    }
    ASSIGN_OR_RETURN(const Relation relation, LockTable());
    return relation.index->is_unmaintained ? MakeIndexDroppedError() : MakeOkStatus();
  }

 private:
  using Step = Result<bool> (ConcurrentBuild::*)(IndexBuilder&);

  Result<Relation> LockTable() {
    return LockIndex(editor_, table_id_, index_id_, TableLockMode::kShareUpdateExclusive);
  }

  Result<bool> RunStep(Step step) {
    ASSIGN_OR_RETURN(const Relation relation, LockTable());
    // TRUNCATE, a rewrite and REINDEX give the index a new keyspace with every entry.
    if (relation.index->keyspace != keyspace_) return true;
    if (changed_entries_ && relation.index->is_unmaintained) return MakeIndexDroppedError();
    IndexBuilder builder(editor_.GetCatalog(), *relation.table, *relation.index);
    RETURN_IF_ERROR(builder.Start(editor_.GetEnvironment()));
    return (this->*step)(builder);
  }

  Status StartDifference(std::optional<SnapshotDifference>& difference, KeyspaceId keyspace) {
    StatementScope& statement = editor_.GetStatement();
    return difference.emplace(statement.GetConnection().GetPrimary(), table_id_, keyspace)
        .TakeOldSnapshot(statement);
  }

  Result<bool> LoadEntries(IndexBuilder& builder) {
    RETURN_IF_ERROR(StartDifference(changed_rows_, builder.GetTable().keyspace));
    RETURN_IF_ERROR(builder.LoadEntries(ReadScope::kSnapshotOnly, progress_));
    return true;
  }

  Result<bool> EnableMaintenance(IndexBuilder& /*builder*/) {
    RETURN_IF_ERROR(StartDifference(changed_entries_, keyspace_));
    SetIndexFlag(editor_, index_id_, &Index::is_unmaintained, false);
    return true;
  }

  Result<bool> WaitForWriters(IndexBuilder& builder) {
    progress_.BeginPhase("waiting for writers before validation");
    StatementScope& statement = editor_.GetStatement();
    RETURN_IF_ERROR(statement.WaitForEarlierHolders(
        table_id_, TableLockMode::kShare, [&](std::string_view gid) {
          const absl::Cleanup release_keys = [&] {
            statement.GetRowLocker().ReleaseUnwrittenRowLocks(0);
          };
          return AmendPreparedTransaction(
              statement, gid, [&](const PrepareRecord& record, const EngineSnapshot& snapshot) {
                return ComputeIndexAmendment(builder, record, snapshot);
              });
        }));
    RETURN_IF_ERROR(changed_rows_->TakeNewSnapshot());
    RETURN_IF_ERROR(changed_entries_->TakeNewSnapshot());
    progress_.BeginPhase("index validation: scanning table");
    catch_up_.emplace(*changed_rows_, *changed_entries_);
    return true;
  }

  Result<bool> CatchUp(IndexBuilder& builder) { return catch_up_->RunStep(builder); }

  SchemaEditor& editor_;
  const ObjectId table_id_;
  const ObjectId index_id_;
  const KeyspaceId keyspace_;
  CommandProgress progress_;
  std::optional<SnapshotDifference> changed_rows_;
  std::optional<SnapshotDifference> changed_entries_;
  std::optional<IndexCatchUp> catch_up_;
};

bool HasIndexDependents(const Catalog& catalog, const Relation& relation) {
  const ObjectAddress address{relation.table->id, ObjectPart::kIndex, relation.index->id};
  return relation.index->inherited_id != kNoObjectId || relation.table->IsPartitioned() ||
         std::ranges::count(ListAllDependencies(catalog), address, &Dependency::referenced) != 0 ||
         std::ranges::any_of(catalog.ListReferencingKeys(relation.table->id),
                             [&](const ReferencingKey& key) {
                               return key.foreign_key->parent_index_id == relation.index->id;
                             });
}

// Waits until no transaction depends on the previous state of an invalid index: first on reading
// it, and once it is unmaintained, on writing it.
Status WaitForIndexUsers(StatementScope& statement, ObjectId table_id, const Index& index) {
  const KeyRange range = MakeKeyspaceRange(index.keyspace);
  const TableLockMode mode =
      index.is_unmaintained ? TableLockMode::kShare : TableLockMode::kAccessExclusive;
  const auto try_exempt = [&](std::string_view gid) -> Result<bool> {
    if (index.is_unmaintained) {
      return AmendPreparedTransaction(
          statement, gid, [&](const auto&, const auto&) -> Result<std::optional<PrepareAmendment>> {
            return std::optional(PrepareAmendment{index.keyspace});
          });
    }
    // Only the maintenance of the index makes a write conflict with a serializable read of it.
    ASSIGN_OR_RETURN(const bool has_read_index, HasPreparedSerializableRead(statement, gid, range));
    return !has_read_index;
  };
  RETURN_IF_ERROR(statement.WaitForEarlierHolders(table_id, mode, try_exempt));
  // A rollback to a savepoint releases the table lock, but keeps the serializable reads.
  return WaitForPreparedSerializableReads(statement, range);
}

// Commits is_unmaintained, after which an open serializable reader of the index fails validation.
// Commits nothing if such a reader has been prepared since WaitForIndexUsers.
Status TryDisableMaintenance(SchemaEditor& editor, ObjectId index_id, KeyspaceId keyspace) {
  SetIndexFlag(editor, index_id, &Index::is_unmaintained, true);
  editor.GetStatement().GetConnection().GetTransaction().RetireKeyspace(keyspace);
  Status status = editor.RestartTransaction(/*should_commit=*/true);
  if (status.GetCode() != StatusCode::kSerializationFailure) return status;
  return editor.RestartTransaction(/*should_commit=*/false);
}

}  // namespace

Result<Relation> LockIndex(SchemaEditor& editor, ObjectId table_id, ObjectId index_id,
                           TableLockMode mode) {
  RETURN_IF_ERROR(editor.LockObject(table_id, mode));
  const Relation relation = editor.GetCatalog().FindRelation(index_id);
  if (relation.Exists()) return relation;
  return MakeIndexDroppedError();
}

Status BuildIndexConcurrently(SchemaEditor& editor, ObjectId table_id, ObjectId index_id,
                              std::string_view command) {
  ConcurrentBuild build(editor, table_id, index_id, command);
  RETURN_IF_ERROR(editor.RestartTransaction(/*should_commit=*/true));
  Status status = build.RunSteps();
  const auto drop_index = [&]() -> Status {
    RETURN_IF_ERROR(editor.RestartTransaction(/*should_commit=*/false));
    RETURN_IF_ERROR(DropIndexConcurrently(editor, table_id, index_id));
    return editor.RestartTransaction(/*should_commit=*/true);
  };
  if (status.IsOk() || drop_index().IsOk()) return status;
  return std::move(status).WithHint("If the invalid index remains, remove it with DROP INDEX.");
}

Status DropIndexConcurrently(SchemaEditor& editor, ObjectId table_id, ObjectId index_id) {
  // Other DDL can change the state of the index between two transactions.
  while (true) {
    ASSIGN_OR_RETURN(const Relation relation,
                     LockIndex(editor, table_id, index_id, TableLockMode::kShareUpdateExclusive));
    RETURN_IF_ERROR(CheckIndexHasNoConstraint(relation));
    if (HasIndexDependents(editor.GetCatalog(), relation))
      return DropObjects(editor, {{table_id, ObjectPart::kIndex, index_id}},
                         /*should_cascade=*/false);
    if (relation.index->is_valid) {
      SetIndexFlag(editor, index_id, &Index::is_valid, false);
      RETURN_IF_ERROR(editor.RestartTransaction(/*should_commit=*/true));
    } else {
      RETURN_IF_ERROR(WaitForIndexUsers(editor.GetStatement(), table_id, *relation.index));
      if (relation.index->is_unmaintained)
        return TableEditor(editor, table_id).RemovePart(ObjectPart::kIndex, index_id);
      RETURN_IF_ERROR(TryDisableMaintenance(editor, index_id, relation.index->keyspace));
    }
  }
}

}  // namespace tallydb::sql

#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/group_format.h"
#include "sql/analyzer/schema_expressions.h"
#include "sql/catalog/identifier_allocator.h"
#include "sql/catalog/privilege_classes.h"
#include "sql/catalog/sequence_allocator.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/deparser/dependencies.h"
#include "sql/executor/execution_environment.h"
#include "sql/names/name_resolver.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {

class RoutineHost;

enum class RelationKind : uint8_t {
  kTable,
  kIndex,
  kSequence,
  kView,
  kCompositeType,
  kMaterializedView
};

RelationKind GetRelationKind(const Relation& relation);

struct RelationRequest {
  std::optional<RelationKind> kind = RelationKind::kTable;  // Any kind if missing.
  TableLockMode lock_mode = TableLockMode::kAccessExclusive;
  WaitPolicy wait_policy = WaitPolicy::kWait;
  PrivilegeSet accepted_privileges = 0;  // The role needs one of them; 0 requires ownership.
  bool is_missing_ok = false;
  StatusCode missing_code = StatusCode::kUndefinedTable;
  bool accepts_materialized_view = false;  // In place of a table.
  bool accepts_column_privileges = false;  // On any column; the caller must check which ones.
};

// The table that the session fills after CREATE TABLE AS, or CREATE or REFRESH MATERIALIZED VIEW.
struct QueryTarget {
  std::vector<Column> columns;      // The session sets them for CREATE TABLE AS.
  ObjectId table_id = kNoObjectId;  // The statement sets it, unless no rows are to be inserted.
};

// Locking, naming and permission checks for one DDL statement. An object is changed only under a
// lock that conflicts with itself. Every lock wait can advance the catalog, so callers look objects
// up after they have locked them; the earlier pointers stay valid until the statement ends.
class SchemaEditor {
 public:
  struct Inputs {
    const ExecutionEnvironment& environment;
    TransactionCatalog& catalog;
    SequenceAllocator& sequence_allocator;
    ObjectId role_id;
    absl::FunctionRef<void(const Status&)> send_notice;
    // Commits or rolls back, and begins the same statement in a new transaction. It invalidates
    // every pointer into the catalog. Requires a nontransactional command.
    absl::FunctionRef<Status(bool should_commit)> restart_transaction;
    RoutineHost* routine_host = nullptr;

    QueryTarget* query_target = nullptr;
  };

  explicit SchemaEditor(const Inputs& inputs) : inputs_(inputs) {}

  const Catalog& GetCatalog() const { return *inputs_.catalog.Get(); }
  const ExecutionEnvironment& GetEnvironment() const { return inputs_.environment; }
  const EvaluationContext& GetEvaluationContext() const { return *GetEnvironment().evaluation; }
  StatementScope& GetStatement() const { return *inputs_.environment.statement; }
  SequenceAllocator& GetSequenceAllocator() const { return inputs_.sequence_allocator; }
  RoutineHost& GetRoutineHost() const { return *inputs_.routine_host; }
  QueryTarget& GetQueryTarget() const { return *inputs_.query_target; }
  ObjectId GetRoleId() const { return inputs_.role_id; }
  void RecordRewrite(KeyspaceId keyspace) const { inputs_.catalog.RecordRewrite(keyspace); }

  Status RestartTransaction(bool should_commit) {
    if (should_commit) RETURN_IF_ERROR(FinishStatement());
    old_objects_.clear();
    original_routines_.clear();
    identifier_allocator_.reset();
    return inputs_.restart_transaction(should_commit);
  }
  void SendNotice(std::string message, StatusCode code = StatusCode::kSuccessfulCompletion);
  // For IF EXISTS and IF NOT EXISTS: turns `error` into a notice if `should_skip`.
  Status SkipErrorIf(bool should_skip, Status error);

  void Put(CatalogObject object);
  // For an object that differs only in column indexes. FindOriginalTable and FinishStatement take
  // it for the definition before the statement, which must not have changed it yet.
  void PutRenumbered(CatalogObject object) { inputs_.catalog.Put(std::move(object)); }
  void Remove(ObjectId id);
  // The statement names its table with ONLY.
  void SetOnlyKeyword() { has_only_keyword_ = true; }
  bool HasOnlyKeyword() const { return has_only_keyword_; }
  // The statement has added a column without a default, to the table and to its partitions.
  void RecordNullColumn(ObjectId table_id, int column_index) {
    null_columns_.emplace(table_id, column_index);
  }
  bool IsNullInEveryRow(ObjectId table_id, int column_index) const;

  // Call after the last change. Updates the partitions of a changed table, checks the changed
  // objects, and keeps other transactions from dropping what they now depend on.
  Status FinishStatement();
  GroupFormat GetGroupFormat() const;
  // Returns a table as it was before the statement, or nullptr if the statement has created it.
  const Table* FindOriginalTable(ObjectId id) const;
  // The existing routines that the statement has changed, as they were before it.
  const std::map<ObjectId, const Routine*>& GetOriginalRoutines() const {
    return original_routines_;
  }

  SchemaContext GetSchemaContext() const { return {GetCatalog(), GetEvaluationContext()}; }
  // Returns the catalog's text for a query, or for an expression that needs its qualifiers.
  // `rules` receives the value to store with it.
  Result<std::string> FormatDefinition(const ParseNode& definition, const NameBindings& bindings,
                                       ConversionRules& rules) const;
  // The same for an expression on at most one table.
  Result<std::string> FormatExpression(const ParseNode& expression, const NameBindings& bindings,
                                       ConversionRules& rules) const;
  // Raises the `rules` of a default or view so that its uses do not check its literals again. An
  // index or constraint must keep the rules of an equal one that an earlier release has stored.
  void MarkCheckedLiterals(const NameBindings& bindings, ConversionRules& rules) const;

  IdentifierAllocator& GetIdentifierAllocator();
  Result<ObjectId> AllocateId() { return GetIdentifierAllocator().AllocateObjectId(); }
  Result<KeyspaceId> AllocateKeyspace(ObjectId new_object_id = kNoObjectId) {
    return GetIdentifierAllocator().AllocateKeyspace(new_object_id);
  }

  // `id` is that of a CatalogObject.
  Status LockObject(ObjectId id, TableLockMode mode, WaitPolicy wait_policy = WaitPolicy::kWait);
  // Resolves `name`, checks the permission, and locks the relation (for an index, its table). If
  // request.is_missing_ok, sends a notice and returns an empty Relation for an unknown name.
  Result<Relation> LockRelation(QualifiedName name, const RelationRequest& request);
  // Locks the object that `resolve` returns. Calls it again after the wait, until its result is
  // stable. It checks the permission, so that a role without one cannot block others.
  Result<ObjectId> LockResolvedObject(TableLockMode mode,
                                      absl::FunctionRef<Result<ObjectId>()> resolve);
  Status CheckOwnership(ObjectId id) const;
  // Requires one of `accepted_privileges` on each partition of the table; 0 requires ownership.
  Status CheckPartitionPrivileges(ObjectId table_id, PrivilegeSet accepted_privileges = 0) const;
  Status CheckTypeUsage(const Type& type) const;
  // Keeps the role from being dropped. Returns kPublicRoleId for PUBLIC.
  Result<ObjectId> ResolveRole(const PgQuery__RoleSpec& role,
                               TableLockMode mode = TableLockMode::kAccessShare);

  // Returns the schema of a new object with `name`, after checking the CREATE privilege.
  // Creates the temporary schema of the session if that is the result.
  Result<ObjectId> ResolveCreationSchema(const QualifiedName& name, bool is_temporary = false);
  // Checks that the role can create `variable`, reserves its name and returns its schema. Returns
  // kNoObjectId, after a notice, if the relation exists and `is_existing_ok`.
  Result<ObjectId> BeginCreate(const PgQuery__RangeVar& variable, bool is_existing_ok);
  // Keeps other transactions from taking the name. `schema_id` is kNoObjectId for that of a schema,
  // kBootstrapRoleId for that of a role, and kDatabaseObjectId for that of an extension.
  Status LockName(ObjectId schema_id, std::string_view name);
  static ObjectId GetNameLockId(ObjectId schema_id, std::string_view name);
  // Locks a relation name. Fails with kDuplicateTable.
  Status ReserveName(ObjectId schema_id, std::string_view name);
  // Locks the name of a type or of a table's row type. Fails with kDuplicateObject.
  Status ReserveTypeName(ObjectId schema_id, std::string_view name);
  Status ReserveEventTriggerName(std::string_view name);
  // Reserves "<table>_<columns>_<label>" or, if a relation or a constraint of `table` has that
  // name, appends a number.
  Result<std::string> ReserveGeneratedName(const Table& table, std::string_view column_names,
                                           std::string_view label);
  // Returns the grants of a new object, which belongs to `owner_id` or else to the current role.
  Result<AccessControl> MakeOwnerAccess(const PrivilegeClass& privilege_class, ObjectId schema_id,
                                        ObjectId owner_id = kNoObjectId);

 private:
  Result<ConversionRules> SelectConversionRules(const NameBindings& bindings) const;
  Status CheckPermission(const Relation& relation, const RelationRequest& request) const;
  Result<ObjectId> EnsureTemporarySchema();
  Status LockNewDependencies(const CatalogObject* old_object, const CatalogObject& object);

  const Inputs inputs_;
  const std::shared_ptr<const Catalog> initial_catalog_ = inputs_.catalog.GetCommitted();
  // The objects that the statement has changed, as they were before it; null for a new one.
  std::map<ObjectId, const CatalogObject*> old_objects_;
  std::map<ObjectId, const Routine*> original_routines_;
  std::optional<IdentifierAllocator> identifier_allocator_;

  std::set<std::pair<ObjectId, int>> null_columns_;
  bool has_only_keyword_ = false;
};

// Joins the non-empty parts with underscores, shortening the first two to fit an identifier. An
// `attempt` above 0 is appended to the label.
std::string MakeObjectName(std::string_view table_name, std::string_view column_names,
                           std::string_view label, int attempt);

inline bool IsCascade(PgQuery__DropBehavior behavior) {
  return behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
}

}  // namespace tallydb::sql

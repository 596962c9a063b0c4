#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/catalog/sequence_allocator.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/execution_environment.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {

inline constexpr PrivilegeSet kAllTablePrivileges =
    kPrivilegeSelect | kPrivilegeInsert | kPrivilegeUpdate | kPrivilegeDelete | kPrivilegeTruncate |
    kPrivilegeReferences | kPrivilegeTrigger;
inline constexpr PrivilegeSet kAllSequencePrivileges =
    kPrivilegeSelect | kPrivilegeUpdate | kPrivilegeUsage;

enum class RelationKind : uint8_t { kTable, kIndex, kSequence };

struct RelationName {
  std::string_view schema;  // Can be empty.
  std::string_view name;

  static RelationName FromRangeVariable(const PgQuery__RangeVar& variable) {
    return {variable.schemaname, variable.relname};
  }
  // `parts` is a non-empty dotted name.
  static RelationName FromParts(ParseNodeList parts);
};

struct RelationRequest {
  std::optional<RelationKind> kind = RelationKind::kTable;  // Any kind if missing.
  TableLockMode lock_mode = TableLockMode::kAccessExclusive;
  WaitPolicy wait_policy = WaitPolicy::kWait;
  PrivilegeSet accepted_privileges = 0;  // The role needs one of them; 0 requires ownership.
  bool is_missing_ok = false;
  StatusCode missing_code = StatusCode::kUndefinedTable;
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
    // every pointer into the catalog. Only for statements that cannot run in a transaction block.
    absl::FunctionRef<Status(bool should_commit)> restart_transaction;
  };

  explicit SchemaEditor(const Inputs& inputs) : inputs_(inputs) {}

  const Catalog& GetCatalog() const { return *inputs_.catalog.Get(); }
  const ExecutionEnvironment& GetEnvironment() const { return inputs_.environment; }
  const EvaluationContext& GetEvaluationContext() const { return *GetEnvironment().evaluation; }
  Transaction& GetTransaction() const { return *inputs_.environment.transaction; }
  SequenceAllocator& GetSequenceAllocator() const { return inputs_.sequence_allocator; }
  ObjectId GetRoleId() const { return inputs_.role_id; }
  Status RestartTransaction(bool should_commit) {
    return inputs_.restart_transaction(should_commit);
  }
  void SendNotice(std::string message, StatusCode code = StatusCode::kSuccessfulCompletion);

  void Put(CatalogObject object) { inputs_.catalog.Put(std::move(object)); }
  void Remove(ObjectId id) { inputs_.catalog.Remove(id); }
  Result<ObjectId> AllocateId();
  Result<KeyspaceId> AllocateKeyspace();

  // `id` is that of a table or sequence, or kDatabaseObjectId.
  Status LockObject(ObjectId id, TableLockMode mode, WaitPolicy wait_policy = WaitPolicy::kWait);
  // Resolves `name`, checks the permission, and locks the relation (for an index, its table). If
  // request.is_missing_ok, sends a notice and returns an empty Relation for an unknown name.
  Result<Relation> LockRelation(RelationName name, const RelationRequest& request);
  // kAccessShare keeps roles from being dropped, kShareUpdateExclusive allows changes to them, and
  // kAccessExclusive allows DROP ROLE.
  Status LockRoles(TableLockMode mode);
  // Returns kPublicRoleId for PUBLIC.
  Result<ObjectId> ResolveRole(const PgQuery__RoleSpec& role);

  // Checks that the role can create `variable`, and reserves its name. Returns false, after a
  // notice, if the relation exists and `is_existing_ok`.
  Result<bool> BeginCreate(const PgQuery__RangeVar& variable, bool is_existing_ok);
  // Keeps other transactions from taking the relation name. Fails with kDuplicateTable.
  Status ReserveName(std::string_view name);
  // Reserves "<table>_<columns>_<label>" or, if a relation or a constraint of `table` has that
  // name, appends a number.
  Result<std::string> ReserveGeneratedName(const Table& table, std::string_view column_names,
                                           std::string_view label);
  // Returns the grants of a new object of the current role.
  Result<AccessControl> MakeOwnerAccess(PrivilegeSet privileges);

 private:
  Status CheckPermission(const Relation& relation, const RelationRequest& request) const;

  const Inputs inputs_;
};

// Joins the non-empty parts with underscores, shortening the first two to fit an identifier. An
// `attempt` above 0 is appended to the label.
std::string MakeObjectName(std::string_view table_name, std::string_view column_names,
                           std::string_view label, int attempt);

// The error for a DROP without CASCADE, such as "cannot drop table t because ...".
Status MakeDependencyError(std::string_view object, std::string_view dependent_object);

}  // namespace tallydb::sql

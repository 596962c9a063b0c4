#pragma once

// The objects of the catalog. Expressions are stored as SQL text with unqualified column names, and
// are compiled with the statement that needs them.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/group_format.h"
#include "base/ids.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {

// The pg_catalog OID of an object, index or constraint. That of a dropped object is reused
// after a wraparound; see IdentifierAllocator.
using ObjectId = uint32_t;

inline constexpr ObjectId kNoObjectId = 0;
inline constexpr ObjectId kPublicRoleId = 0;  // The grantee PUBLIC.
inline constexpr ObjectId kBootstrapRoleId = 10;
// The predefined roles, which are not stored and cannot be changed.
inline constexpr ObjectId kMonitorRoleId = 3373;
inline constexpr ObjectId kReadAllSettingsRoleId = 3374;
inline constexpr ObjectId kReadAllStatisticsRoleId = 3375;
inline constexpr ObjectId kSignalBackendRoleId = 4200;
inline constexpr ObjectId kReadAllDataRoleId = 6181;
constexpr bool IsPredefinedRole(ObjectId role_id) {
  return role_id >= kMonitorRoleId && role_id <= kReadAllDataRoleId;
}
inline constexpr ObjectId kDatabaseObjectId = 1;
inline constexpr ObjectId kCatalogSchemaOid = 11;
inline constexpr ObjectId kPublicSchemaOid = 2200;
inline constexpr ObjectId kInformationSchemaOid = 13000;

// A row type and an array type have no object of their own. Their OIDs are the identifier of their
// table or element type with these bits set.
inline constexpr Oid kRowTypeOidFlag = 1 << 29;
inline constexpr Oid kArrayTypeOidFlag = 1 << 30;
inline constexpr ObjectId kMaximumObjectId = kRowTypeOidFlag - 1;
// Marks an argument of LockTable that is not an object identifier.
inline constexpr uint32_t kNameLockFlag = 1U << 31;

// Returns the object that defines the type with `type_oid`.
constexpr ObjectId GetTypeObjectId(Oid type_oid) { return type_oid & kMaximumObjectId; }
// Returns the lock that DDL holds exclusively if it renames a label of the enum `type_id`, or
// changes the fields of that stand-alone composite type.
constexpr uint32_t GetTypeMembersLockId(ObjectId type_id) {
  return kNameLockFlag | kRowTypeOidFlag | type_id;
}

// The temporary objects of a session are in a schema that is named by this prefix and its
// identifier.
inline constexpr std::string_view kTemporarySchemaPrefix = "pg_temp_";
inline constexpr std::string_view kTemporarySchemaAlias = "pg_temp";

// A set of the kPrivilege bits.
using PrivilegeSet = uint32_t;
inline constexpr PrivilegeSet kPrivilegeSelect = 1 << 0;
inline constexpr PrivilegeSet kPrivilegeInsert = 1 << 1;
inline constexpr PrivilegeSet kPrivilegeUpdate = 1 << 2;
inline constexpr PrivilegeSet kPrivilegeDelete = 1 << 3;
inline constexpr PrivilegeSet kPrivilegeTruncate = 1 << 4;
inline constexpr PrivilegeSet kPrivilegeReferences = 1 << 5;
inline constexpr PrivilegeSet kPrivilegeUsage = 1 << 6;
inline constexpr PrivilegeSet kPrivilegeCreate = 1 << 7;
inline constexpr PrivilegeSet kPrivilegeTrigger = 1 << 8;
inline constexpr PrivilegeSet kPrivilegeExecute = 1 << 9;
inline constexpr PrivilegeSet kPrivilegeConnect = 1 << 10;
inline constexpr PrivilegeSet kPrivilegeTemporary = 1 << 11;

inline constexpr PrivilegeSet kColumnPrivileges =
    kPrivilegeSelect | kPrivilegeInsert | kPrivilegeUpdate | kPrivilegeReferences;

struct AccessControl {
  ObjectId owner_id = kBootstrapRoleId;
  std::map<ObjectId, PrivilegeSet> grants;  // By grantee; includes the owner's privileges.

  bool operator==(const AccessControl&) const = default;
};

// The implicit type conversions with which a stored expression or query is analyzed. DDL stores
// a later version only if it gives different results, so texts with equal meaning have equal rules.
enum class ConversionRules : uint8_t {
  kVersion2 = 2,  // Those that releases before 0.4.0 applied to every stored definition.
  kVersion4 = 4,
  kVersion5 = 5,  // Those of a statement. A field has its declared collation.
};

enum class IdentityKind : uint8_t { kNone, kByDefault, kAlways };

struct Column {
  std::string name;
  Type type;
  bool is_not_null = false;
  // A dropped column keeps its index in Table::columns; new rows store NULL in it.
  bool is_dropped = false;
  // Empty for NULL. Serial and identity columns have a nextval call here.
  std::string default_expression;
  IdentityKind identity = IdentityKind::kNone;
  // A one-column encoded row: the value of this column in stored rows that end before it, which
  // were written before ADD COLUMN. Empty for NULL.
  std::string missing_value_row;
  std::string comment;
  bool has_c_collation = false;  // Declared with a collation that has only ASCII letters.
  bool is_generated = false;     // A write of an input column computes `default_expression`.
  int statistics_target = -1;    // Only reported.
  std::map<ObjectId, PrivilegeSet> grants;  // By grantee, in addition to those of the table.
  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `default_expression`.
};

// The names that PostgreSQL reserves for the system columns of every table.
constexpr bool IsSystemColumnName(std::string_view name) {
  return name == "ctid" || name == "xmin" || name == "xmax" || name == "cmin" || name == "cmax" ||
         name == "tableoid";
}

struct IndexColumn {
  int column_index = 0;  // Into Table::columns, or -1 for an expression.
  bool is_descending = false;
  bool is_nulls_first = false;
  std::string expression;
  Type expression_type;                 // Has no descriptor.
  std::string operator_class;           // Empty for the default one.
  ObjectId extension_id = kNoObjectId;  // Set if an extension provides the operator class.
  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `expression`.

  bool IsExpression() const { return column_index < 0; }
};

// The values are the OIDs of pg_am. A kGin index is inverted (inverted_index.h). Every other method
// has the ordered entries of kBtree.
enum class IndexMethod : uint16_t {
  kBtree = 403,
  kHash = 405,
  kGist = 783,
  kGin = 2742,
  kBrin = 3580
};

inline constexpr IndexMethod kIndexMethods[] = {IndexMethod::kBtree, IndexMethod::kHash,
                                                IndexMethod::kGist, IndexMethod::kGin,
                                                IndexMethod::kBrin};

// Returns, for example, "btree".
std::string_view GetIndexMethodName(IndexMethod method);

// The values are stored.
enum class ReferenceKind : uint8_t {
  kObject = 0,  // By OID, as in a stored expression.
  kCall = 1,
  kType = 2,
  kRelation = 3,
  kDynamicSql = 4,  // It can select any function, view or type.
};

// A name that the functions of an index resolve when they run.
struct NameReference {
  ReferenceKind kind = ReferenceKind::kObject;
  std::string schema_name;  // Empty if the name is unqualified.
  std::string name;
  std::string column_name;           // Set for relation.column%TYPE.
  int argument_count = 0;            // Of a kCall.
  ObjectId object_id = kNoObjectId;  // Of a kObject.
  // The SET clause and the SECURITY DEFINER role that are in effect for the name, if any.
  std::optional<std::string> search_path;
  ObjectId definer_id = kNoObjectId;

  auto operator<=>(const NameReference&) const = default;
};

// What `reference` selected when the entries of an index were computed.
struct BoundName {
  NameReference reference;
  std::vector<ObjectId> object_ids;  // Empty for a built-in or undefined name.
  uint64_t digest = 0;               // Of their definitions; see DefinitionDigest.
  int member_count = -1;  // `digest` covers this many labels or table columns; -1 for all.

  bool operator==(const BoundName&) const = default;
};

// The meaning of an index that calls user-defined functions; see names/index_binding.h.
struct IndexBinding {
  std::string search_path;          // The value of the setting in its functions.
  std::vector<ObjectId> owner_ids;  // Their NameTrust::visible_owner_ids.
  std::vector<BoundName> names;     // Includes those of indirect callees.
  bool catches_errors = false;      // One of the functions has an EXCEPTION clause.
  // The entries are those of an earlier release, and differ from the results of the functions.
  bool has_stale_entries = false;
  // The finalization has not compared all entries yet, and can still select another path. So a
  // write fails unless the writer's own path gives the same keys.
  bool is_provisional = false;
  // The owner of the table before its first OWNER TO, or kNoObjectId. Under any other owner, the
  // functions fail if they read the current role. From GroupFormat::kVersion5.
  ObjectId original_owner_id = kNoObjectId;

  bool operator==(const IndexBinding&) const = default;
};

struct Index {
  ObjectId id = kNoObjectId;
  std::string name;
  KeyspaceId keyspace{};  // Table::keyspace for Table::primary_key.
  std::vector<IndexColumn> columns;
  bool is_unique = false;
  // Not kNoObjectId if the index implements a PRIMARY KEY or UNIQUE constraint of the same name.
  ObjectId constraint_id = kNoObjectId;
  std::string predicate;  // Empty unless the index is partial.
  // False during a concurrent build or drop: no plan reads the index, and entries can be stale or
  // missing.
  bool is_valid = true;

  // Writers ignore the index: at the start of a concurrent build, and at the end of a concurrent
  // drop.
  bool is_unmaintained = false;
  // The index was built after the finalization of an upgrade. Otherwise, unless it is unique, its
  // writers apply the ASCII letter case of release 0.1.0. See HasOutdatedEntries.
  bool has_version2_entries = false;
  // Not stored. The index was built from rows that can be newer than the open transaction's
  // snapshot, so no plan of that transaction reads it.
  bool is_newer_than_snapshot = false;
  // INCLUDE: part of the definition only. Entries do not store these columns.
  std::vector<int> included_column_indexes;
  std::string comment;
  std::vector<std::string> storage_parameters;
  std::string constraint_comment;
  bool has_equal_nulls = false;  // NULLS NOT DISTINCT.

  ObjectId inherited_id = kNoObjectId;  // In a partition: the index of the partitioned table.

  IndexMethod method = IndexMethod::kBtree;
  bool is_replica_identity = false;

  // A DEFERRABLE UNIQUE constraint. It can have duplicate entries until its check, so `is_unique`
  // is false.
  bool is_deferrable = false;
  bool is_initially_deferred = false;

  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `predicate`.

  // Set from GroupFormat::kVersion4 if the index calls a user-defined function.
  std::optional<IndexBinding> binding;

  // A secondary index that implements the PRIMARY KEY. Requires GroupFormat::kVersion4.
  bool is_secondary_primary_key = false;

  bool IsDeclaredUnique() const { return is_unique || is_deferrable; }
  bool IsInverted() const { return method == IndexMethod::kGin; }
  bool HasExpression() const;
  std::vector<int> ListColumnIndexes() const;  // Has -1 for each expression.
  bool HasColumn(int column_index) const;
};

struct CheckConstraint {
  ObjectId id = kNoObjectId;
  std::string name;
  std::string expression;
  bool is_validated = true;  // False after NOT VALID. Writes are checked in both cases.
  std::string comment;
  ObjectId inherited_id = kNoObjectId;  // In a partition: the constraint of the partitioned table.
  bool is_inheritable = true;           // False after NO INHERIT.
  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `expression`.
};

// The values are those of pg_constraint.confdeltype.
enum class ReferentialAction : char {
  kNoAction = 'a',
  kRestrict = 'r',
  kCascade = 'c',
  kSetNull = 'n',
  kSetDefault = 'd',
};

// MATCH SIMPLE.
struct ForeignKey {
  ObjectId id = kNoObjectId;
  std::string name;
  // Parallel lists, in declaration order, which can differ from the order of the parent's index.
  std::vector<int> column_indexes;
  std::vector<int> parent_column_indexes;
  ObjectId parent_table_id = kNoObjectId;
  ObjectId parent_index_id = kNoObjectId;  // The primary key or a unique index without predicate.
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  bool is_validated = true;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  std::string comment;
  ObjectId inherited_id = kNoObjectId;  // In a partition: the constraint of the partitioned table.
};

// The values are bits of pg_trigger.tgtype.
enum class TriggerEvent : uint8_t { kInsert = 4, kDelete = 8, kUpdate = 16, kTruncate = 32 };

inline constexpr TriggerEvent kTriggerEvents[] = {TriggerEvent::kInsert, TriggerEvent::kDelete,
                                                  TriggerEvent::kUpdate, TriggerEvent::kTruncate};

// Returns, for example, "INSERT".
std::string_view GetTriggerEventName(TriggerEvent event);

struct Trigger {
  ObjectId id = kNoObjectId;
  std::string name;
  ObjectId routine_id = kNoObjectId;
  std::vector<std::string> arguments;
  bool is_before = false;
  bool is_row_level = false;
  uint8_t events = 0;                       // A set of TriggerEvent bits.
  std::vector<int> updated_column_indexes;  // UPDATE OF
  std::string condition;                    // WHEN, on the relations "old" and "new". Can be empty.
  ObjectId constraint_id = kNoObjectId;     // Set for a constraint trigger.
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  char firing_mode = 'O';  // pg_trigger.tgenabled. No session has the replica role of 'R'.
  ObjectId inherited_id = kNoObjectId;  // In a partition, the row trigger of its parent.
  std::string comment;

  // REFERENCING. Each can be empty.
  std::string old_table_name;
  std::string new_table_name;

  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `condition`.

  bool HasTransitionTable() const { return !old_table_name.empty() || !new_table_name.empty(); }
  bool HasEvent(TriggerEvent event) const { return (events & static_cast<uint8_t>(event)) != 0; }
  bool IsEnabled() const { return firing_mode == 'O' || firing_mode == 'A'; }
};

// The storage parameter row_locking.
enum class RowLocking : uint8_t { kExclusive, kEscrow };

// The values are those of pg_class.relkind. Only a kTable has rows, a keyspace and constraints.
enum class TableKind : char { kTable = 'r', kView = 'v', kCompositeType = 'c' };

// A table or view that a view reads.
struct ViewSource {
  ObjectId table_id = kNoObjectId;
  // By column index, the names when the view was created; empty for a column dropped by then. The
  // view's query resolves against these, so later renames and additions cannot change its meaning.
  std::vector<std::string> column_names;
  std::vector<int> used_column_indexes;

  ObjectId grouped_key_id = kNoObjectId;  // The primary key, if GROUP BY is valid only with it.
};

struct PolicyCondition {
  std::string text;  // Empty if the policy has no such condition.
  bool has_subquery = false;
  std::vector<ViewSource> sources;  // Only the used columns, including those of the policy's table.
  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `text`.
};

// The values are those of pg_policy.polcmd.
enum class PolicyCommand : char {
  kAll = '*',
  kSelect = 'r',
  kInsert = 'a',
  kUpdate = 'w',
  kDelete = 'd'
};

// A row-level security policy.
struct Policy {
  ObjectId id = kNoObjectId;
  std::string name;
  PolicyCommand command = PolicyCommand::kAll;
  bool is_permissive = true;
  std::vector<ObjectId> role_ids;
  PolicyCondition using_condition;
  PolicyCondition check_condition;
  std::string comment;
};

// ON COMMIT of a temporary table.
enum class CommitAction : uint8_t { kPreserveRows, kDeleteRows, kDrop };

// The values are those of pg_partitioned_table.partstrat.
enum class PartitionStrategy : char { kRange = 'r', kList = 'l', kHash = 'h' };

// Returns, for example, "RANGE".
constexpr std::string_view GetPartitionStrategyName(PartitionStrategy strategy) {
  if (strategy == PartitionStrategy::kRange) return "RANGE";
  return strategy == PartitionStrategy::kList ? "LIST" : "HASH";
}

// The rows of a partition. The members of other strategies are empty, and all are for DEFAULT.
struct PartitionBound {
  ObjectId parent_id = kNoObjectId;
  // A half-open range of the ascending key encoding, with NULL last.
  std::string lower_key;
  std::string upper_key;

  std::vector<std::string>
      listed_keys;  // In the same encoding, and in the order of the definition.
  int modulus = 0;
  int remainder = 0;

  bool IsDefault() const { return upper_key.empty() && listed_keys.empty() && modulus == 0; }
};

// Maps the values of a stored row to the columns of its table, in ascending order. It is the
// identity unless ATTACH PARTITION has renumbered the columns, which requires
// GroupFormat::kVersion4.
struct RowLayout {
  std::vector<int> column_indexes;  // By position in the row; -1 for a value without a column.
  int column_count = 0;             // Later positions belong to the columns from this index on.

  bool operator==(const RowLayout&) const = default;
  bool IsIdentity() const { return column_count == 0; }
  int GetColumnIndex(int position) const {
    const int mapped_count = static_cast<int>(column_indexes.size());
    return position < mapped_count ? column_indexes[position]
                                   : position - mapped_count + column_count;
  }
  // Requires a column that is not dropped.
  int GetPosition(int column_index) const;
};

struct Table {
  ObjectId id = kNoObjectId;  // Constant; names the table lock.
  std::string name;
  KeyspaceId keyspace{};  // Of the rows. TRUNCATE and a rewrite replace it.
  std::vector<Column> columns;
  // Rows are stored by this key or, without it, by a generated row identifier. The PRIMARY KEY
  // constraint can also be a secondary index; see FindPrimaryKey.
  std::optional<Index> primary_key;
  std::vector<Index> indexes;            // The secondary indexes, in creation order.
  std::vector<CheckConstraint> checks;   // Sorted by name, which is their evaluation order.
  std::vector<ForeignKey> foreign_keys;  // Those in which this table is the child.
  AccessControl access;
  std::string comment;
  ObjectId schema_id = kPublicSchemaOid;  // Also that of its indexes.
  TableKind kind = TableKind::kTable;
  RowLocking row_locking = RowLocking::kExclusive;
  std::vector<std::string> storage_parameters;  // pg_class.reloptions: "name=value".
  std::vector<Trigger> triggers;                // Sorted by name, which is their firing order.
  std::string view_query;
  std::vector<ViewSource> view_sources;
  Type row_type;             // Not stored: Catalog::Put derives it.
  std::string schema_name;   // Empty for "public". It makes a definition in the log self-contained.
  bool is_unlogged = false;  // Only reported: every table is logged.
  char replica_identity = 'd';                     // pg_class.relreplident.
  ObjectId copying_subscription_id = kNoObjectId;  // If set, nothing else may write the table.

  // Set in a partitioned table, whose keyspaces stay empty, and in its partitions, which have its
  // columns at the same indexes.
  int partition_column_index = -1;
  PartitionStrategy partition_strategy = PartitionStrategy::kRange;
  PartitionBound partition_bound;

  CommitAction commit_action = CommitAction::kPreserveRows;
  bool is_populated = true;  // False for a materialized view after WITH NO DATA.
  bool has_row_security = false;
  bool forces_row_security = false;  // The policies also apply to the owner.
  std::vector<Policy> policies;
  bool has_column_grants = false;  // Not stored: Catalog::Put derives it.
  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `view_query`.

  // These describe the rows in `keyspace` that DDL has not rewritten, and require
  // GroupFormat::kVersion4.
  bool has_former_key = false;       // A row can be stored by a dropped `primary_key`.
  bool has_widened_columns = false;  // A value can have an earlier type of its column.
  RowLayout row_layout;

  bool IsStored() const { return kind == TableKind::kTable; }
  bool IsMaterializedView() const { return IsStored() && !view_query.empty(); }
  // Requires IsStored.
  bool IsTemporary() const { return schema_name.starts_with(kTemporarySchemaPrefix); }

  // Only a table that release 0.2.0 has damaged can have one.
  bool HasMisplacedPrimaryKey() const { return primary_key && primary_key->keyspace != keyspace; }

  bool IsPartition() const { return partition_bound.parent_id != kNoObjectId; }
  bool IsPartitioned() const { return partition_column_index >= 0 && !IsPartition(); }
  // Returns the index of the PRIMARY KEY constraint, or null.
  const Index* FindPrimaryKey() const;
  bool IsPrimaryKey(const Index& index) const {
    return index.is_secondary_primary_key || (primary_key && primary_key->id == index.id);
  }
  // Returns the number of values in a new stored row.
  int GetStoredValueCount() const {
    return static_cast<int>(row_layout.column_indexes.size() + columns.size()) -
           row_layout.column_count;
  }
  // Returns the index that implements that of the partitioned table, or null.
  const Index* FindInheritedIndex(ObjectId parent_index_id) const;
  // Returns the name in the change stream, which has the schema unless that is "public".
  std::string FormatStreamName() const;
  // Skips dropped columns.
  std::optional<int> FindColumn(std::string_view column_name) const;
  // Fails with kUndefinedColumn.
  Result<int> ResolveColumn(std::string_view column_name) const;
  // Returns the primary key, if any, and then the secondary indexes.
  std::vector<const Index*> ListIndexes() const;
  std::vector<ObjectId> ListConstraintIds() const;
  const Index* FindIndex(ObjectId index_id) const;
  // Requires that the index exists.
  Index& GetMutableIndex(ObjectId index_id) { return const_cast<Index&>(*FindIndex(index_id)); }
  const Type& GetKeyType(const IndexColumn& column) const {
    return column.IsExpression() ? column.expression_type : columns[column.column_index].type;
  }

  bool HasConstraint(std::string_view constraint_name) const;
  const Trigger* FindTrigger(ObjectId trigger_id) const;
  const Trigger* FindInheritedTrigger(ObjectId parent_trigger_id) const;
};

struct Sequence {
  ObjectId id = kNoObjectId;
  std::string name;
  Type type;
  // Names the row in kCounterKeyspace that holds the value. RESTART replaces it.
  ObjectId counter_id = kNoObjectId;
  int64_t first_value = 1;  // The value of the counter's first nextval.
  int64_t start_value = 1;
  int64_t increment = 1;
  int64_t minimum_value = 1;
  int64_t maximum_value = INT64_MAX;
  int64_t cache_size = 1;
  bool is_cyclic = false;
  // The serial, identity or OWNED BY column with which the sequence is dropped.
  ObjectId owner_table_id = kNoObjectId;
  int owner_column_index = 0;
  AccessControl access;
  std::string comment;
  ObjectId schema_id = kPublicSchemaOid;
};

struct RoleMembership {
  ObjectId role_id = kNoObjectId;
  ObjectId grantor_id = kBootstrapRoleId;  // Stands for every superuser.
  bool has_admin_option = false;
  // False for the membership that a role's creator gets, which also permits no SET ROLE.
  bool is_inherited = true;

  bool IsPlain() const { return *this == RoleMembership{role_id}; }
  bool operator==(const RoleMembership&) const = default;
};

struct Role {
  ObjectId id = kNoObjectId;
  std::string name;
  bool is_superuser = false;
  bool can_login = false;
  // PostgreSQL's format: SCRAM-SHA-256$<iterations>:<salt>$<StoredKey>:<ServerKey>. Can be empty.
  std::string password_verifier;
  std::vector<ObjectId> granted_role_ids;       // Its plain memberships.
  int connection_limit = -1;                    // On each node. Negative for no limit.
  std::map<std::string, std::string> settings;  // The defaults of its sessions.
  bool has_password_expiry = false;             // VALID UNTIL
  int64_t password_expiry_timestamp = 0;
  bool can_replicate = false;
  bool can_create_roles = false;
  std::vector<RoleMembership> extended_memberships;  // The others. They need group format 4.

  bool operator==(const Role&) const = default;
  std::vector<RoleMembership> ListMemberships() const;
  void SetMemberships(const std::vector<RoleMembership>& memberships);
};

struct Schema {
  ObjectId id = kNoObjectId;
  std::string name;
  AccessControl access;
  std::string comment;

  bool IsTemporary() const { return name.starts_with(kTemporarySchemaPrefix); }
};

struct EventTrigger {
  static constexpr std::string_view kStartEvent = "ddl_command_start";
  static constexpr std::string_view kEndEvent = "ddl_command_end";

  ObjectId id = kNoObjectId;
  std::string name;
  std::string event;
  ObjectId routine_id = kNoObjectId;
  std::vector<std::string> command_tags;  // Empty for every command.
  char firing_mode = 'O';                 // As in Trigger.
  AccessControl access;
  std::string comment;
};

// An enum or a domain. A composite type is a Table.
struct UserType {
  ObjectId id = kNoObjectId;
  std::string name;
  ObjectId schema_id = kPublicSchemaOid;
  TypeKind kind = TypeKind::kEnum;
  std::vector<EnumLabel> labels;  // In sort order.
  // These four define a domain. Its checks read the column "value", and are sorted by name.
  Type base_type;
  bool is_not_null = false;
  std::string default_expression;
  std::vector<CheckConstraint> checks;
  AccessControl access;
  std::string comment;
  Type type;  // Not stored: Catalog::Put derives it.
  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `default_expression`.
};

// Its functions are routines with Routine::extension_id.
struct Extension {
  ObjectId id = kNoObjectId;
  std::string name;
  std::string version;
  ObjectId schema_id = kPublicSchemaOid;
  AccessControl access;
  std::string comment;
};

// The effect of ALTER DEFAULT PRIVILEGES on the new objects of one role.
struct DefaultPrivileges {
  ObjectId id = kNoObjectId;
  std::string name;  // pg_default_acl.defaclobjtype: "r", "S", "f", "T" or "n".
  // With a schema the grants are added to the others; without one they replace the built-in ones.
  ObjectId schema_id = kNoObjectId;
  AccessControl access;
};

// The one database of a replica group. It stores the schema with kPublicSchemaOid.
struct DatabaseDefinition {
  std::string name;
  AccessControl schema_access;
  std::string schema_comment = "standard public schema";
  bool has_public_schema = true;
  std::string comment;
  AccessControl access = {
      .grants = {{kPublicRoleId, kPrivilegeConnect | kPrivilegeTemporary},
                 {kBootstrapRoleId, kPrivilegeCreate | kPrivilegeConnect | kPrivilegeTemporary}}};
  std::map<std::string, std::string> settings;  // The defaults of every session.
  ObjectId id = kDatabaseObjectId;
  // The group was converted from GroupFormat::kVersion1 by a release other than 0.2.0, so its data
  // keeps the meaning of release 0.1.0. Not valid below kVersion3; see HasVersion1Origin.
  bool has_version1_origin = false;
  // Every step of sql/migration up to this group format has completed.
  GroupFormat catalog_format = GroupFormat::kVersion3;
  // The group was founded with GroupFormat::kVersion5 or later, so no earlier release has run it.
  bool has_version5_origin = false;

  // The properties of a database of release 0.1.0. DecodeCatalogObject sets them.
  bool has_c_ctype = false;               // lc_ctype is "C" instead of "C.UTF-8".
  bool has_version1_view_oids = false;    // See GetSystemTables.
  bool has_version1_expressions = false;  // kVersion1Prefix takes effect.
};

}  // namespace tallydb::sql

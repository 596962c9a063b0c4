#include "sql/ddl/stale_indexes.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <ranges>

#include "base/fiber.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/bound_text.h"
#include "sql/ddl/index_statements.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/executor/index_builds/index_builder.h"
#include "sql/names/builtin_functions.h"
#include "sql/plpgsql/token_stream.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

// Returns `text` as dynamic SQL can see it. A whitespace escape such as \n, or a specifier of
// format(), separates two names. A numeric escape of an ASCII character becomes that character.
std::string DecodeEscapes(std::string text) {
  static const RE2 kSeparator(R"(\\[fnrt]|(?i)%[-*$\d]*[sil])");
  static const RE2 kNumericEscape(
      R"((?is)(.*?)\\(?:(?:x|u000000|u00|\+0000|00)([0-7][0-9a-f])|x([9acd])|([0-7]{1,3})))");
  RE2::GlobalReplace(&text, kSeparator, "\n");
  std::string decoded;
  re2::StringPiece suffix(text);
  for (std::string prefix, hex_digits, hex_digit, octal_digits;
       RE2::Consume(&suffix, kNumericEscape, &prefix, &hex_digits, &hex_digit, &octal_digits);) {
    const int code = std::stoi(hex_digits.append(hex_digit).append(octal_digits), nullptr,
                               octal_digits.empty() ? 16 : 8);
    decoded.append(prefix).push_back(absl::ascii_tolower(code));
  }
  return decoded.append(suffix.data(), suffix.size());
}

// Returns the lowercase body, as written and decoded, for ContainsIdentifier.
std::string NormalizeBody(const Routine& routine) {
  const std::string body = ' ' + ConvertToLowercase(routine.body) + ' ';
  return body.find_first_of("\\%") == std::string::npos ? body : body + DecodeEscapes(body);
}

bool HasCallInDefault(const Routine& caller, const Routine& callee) {
  return std::ranges::any_of(caller.parameters, [&](const RoutineParameter& parameter) {
    return std::ranges::count(ListBoundReferences(parameter.default_expression), callee.id) != 0;
  });
}

// A body resolves its calls when it runs, so any body that has the name can be a caller.
// `body` is NormalizeBody(caller).
bool CanCallRoutine(const Catalog& catalog, const Routine& caller, std::string_view body,
                    const Routine& callee) {
  // Only a qualified name selects a temporary function.
  return HasCallInDefault(caller, callee) ||
         (ContainsIdentifier(body, ConvertToLowercase(callee.name)) &&
          (!catalog.IsTemporarySchema(callee.schema_id) ||
           body.find("pg_temp") != std::string::npos));
}

bool ContainsSchemaName(const Catalog& catalog, std::string_view body, ObjectId schema_id) {
  const Schema* schema = catalog.FindSchema(schema_id);
  return schema != nullptr && ContainsIdentifier(body, ConvertToLowercase(schema->name));
}

// Appends to `routines` what the immutable ones can call, directly or not, in the schemas that
// `path` or one of them names. Omits the schemas that the role of `path` cannot use.
std::vector<const Routine*> ListReachableRoutines(const Catalog& catalog, const SearchPath& path,
                                                  std::vector<const Routine*> routines) {
  std::string definitions;
  for (size_t i = 0; i < routines.size(); ++i) {
    const Routine& caller = *routines[i];
    if (caller.volatility != Volatility::kImmutable) continue;
    const std::string body = NormalizeBody(caller);
    definitions += body;
    for (const auto& [name, value] : caller.settings)
      definitions += ConvertToLowercase(value) + ' ';
    for (const auto& [id, callee] : catalog.GetRoutines()) {
      if (CanCallRoutine(catalog, caller, body, *callee) &&
          std::ranges::count(routines, &*callee) == 0 &&
          !std::ranges::binary_search(path.denied_schema_ids, callee->schema_id) &&
          (std::ranges::count(path.schema_ids, callee->schema_id) != 0 ||
           HasCallInDefault(caller, *callee) ||
           ContainsSchemaName(catalog, definitions, callee->schema_id)))
        routines.push_back(&*callee);
    }
    YieldIfTimeSliceExpired();
  }
  return routines;
}

// Returns the replaced routines and their immutable callers. Waits for the transactions that build
// an index with one of them.
Result<std::vector<ObjectId>> LockAffectedRoutines(SchemaEditor& editor) {
  std::vector<ObjectId> routine_ids;
  for (const auto& [id, old_routine] : editor.GetOriginalRoutines()) {
    const Routine* routine = editor.GetCatalog().FindRoutine(id);
    if (routine != nullptr && !routine->IsTriggerFunction() &&
        !HaveEqualBehavior(*old_routine, *routine))
      routine_ids.push_back(id);
  }
  for (size_t i = 0; i < routine_ids.size(); ++i) {
    RETURN_IF_ERROR(editor.LockObject(routine_ids[i], TableLockMode::kAccessExclusive));
    const Catalog& catalog = editor.GetCatalog();
    const Routine* callee = catalog.FindRoutine(routine_ids[i]);
    for (const auto& [id, caller] : catalog.GetRoutines()) {
      if (callee != nullptr && caller->volatility == Volatility::kImmutable &&
          std::ranges::count(routine_ids, id) == 0 &&
          CanCallRoutine(catalog, *caller, NormalizeBody(*caller), *callee))
        routine_ids.push_back(id);
    }
  }
  return routine_ids;
}

// `literal` has its quotes. It can be a dynamic statement, or a part of one: the arguments
// can follow in another literal, or replace a specifier of format().
bool CanLiteralCallFunction(std::string literal, const std::string& name) {
  static const RE2 kFinalAlias(R"((?i)\bas +"?\w+"?\s*('|\$\w*\$)$)");
  RE2::Replace(&literal, kFinalAlias, "");
  const RE2 call(fmt::format(R"((?is)([^\w."]|[^."]"){0}"?(\s|/\*.*?\*/|--[^\n]*)*[('$%\\])",
                             RE2::QuoteMeta(name)));
  return RE2::PartialMatch(literal, call) || RE2::PartialMatch(DecodeEscapes(literal), call);
}

bool HasUnqualifiedCall(const Routine& caller, const std::string& callee_name) {
  const Result<plpgsql::TokenStream> tokens = plpgsql::TokenStream::Scan(caller.body);
  if (!tokens.IsOk()) return false;  // Such a body cannot run.
  bool has_dynamic_statement = false;
  bool has_call_in_literal = false;
  for (size_t i = 0; tokens->GetToken(i).kind != plpgsql::TokenKind::kEnd; ++i) {
    const plpgsql::Token& token = tokens->GetToken(i);
    const plpgsql::Token& next_token = tokens->GetToken(i + 1);
    // An identifier or literal with the prefix U& has no normalized text.
    const bool has_unicode_prefix = token.kind == plpgsql::TokenKind::kOther;
    if ((token.text == callee_name || has_unicode_prefix) &&
        (next_token.Is("(") || next_token.Is("uescape")) &&
        (i == 0 || !tokens->GetToken(i - 1).Is(".")))
      return true;
    has_dynamic_statement |= token.Is("execute");
    has_call_in_literal |=
        (token.kind == plpgsql::TokenKind::kString || has_unicode_prefix) &&
        CanLiteralCallFunction(
            caller.body.substr(token.begin_offset, token.end_offset - token.begin_offset),
            callee_name);
  }
  return has_dynamic_statement && has_call_in_literal;
}

bool HasPathSetting(const Routine& routine) {
  return std::ranges::any_of(routine.settings,
                             [](const auto& setting) { return setting.first == "search_path"; });
}

// Fails if the session's path omits the schema of `table`, and one of `callers` has an unqualified
// call of a function in it. For the table's owner, only the name of an affected routine of another
// schema counts.
Status CheckPathHasTableCallees(const SchemaEditor& editor, const Table& table, const Index& index,
                                std::vector<const Routine*> callers,
                                std::span<const ObjectId> affected_ids) {
  const Catalog& catalog = editor.GetCatalog();
  if (std::ranges::count(catalog.GetSearchPath().schema_ids, table.schema_id) != 0 ||
      catalog.IsTemporarySchema(table.schema_id))
    return {};
  const bool is_owner = catalog.HasPrivilegesOfRole(editor.GetRoleId(), table.access.owner_id);
  for (size_t i = 0; i < callers.size(); ++i) {
    const Routine& caller = *callers[i];
    if (HasPathSetting(caller)) continue;
    const std::string body = NormalizeBody(caller);
    std::set<std::string_view> external_names;
    for (const ObjectId id : affected_ids) {
      const Routine* callee = catalog.FindRoutine(id);
      if (callee == nullptr || !CanCallRoutine(catalog, caller, body, *callee)) continue;
      if (callee->schema_id != table.schema_id) external_names.insert(callee->name);
      if ((callee->schema_id == table.schema_id || callee->schema_id == caller.schema_id) &&
          std::ranges::count(callers, callee) == 0)
        callers.push_back(callee);
    }
    for (const auto& [id, callee] : catalog.GetRoutines()) {
      if (callee->schema_id != table.schema_id || id == caller.id ||
          (is_owner && !external_names.contains(callee->name)) ||
          !FindBuiltinFunctions(callee->name).empty() ||
          !CanCallRoutine(catalog, caller, body, *callee) ||
          !HasUnqualifiedCall(caller, callee->name))
        continue;
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "cannot rebuild index \"{}\": function \"{}\" can call \"{}\" of schema "
                       "\"{}\", which is not in search_path",
                       index.name, caller.name, callee->name,
                       catalog.FindSchema(table.schema_id)->name)
          .WithHint(
              "Give the function of the index a SET search_path clause, or qualify the call.");
    }
    YieldIfTimeSliceExpired();
  }
  return {};
}

// True if `routine` is another tenant's copy of a callee of `index`: its schema and that of `table`
// both have the routine, the table and the index's functions, and nothing that the index can call
// leads to its schema. The default path has public, so that schema is not a tenant's.
bool IsRoutineOfOtherTenant(const Catalog& catalog, const Routine& routine, const Table& table,
                            const Index& index) {
  const auto has_copy = [&](const Routine& original, ObjectId schema_id) {
    return original.schema_id != schema_id &&
           std::ranges::count(catalog.FindRoutines(schema_id, original.name),
                              original.ListInputTypeOids(), &Routine::ListInputTypeOids) != 0;
  };
  const Table& root =
      table.IsPartition() ? *catalog.FindTable(table.partition_bound.parent_id) : table;
  const auto has_table = [&](ObjectId schema_id) {
    const Relation relation = catalog.FindRelation(schema_id, root.name);
    return relation.IsTable() && relation.table->kind == root.kind;
  };
  if (routine.schema_id == kPublicSchemaOid || !has_copy(routine, table.schema_id) ||
      !has_table(routine.schema_id))
    return false;
  const auto is_tenant_function = [&](const Routine* caller) {
    return caller->schema_id == table.schema_id && has_copy(*caller, routine.schema_id);
  };
  const auto can_reach_schema = [&](const Routine* caller) {
    const std::string body = NormalizeBody(*caller);
    return caller->schema_id == routine.schema_id || HasPathSetting(*caller) ||
           caller->volatility != Volatility::kImmutable || caller->IsAggregate() ||
           ContainsSchemaName(catalog, body, routine.schema_id) ||
           ContainsIdentifier(body, "execute") || ContainsIdentifier(body, "set_config");
  };
  const std::vector<const Routine*> callers = ListIndexRoutines(catalog, index);
  SearchPath tenant_path{.schema_ids = {table.schema_id, kPublicSchemaOid}};
  for (const auto& [id, schema] : catalog.GetSchemas()) {
    if (!has_table(id)) tenant_path.schema_ids.push_back(id);
  }
  return std::ranges::all_of(callers, is_tenant_function) &&
         std::ranges::none_of(ListReachableRoutines(catalog, tenant_path, callers),
                              can_reach_schema);
}

// Records `name` in `schema_ids_by_name`, which has the schemas of the names of earlier calls.
bool IsAmbiguousOrOutsidePath(const Catalog& catalog, std::string_view name, ObjectId schema_id,
                              std::map<std::string_view, ObjectId>& schema_ids_by_name) {
  return schema_ids_by_name.try_emplace(name, schema_id).first->second != schema_id ||
         std::ranges::count(catalog.GetSearchPath().schema_ids, schema_id) == 0;
}

// True if `routine` has the unqualified name of a type or relation that is outside the search path,
// or whose name is also in another schema.
bool HasPathDependentTypeOrRelation(const Catalog& catalog, const Routine& routine) {
  const std::string body = NormalizeBody(routine);
  std::map<std::string_view, ObjectId> schema_ids_by_name;
  const auto depends_on_path = [&](const std::string& name, ObjectId schema_id) {
    const std::string identifier = ConvertToLowercase(name);
    if (!ContainsIdentifier(body, identifier)) return false;
    const RE2 unqualified_name(fmt::format(R"([^\w."]"?{}\W)", RE2::QuoteMeta(identifier)));
    return RE2::PartialMatch(body, unqualified_name) &&
           IsAmbiguousOrOutsidePath(catalog, name, schema_id, schema_ids_by_name);
  };
  bool is_dependent = false;
  for (const auto& [id, type] : catalog.GetUserTypes())
    is_dependent = is_dependent || depends_on_path(type->name, type->schema_id);
  for (const auto& [id, table] : catalog.GetTablesOfAllKinds())
    is_dependent = is_dependent || depends_on_path(table->name, table->schema_id);
  return is_dependent;
}

// The same for the functions of `index`. Also true for such a name of a callee, and for one that is
// also built in.
bool HasPathDependentCall(const Catalog& catalog, const Index& index) {
  std::vector<const Routine*> callers = ListIndexRoutines(catalog, index);
  std::map<std::string_view, ObjectId> schema_ids_by_name;
  for (size_t i = 0; i < callers.size(); ++i) {
    const Routine& caller = *callers[i];
    if (HasPathSetting(caller)) continue;
    const std::string body = NormalizeBody(caller);
    if (HasPathDependentTypeOrRelation(catalog, caller)) return true;
    for (const auto& [id, callee] : catalog.GetRoutines()) {
      if (!CanCallRoutine(catalog, caller, body, *callee)) continue;
      if (std::ranges::count(callers, &*callee) == 0) callers.push_back(&*callee);
      if (!HasUnqualifiedCall(caller, callee->name)) continue;
      if (IsAmbiguousOrOutsidePath(catalog, callee->name, callee->schema_id, schema_ids_by_name) ||
          !FindBuiltinFunctions(callee->name).empty())
        return true;
    }
    YieldIfTimeSliceExpired();
  }
  return false;
}

Result<std::unique_ptr<RowCursor>> ScanKeyspace(SchemaEditor& editor, KeyspaceId keyspace,
                                                const LatestState* state = nullptr) {
  return editor.GetStatement().Scan(MakeKeyspaceRange(keyspace), ScanDirection::kForward,
                                    ReadScope::kLatest, state);
}

Result<bool> HasRows(SchemaEditor& editor, const Table& table) {
  ASSIGN_OR_RETURN(const auto rows, ScanKeyspace(editor, table.keyspace));
  return rows->Advance();
}

// Compares the sums of the hashes of the stored and the computed keys of `index`.
Result<bool> HasReproducibleKeys(SchemaEditor& editor, const Table& table, const Index& index) {
  IndexBuilder builder(editor.GetCatalog(), table, index);
  RETURN_IF_ERROR(builder.Start(editor.GetEnvironment()));
  ASSIGN_OR_RETURN(const LatestState state, editor.GetStatement().GetReader().PinLatestState());
  size_t hash_sum = 0;
  ASSIGN_OR_RETURN(const auto rows, ScanKeyspace(editor, table.keyspace, &state));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, rows->Advance());
    if (!has_row) break;
    ASSIGN_OR_RETURN(const auto entries, builder.ListEntries(rows->GetKey(), rows->GetValue()));
    for (const IndexEntry& entry : entries) hash_sum += absl::HashOf(std::string_view(entry.key));
  }
  ASSIGN_OR_RETURN(const auto entries, ScanKeyspace(editor, index.keyspace, &state));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_entry, entries->Advance());
    if (!has_entry) return hash_sum == 0;
    hash_sum -= absl::HashOf(entries->GetKey());
  }
}

// A statement locks a partition after planning. The lock on the parent makes it plan again.
Status LockTableAfterParent(SchemaEditor& editor, ObjectId table_id) {
  if (const Table* table = editor.GetCatalog().FindTable(table_id);
      table != nullptr && table->IsPartition())
    RETURN_IF_ERROR(LockTableAfterParent(editor, table->partition_bound.parent_id));
  return editor.LockObject(table_id, TableLockMode::kAccessExclusive);
}

std::vector<ObjectId> ListRoutinesToLock(SchemaEditor& editor, const Table& table,
                                         const Index& index) {
  const Catalog& catalog = editor.GetCatalog();
  const std::vector<const Routine*> index_routines = ListIndexRoutines(catalog, index);
  if (index_routines.empty()) return {};
  // A replacement finds the function of a committed index through its committed calls, and locks
  // it. A lock on those callees would only add a deadlock.
  const std::shared_ptr<const Catalog> committed = editor.GetEnvironment().catalog->GetCommitted();
  std::vector<const Routine*> known_routines;
  for (const ObjectId table_id : {table.id, table.partition_bound.parent_id}) {
    const Table* committed_table = committed->FindTable(table_id);
    if (committed_table == nullptr) continue;
    // Without a partition, no build has locked the callees that a replacement added.
    if (committed_table->IsPartitioned() &&
        std::ranges::all_of(committed->GetPartitions(table_id).ListAll(), &Table::IsPartitioned))
      continue;
    for (const Index& committed_index : committed_table->indexes) {
      for (const Routine* routine : ListIndexRoutines(*committed, committed_index)) {
        if (std::ranges::count(index_routines, routine->id, &Routine::id) != 0)
          known_routines.push_back(routine);
      }
    }
  }
  const SearchPath& path = catalog.GetSearchPath();
  known_routines = ListReachableRoutines(*committed, path, std::move(known_routines));
  const std::vector<const Routine*> routines = ListReachableRoutines(catalog, path, index_routines);
  std::vector<ObjectId> routine_ids;
  for (const Routine* routine : routines) {
    if (std::ranges::count(index_routines, routine) != 0 ||
        std::ranges::count(known_routines, routine->id, &Routine::id) == 0)
      routine_ids.push_back(routine->id);
  }
  return routine_ids;
}

}  // namespace

Result<std::vector<StaleIndex>> ListStaleIndexes(SchemaEditor& editor) {
  ASSIGN_OR_RETURN(const std::vector<ObjectId> routine_ids, LockAffectedRoutines(editor));
  std::vector<StaleIndex> indexes;
  if (routine_ids.empty()) return indexes;
  const auto is_affected = [&](const Routine* routine) {
    return std::ranges::count(routine_ids, routine->id) != 0;
  };
  for (const auto& [id, table] : editor.GetCatalog().GetTables()) {
    if (table->IsPartitioned()) continue;
    for (const Index& index : table->indexes) {
      const std::vector<const Routine*> routines = ListIndexRoutines(editor.GetCatalog(), index);
      if (std::ranges::none_of(routines, is_affected)) continue;
      Status path_status = CheckPathHasTableCallees(editor, *table, index, routines, routine_ids);
      const auto is_of_other_tenant = [&](const auto& entry) {
        return IsRoutineOfOtherTenant(editor.GetCatalog(), *entry.second, *table, index);
      };
      if (path_status.IsOk() ||
          !std::ranges::all_of(editor.GetOriginalRoutines(), is_of_other_tenant))
        indexes.push_back({id, index.id, std::move(path_status)});
    }
  }
  return indexes;
}

Status LockIndexRoutines(SchemaEditor& editor, const Table& table, const Index& index) {
  if (ListIndexRoutines(editor.GetCatalog(), index).empty()) return {};
  const size_t retained_count = editor.GetStatement().GetTableLockCount();
  // Each lock refreshes the catalog, which can then have other calls.
  for (std::vector<ObjectId> locked_ids;;) {
    const std::vector<ObjectId> routine_ids = ListRoutinesToLock(editor, table, index);
    if (routine_ids == locked_ids) return {};
    locked_ids = routine_ids;
    for (const ObjectId id : routine_ids) {
      Status status = editor.LockObject(id, TableLockMode::kAccessShare, WaitPolicy::kSkipLocked);
      if (status.IsOk()) continue;
      if (status.GetCode() != StatusCode::kLockNotAvailable) return status;
      editor.GetStatement().ReleaseUnusedTableLocks(retained_count);
      locked_ids.clear();
      RETURN_IF_ERROR(editor.GetStatement().CheckInterrupts());
      RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessShare));
      break;
    }
  }
}

Status RebuildStaleIndex(SchemaEditor& editor, const StaleIndex& index) {
  RETURN_IF_ERROR(LockTableAfterParent(editor, index.table_id));
  if (editor.GetCatalog().FindRelation(index.index_id).index == nullptr) return {};
  if (!index.path_status.IsOk()) {
    ASSIGN_OR_RETURN(const bool has_row,
                     HasRows(editor, *editor.GetCatalog().FindTable(index.table_id)));
    if (has_row) return index.path_status;
  }
  return RebuildIndex(editor, index.table_id, index.index_id, /*is_concurrent=*/false);
}

Status CheckPathReproducesEntries(SchemaEditor& editor, const Table& table, const Index& index) {
  if (!index.is_valid || table.IsPartitioned() || !HasPathDependentCall(editor.GetCatalog(), index))
    return {};
  ASSIGN_OR_RETURN(const bool is_reproducible, HasReproducibleKeys(editor, table, index));
  if (is_reproducible) return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "index \"{}\" has other entries than its functions return with the search_path "
                   "of this session",
                   index.name)
      .WithHint(
          "Use the search_path of the table's writers. If the session has it, run REINDEX on the "
          "index first.");
}

Status WaitForEmptyPartitions(SchemaEditor& editor, const Table& parent, const Table& table) {
  const Catalog& catalog = editor.GetCatalog();
  const auto needs_check = [&](const Index& index) {
    return HasPathDependentCall(catalog, index) &&
           std::ranges::none_of(table.indexes, [&](const Index& own_index) {
             return ListIndexRoutines(catalog, own_index) == ListIndexRoutines(catalog, index);
           });
  };
  if (std::ranges::none_of(parent.indexes, needs_check)) return {};
  ASSIGN_OR_RETURN(const bool has_own_row, HasRows(editor, table));
  if (!has_own_row) return {};
  std::vector<ObjectId> partition_ids;
  for (const Table* partition : catalog.GetPartitions(parent.id).ListAll()) {
    ASSIGN_OR_RETURN(const bool has_row, HasRows(editor, *partition));
    if (has_row) return {};
    partition_ids.push_back(partition->id);
  }
  const size_t retained_count = editor.GetStatement().GetTableLockCount();
  for (const ObjectId id : partition_ids) {
    RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessShare));
    editor.GetStatement().ReleaseUnusedTableLocks(retained_count);
  }
  return {};
}

Status CheckPathReproducesSiblingEntries(SchemaEditor& editor, const Table& partition,
                                         const Index& index) {
  if (!HasPathDependentCall(editor.GetCatalog(), index)) return {};
  ASSIGN_OR_RETURN(const bool has_own_row, HasRows(editor, partition));
  if (!has_own_row) return {};
  const ObjectId parent_index_id = index.inherited_id;
  std::vector<ObjectId> sibling_ids;
  for (const Table* table :
       editor.GetCatalog().GetPartitions(partition.partition_bound.parent_id).ListAll()) {
    if (table->id != partition.id) sibling_ids.push_back(table->id);
  }
  // Returns false if the sibling has no rows to compare.
  const auto check_sibling = [&](ObjectId id) -> Result<bool> {
    const Table* sibling = editor.GetCatalog().FindTable(id);
    const Index* sibling_index = sibling ? sibling->FindInheritedIndex(parent_index_id) : nullptr;
    if (sibling_index == nullptr) return false;
    ASSIGN_OR_RETURN(const bool has_row, HasRows(editor, *sibling));
    if (has_row) RETURN_IF_ERROR(CheckPathReproducesEntries(editor, *sibling, *sibling_index));
    return has_row;
  };
  std::vector<ObjectId> unchecked_ids;
  for (const ObjectId id : sibling_ids) {
    // A wait for the sibling can deadlock, so the committed rows of a locked one are read without
    // a lock. A difference needs it: a REINDEX can have dropped the keyspace of the entries.
    Status lock_status =
        editor.LockObject(id, TableLockMode::kAccessShare, WaitPolicy::kSkipLocked);
    if (!lock_status.IsOk() && lock_status.GetCode() != StatusCode::kLockNotAvailable)
      return lock_status;
    Result<bool> is_checked = check_sibling(id);
    if (!lock_status.IsOk() && !is_checked.IsOk() &&
        is_checked.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState) {
      RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessShare));
      is_checked = check_sibling(id);
    }
    if (!is_checked.IsOk()) return is_checked.GetStatus();
    if (*is_checked) return {};
    if (!lock_status.IsOk()) unchecked_ids.push_back(id);
  }
  // Without its lock, a sibling appears empty if a TRUNCATE or rewrite has replaced its keyspace.
  for (const ObjectId id : unchecked_ids) {
    RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessShare));
    ASSIGN_OR_RETURN(const bool is_checked, check_sibling(id));
    if (is_checked) break;
  }
  return {};
}

}  // namespace tallydb::sql

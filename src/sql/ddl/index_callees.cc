#include "sql/ddl/index_callees.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "sql/analyzer/write_rules.h"
#include "sql/catalog/bound_text.h"
#include "sql/catalog/search_path.h"
#include "sql/system/builtin_functions.h"
#include "sql/types/session_services.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

struct CalledName {
  std::string schema;  // Can be empty.
  std::string name;

  auto operator<=>(const CalledName&) const = default;
};

void RemoveTrailingCharacters(std::string_view& text, std::string_view characters) {
  text = text.substr(0, text.find_last_not_of(characters) + 1);
}

bool IsIdentifierByte(unsigned char byte) {
  return absl::ascii_isalnum(byte) || byte == '_' || byte == '$' || !absl::ascii_isascii(byte);
}

// Removes and returns the identifier at the end of `text`. Returns "" if there is none.
std::string ConsumeLastIdentifier(std::string_view& text) {
  size_t begin = text.size();
  while (begin >= 2 && text[begin - 1] == '"' && text.rfind('"', begin - 2) != std::string::npos)
    begin = text.rfind('"', begin - 2);
  std::string name;
  if (begin < text.size()) {
    name = absl::StrReplaceAll(std::string(text.substr(begin + 1, text.size() - begin - 2)),
                               {{"\"\"", "\""}});
  } else {
    while (begin > 0 && IsIdentifierByte(text[begin - 1])) --begin;
    name = ConvertToLowercase(text.substr(begin));
  }
  text = text.substr(0, begin);
  return std::string(TruncateName(name));
}

// Returns each name that precedes a parenthesis, a comment or the end of a string. Ignores the
// boundaries of strings, because dynamic SQL can call a function too.
std::set<CalledName> ListCalledNames(std::string_view body) {
  std::set<CalledName> names;
  for (size_t offset = 0; offset < body.size(); ++offset) {
    const std::string_view suffix = body.substr(offset);
    if (suffix[0] != '(' && suffix[0] != '\'' && !suffix.starts_with("--") &&
        !suffix.starts_with("/*"))
      continue;
    std::string_view prefix = body.substr(0, offset);
    RemoveTrailingCharacters(prefix, kWhitespaceCharacters);
    CalledName called{.name = ConsumeLastIdentifier(prefix)};
    if (called.name.empty()) continue;
    RemoveTrailingCharacters(prefix, " \t");  // The preceding line can be a comment.
    if (prefix.ends_with('.')) {
      RemoveTrailingCharacters(prefix, ". \t");
      called.schema = ConsumeLastIdentifier(prefix);
    }
    // The first identifier can follow a dollar quote.
    names.insert({called.schema.substr(called.schema.rfind('$') + 1),
                  called.name.substr(called.name.rfind('$') + 1)});
    names.insert(std::move(called));
  }
  return names;
}

struct BodyIdentifiers {
  std::set<std::string> unqualified_names;
  // The names that whitespace or a comment can separate from a name that they qualify.
  std::set<std::string> detached_qualifiers;
};

// Includes the words in strings and comments.
BodyIdentifiers ListBodyIdentifiers(std::string_view body) {
  BodyIdentifiers identifiers;
  for (size_t offset = 1; offset <= body.size(); ++offset) {
    if (offset < body.size() && IsIdentifierByte(body[offset])) continue;
    std::string_view prefix = body.substr(0, offset);
    std::string_view suffix = body.substr(offset);
    if (prefix.ends_with('"') && suffix.starts_with('"')) continue;
    const std::string name = ConsumeLastIdentifier(prefix);
    if (name.empty() || prefix.ends_with('.')) continue;
    identifiers.unqualified_names.insert(name);
    ConsumeWhile(suffix, kWhitespaceCharacters);
    const bool has_dot = ConsumeCharacter(suffix, '.');
    ConsumeWhile(suffix, kWhitespaceCharacters);
    if (suffix.starts_with("--") || suffix.starts_with("/*") ||
        (has_dot && offset + 1 + suffix.size() < body.size()))
      identifiers.detached_qualifiers.insert(name);
  }
  return identifiers;
}

class CalleeFinder {
 public:
  CalleeFinder(const Catalog& catalog, const Table& table, const CalleeSearch& search)
      : catalog_(catalog),
        table_(table),
        can_infer_schemas_(search.can_infer_schemas),
        searches_all_schemas_(search.searches_all_schemas) {}

  IndexCallees FindCallees(const Index& index) {
    searches_all_schemas_ &= !HasRecordedPath(index);
    const std::vector<const Routine*> routines = ListIndexRoutines(catalog_, index);
    if (HasRecordedPath(index)) {
      for (const IndexSchema& entry : index.search_schemas)
        path_.push_back({ResolvePathElement(entry), entry.name, entry.is_inferred});
    } else if (searches_all_schemas_) {
      // Only the schemas that a name requires are added, so an ambiguous type name stays
      // unresolved.
      path_.push_back({.id = kCatalogSchemaOid, .name = "pg_catalog", .is_inferred = true});
    } else if (can_infer_schemas_) {
      InferSchema(table_.schema_id);
      for (const Routine* routine : routines) InferSchema(routine->schema_id);
      InferSchema(kPublicSchemaOid);
    }
    // An inferred schema can also have routines for the names that precede its discovery.
    do {
      result_ = {.search_schemas = path_};
      globally_searched_names_.clear();
      std::set<std::pair<ObjectId, Path>> visited;
      for (const Routine* routine : routines) pending_.emplace_back(routine->id, path_);
      while (!pending_.empty()) {
        const auto [entry, is_new] = visited.insert(std::move(pending_.back()));
        pending_.pop_back();
        if (const auto* routine = catalog_.FindRoutine(entry->first); is_new && routine != nullptr)
          VisitRoutine(*routine, entry->second);
      }
    } while (result_.search_schemas != path_);
    return std::move(result_);
  }

 private:
  using Path = std::vector<IndexSchema>;

  ObjectId FindUserSchemaId(ObjectId role_id) const {
    const Role* role = catalog_.FindRole(role_id);
    const Schema* schema = role != nullptr ? catalog_.FindSchema(role->name) : nullptr;
    return schema != nullptr ? schema->id : kNoObjectId;
  }

  ObjectId ResolvePathElement(const IndexSchema& entry) const {
    if (entry.name == kUserSchemaAlias) return FindUserSchemaId(table_.access.owner_id);
    const Schema* schema = entry.id == table_.schema_id ? nullptr : catalog_.FindSchema(entry.name);
    if (schema == nullptr) schema = catalog_.FindSchema(entry.id);
    return schema != nullptr ? schema->id : kNoObjectId;
  }

  // False for an inferred schema, and for a renamed one unless it has the table.
  bool IsSearchedByWriters(const IndexSchema& entry, const Path& path) const {
    if (entry.is_inferred) return false;
    return entry.name.empty() || entry.name == kUserSchemaAlias || entry.id == table_.schema_id ||
           std::ranges::count(path, catalog_.FindSchema(entry.id)->name, &IndexSchema::name) > 0;
  }

  // An unrelated role must not be able to add its schema to the path.
  bool HasTrustedOwner(const AccessControl& access, const Routine& caller) const {
    return catalog_.HasPrivilegesOfRole(access.owner_id, table_.access.owner_id) ||
           catalog_.HasPrivilegesOfRole(access.owner_id, caller.access.owner_id);
  }

  void InferSchema(ObjectId id) {
    const auto* schema = catalog_.FindSchema(id);
    if (schema != nullptr && !schema->IsTemporary() &&
        std::ranges::count(path_, id, &IndexSchema::id) == 0)
      path_.push_back({.id = id, .name = schema->name, .is_inferred = true});
  }

  void InferSchemasOfName(const Routine& caller, std::string_view name) {
    if (!FindBuiltinFunctions(name).empty()) return;
    bool is_found = false;
    for (const ObjectId id : {table_.schema_id, caller.schema_id, kPublicSchemaOid}) {
      if (catalog_.FindRoutines(id, name).empty()) continue;
      is_found = true;
      InferSchema(id);
    }
    if (is_found) return;
    const auto is_trusted = [&](const Routine* routine) {
      return HasTrustedOwner(routine->access, caller);
    };
    for (const auto& [id, schema] : catalog_.GetSchemas()) {
      if (std::ranges::any_of(catalog_.FindRoutines(id, name), is_trusted)) InferSchema(id);
    }
  }

  // With an unknown path, a call can select a routine outside the inferred schemas too.
  void SearchRoutinesOutsidePath(const Path& path, const std::string& name) {
    if (!globally_searched_names_.emplace(name, true).second) return;
    for (const auto& [id, schema] : catalog_.GetSchemas()) {
      if (schema->IsTemporary() || std::ranges::count(path, id, &IndexSchema::id) > 0) continue;
      for (const Routine* routine : catalog_.FindRoutines(id, name)) {
        result_.is_ambiguous = true;
        pending_.emplace_back(routine->id, path);
      }
    }
  }

  // Infers the schema of a type or relation if no other schema has that name.
  void InferSchemaOfTypeOrRelation(const Routine& caller, const std::string& name) {
    if (!globally_searched_names_.emplace(name, false).second) return;
    std::vector<std::pair<ObjectId, const AccessControl*>> matches;
    for (const auto& [id, schema] : catalog_.GetSchemas()) {
      if (schema->IsTemporary() || IsSystemSchema(id)) continue;
      if (const UserType* type = catalog_.FindUserType(id, name)) {
        matches.emplace_back(id, &type->access);
      } else if (const Relation relation = catalog_.FindRelation(id, name); relation.IsTable()) {
        matches.emplace_back(id, &relation.table->access);
      }
    }
    if (matches.empty()) return;
    const auto [schema_id, access] = matches.front();
    if (matches.size() == 1 && HasTrustedOwner(*access, caller)) InferSchema(schema_id);
    const auto has_match = [&](ObjectId id) {
      return std::ranges::any_of(matches, [&](const auto& match) { return match.first == id; });
    };
    const auto& session_ids = catalog_.GetSearchPath().schema_ids;
    const auto session_match = std::ranges::find_if(session_ids, has_match);
    const ObjectId session_schema_id =
        session_match != session_ids.end() ? *session_match : kNoObjectId;
    const bool is_hidden = has_match(table_.schema_id) && session_schema_id != table_.schema_id;
    result_.has_type_hidden_from_session |= is_hidden;
    const auto path_match = std::ranges::find_if(path_, has_match, &IndexSchema::id);
    result_.is_ambiguous |= matches.size() > 1 && path_match != path_.end() &&
                            (is_hidden || path_match->id != session_schema_id);
  }

  Path ParseSetClause(const Routine& routine, std::string_view value) const {
    const Role* role =
        catalog_.FindRole((routine.is_security_definer ? routine.access : table_.access).owner_id);
    Path path;
    for (const std::string& name :
         SplitIdentifiers(value, ',').value_or(std::vector<std::string>())) {
      if (const Schema* schema =
              catalog_.FindSchema(name == "$user" && role != nullptr ? role->name : name))
        path.push_back({.id = schema->id});
    }
    return path;
  }

  // Omits a routine that one with the same parameter types hides.
  std::vector<const Routine*> SearchRoutines(const Path& path, const std::string& name) {
    std::vector<const Routine*> routines;
    std::set<std::vector<Oid>> hidden_signatures;
    std::set<ObjectId> matching_schema_ids;
    bool has_uncertain_schema = false;
    for (const IndexSchema& entry : path) {
      const auto* schema = catalog_.FindSchema(entry.id);
      if (schema == nullptr) continue;
      for (const Routine* routine : catalog_.FindRoutines(entry.id, name)) {
        if (hidden_signatures.contains(routine->ListInputTypeOids())) continue;
        routines.push_back(routine);
        matching_schema_ids.insert(entry.id);
        if (!IsSearchedByWriters(entry, path)) {
          has_uncertain_schema = true;
        } else if ((catalog_.GetPrivileges(table_.access.owner_id, schema->access) &
                    kPrivilegeUsage) != 0) {
          hidden_signatures.insert(routine->ListInputTypeOids());
        }
      }
    }
    result_.is_ambiguous |= has_uncertain_schema &&
                            (matching_schema_ids.size() > 1 || !FindBuiltinFunctions(name).empty());
    return routines;
  }

  void VisitRoutine(const Routine& routine, Path path) {
    result_.routine_ids.insert(routine.id);
    std::string bound_text =
        routine.aggregate.transition_function + ' ' + routine.aggregate.final_function;
    for (const RoutineParameter& parameter : routine.parameters)
      bound_text += ' ' + parameter.default_expression;
    for (const Oid oid : ListBoundReferences(bound_text)) pending_.emplace_back(oid, path);
    for (IndexSchema& entry : path) {
      if (routine.is_security_definer && entry.name == kUserSchemaAlias)
        entry.id = FindUserSchemaId(routine.access.owner_id);
    }
    for (const auto& [name, value] : routine.settings) {
      if (name == "search_path") path = ParseSetClause(routine, value);
    }
    const BodyIdentifiers identifiers = ListBodyIdentifiers(routine.body);
    const bool is_path_unknown = searches_all_schemas_ && path == result_.search_schemas;
    if (is_path_unknown) {
      for (const std::string& name : identifiers.unqualified_names)
        InferSchemaOfTypeOrRelation(routine, name);
    }
    for (size_t name_index = 0; const CalledName& called : ListCalledNames(routine.body)) {
      // Dynamic SQL can have a placeholder for the schema.
      const Schema* schema = catalog_.FindSchema(called.schema);
      auto callees = SearchRoutines(schema != nullptr ? Path{{schema->id}} : path, called.name);
      if (callees.empty() && called.schema.empty() && can_infer_schemas_ &&
          path == result_.search_schemas)
        InferSchemasOfName(routine, called.name);
      if (is_path_unknown && schema == nullptr) SearchRoutinesOutsidePath(path, called.name);
      for (const std::string& qualifier : identifiers.detached_qualifiers) {
        if (const Schema* other = catalog_.FindSchema(qualifier);
            other != nullptr && schema == nullptr)
          std::ranges::copy(SearchRoutines({{other->id}}, called.name),
                            std::back_inserter(callees));
      }
      for (const Routine* callee : callees) {
        result_.calls.emplace(routine.id, name_index, callee->id);
        pending_.emplace_back(callee->id, path);
      }
      ++name_index;
    }
  }

  const Catalog& catalog_;
  const Table& table_;
  const bool can_infer_schemas_;
  bool searches_all_schemas_;
  std::set<std::pair<std::string, bool>> globally_searched_names_;  // True for a routine.
  Path path_;
  std::vector<std::pair<ObjectId, Path>> pending_;  // Routines, each with the path of its caller.
  IndexCallees result_;
};

}  // namespace

bool HasRecordedPath(const Index& index) {
  return !std::ranges::all_of(index.search_schemas, &IndexSchema::is_inferred);
}

Result<std::vector<IndexSchema>> ListSessionSchemas(const Catalog& catalog,
                                                    SessionServices& session) {
  std::vector<IndexSchema> schemas;
  if (catalog.GetSearchPath().schema_ids.empty()) return schemas;
  ASSIGN_OR_RETURN(const std::string setting, session.GetSetting("search_path"));
  for (const std::string& name :
       SplitIdentifiers(setting, ',').value_or(std::vector<std::string>())) {
    const Schema* schema = catalog.FindSchema(name);
    if (name != kTemporarySchemaAlias && (schema == nullptr || !schema->IsTemporary()))
      schemas.push_back({schema != nullptr ? schema->id : kNoObjectId, name});
  }
  return schemas;
}

const std::vector<IndexSchema>& GetPartitionSearchSchemas(const Catalog& catalog,
                                                          const Index& index) {
  if (ListIndexRoutines(catalog, index).empty()) return index.search_schemas;
  const std::vector<IndexSchema>* shared_schemas = nullptr;
  for (const auto& [id, table] : catalog.GetTables()) {
    const Index* partition_index = table->FindInheritedIndex(index.id);
    if (partition_index == nullptr) continue;
    const auto& schemas = GetPartitionSearchSchemas(catalog, *partition_index);
    if (schemas == index.search_schemas ||
        (shared_schemas != nullptr && schemas != *shared_schemas))
      return index.search_schemas;
    shared_schemas = &schemas;
  }
  return shared_schemas != nullptr ? *shared_schemas : index.search_schemas;
}

IndexCallees FindIndexCallees(const Catalog& catalog, const Table& table, const Index& index,
                              const CalleeSearch& search) {
  return CalleeFinder(catalog, table, search).FindCallees(index);
}

Status LockIndexCallees(SchemaEditor& editor, const Table& table, Index& index) {
  if (ListIndexRoutines(editor.GetCatalog(), index).empty()) return {};
  if (index.search_schemas.empty()) {
    ASSIGN_OR_RETURN(
        index.search_schemas,
        ListSessionSchemas(editor.GetCatalog(), *editor.GetEvaluationContext().session));
  }
  for (IndexCallees locked;;) {
    IndexCallees callees = FindIndexCallees(editor.GetCatalog(), table, index);
    if (callees.routine_ids == locked.routine_ids) return {};
    for (const ObjectId id : callees.routine_ids)
      RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessShare));
    locked = std::move(callees);
  }
}

Status CheckSessionHasIndexCallees(const Catalog& catalog, SessionServices& session,
                                   const Table& table, std::span<const Index> indexes) {
  for (const Index& index : indexes) {
    if (ListIndexRoutines(catalog, index).empty()) continue;
    const CalleeSearch literal_search{.can_infer_schemas = false};
    Index session_index = index;
    ASSIGN_OR_RETURN(session_index.search_schemas, ListSessionSchemas(catalog, session));
    const auto calls = FindIndexCallees(catalog, table, session_index, literal_search).calls;
    const auto expected_calls = FindIndexCallees(catalog, table, index).calls;
    if (calls == expected_calls ||
        (HasRecordedPath(index)
             ? calls == FindIndexCallees(catalog, table, index, literal_search).calls
             : std::ranges::includes(expected_calls, calls)))
      continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "cannot build the indexes of \"{}\": with this search_path, the functions of "
                     "index \"{}\" can call other functions than in its build",
                     table.name, index.name)
        .WithHint("Set the search_path of the table's writers. If that has changed, run REINDEX.");
  }
  return {};
}

}  // namespace tallydb::sql

#include "sql/ddl/publication_statements.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "sql/catalog/bound_text.h"
#include "sql/ddl/object_lookup.h"
#include "sql/deparser/stored_expression.h"
#include "sql/parser/option_list.h"
#include "sql/publication/writer_barrier.h"

namespace tallydb::sql {
namespace {

constexpr TableLockMode kPublicationLockMode = TableLockMode::kShareUpdateExclusive;

Status ApplyOptions(ParseNodeList options, Publication& publication) {
  RETURN_IF_ERROR(CheckOptionsAreDistinct(options));
  for (const ParseNode* node : options) {
    const std::string_view name = node->def_elem->defname;
    if (name == "publish_via_partition_root") {
      ASSIGN_OR_RETURN(publication.publishes_via_root, GetOptionBoolean(*node->def_elem));
      continue;
    }
    if (name != "publish")
      return MakeError(StatusCode::kSyntaxError, "unrecognized publication parameter: \"{}\"",
                       name);
    ASSIGN_OR_RETURN(const std::string text, GetOptionText(*node->def_elem));
    std::set<std::string> actions =
        absl::StrSplit(absl::AsciiStrToLower(text), absl::ByAnyChar(", "), absl::SkipEmpty());
    publication.publishes_inserts = actions.erase("insert") > 0;
    publication.publishes_updates = actions.erase("update") > 0;
    publication.publishes_deletes = actions.erase("delete") > 0;
    publication.publishes_truncates = actions.erase("truncate") > 0;
    if (!actions.empty()) {
      return MakeError(StatusCode::kSyntaxError, "unrecognized \"publish\" value: \"{}\"",
                       *actions.begin());
    }
  }
  return {};
}

Result<std::string> FormatRowFilter(SchemaEditor& editor, const Table& table,
                                    const ParseNode& condition) {
  ASSIGN_OR_RETURN(const SchemaExpressionProperties properties,
                   AnalyzeCheckConstraint(condition, table, editor.GetSchemaContext()));
  ConversionRules unused_rules{};
  ASSIGN_OR_RETURN(std::string text,
                   editor.FormatExpression(condition, properties.bindings, unused_rules));
  if (properties.volatility == Volatility::kImmutable && ListBoundReferences(text).empty() &&
      std::ranges::none_of(properties.column_indexes,
                           [&](int index) { return IsUserDefinedType(table.columns[index].type); }))
    return text;
  return Status(StatusCode::kFeatureNotSupported, "invalid publication WHERE expression")
      .WithDetail(
          "Only columns, constants, and immutable built-in functions and types are allowed.");
}

Result<std::vector<int>> ResolveColumnList(const Table& table, ParseNodeList names) {
  std::set<int> indexes;
  for (const ParseNode* name : names) {
    ASSIGN_OR_RETURN(const int index, table.ResolveColumn(GetStringValue(*name)));
    if (table.columns[index].is_generated) {
      return MakeError(StatusCode::kInvalidColumnReference,
                       "cannot use generated column \"{}\" in publication column list",
                       GetStringValue(*name));
    }
    if (!indexes.insert(index).second) {
      return MakeError(StatusCode::kDuplicateObject,
                       "duplicate column \"{}\" in publication column list", GetStringValue(*name));
    }
  }
  return std::vector(indexes.begin(), indexes.end());
}

Result<const Table*> LockMemberTable(SchemaEditor& editor,
                                     const PgQuery__PublicationTable& clause) {
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.LockRelation(QualifiedName::FromRangeVariable(*clause.relation),
                                       {.kind = std::nullopt, .lock_mode = kPublicationLockMode}));
  if (relation.IsTable() && IsPublishable(*relation.table)) return relation.table;
  return MakeError(StatusCode::kInvalidParameterValue, "cannot add relation \"{}\" to publication",
                   relation.GetName())
      .WithDetail("Only permanent tables can be published.");
}

Result<ObjectId> LockMemberSchema(SchemaEditor& editor, const PgQuery__PublicationObjSpec& object) {
  return editor.LockResolvedObject(TableLockMode::kAccessShare, [&]() -> Result<ObjectId> {
    ASSIGN_OR_RETURN(const Schema* schema, *object.name == '\0'
                                               ? FindCreationSchema(editor.GetCatalog(), {})
                                               : ResolveSchema(editor.GetCatalog(), object.name));
    if (!IsSystemSchema(schema->id) && !schema->IsTemporary()) return schema->id;
    return MakeError(StatusCode::kInvalidParameterValue, "cannot add schema \"{}\" to publication",
                     schema->name);
  });
}

bool IsRestricted(const PublicationTable& member) {
  return !member.row_filter.empty() || !member.column_indexes.empty();
}

Status MakeDuplicateMemberError(const SchemaEditor& editor, ObjectId id,
                                const Publication& publication) {
  return MakeError(StatusCode::kDuplicateObject, "{} is already member of publication \"{}\"",
                   DescribeAddress(editor.GetCatalog(), {id}), publication.name);
}

Status AddMembers(SchemaEditor& editor, ParseNodeList objects, Publication& publication) {
  const Publication original = publication;
  for (const ParseNode* node : objects) {
    const PgQuery__PublicationObjSpec& object = *node->publication_obj_spec;
    if (object.pubobjtype != PG_QUERY__PUBLICATION_OBJ_SPEC_TYPE__PUBLICATIONOBJ_TABLE) {
      if (!editor.GetCatalog().IsSuperuser(editor.GetRoleId()))
        return {StatusCode::kInsufficientPrivilege, "must be superuser to publish a schema"};
      ASSIGN_OR_RETURN(const ObjectId schema_id, LockMemberSchema(editor, object));
      if (original.IncludesSchema(schema_id))
        return MakeDuplicateMemberError(editor, schema_id, publication);
      if (publication.IncludesSchema(schema_id)) continue;
      ASSIGN_OR_RETURN(const ObjectId id, editor.AllocateId());
      publication.schemas.push_back({id, schema_id});
      continue;
    }
    const PgQuery__PublicationTable& clause = *object.pubtable;
    ASSIGN_OR_RETURN(const Table* table, LockMemberTable(editor, clause));
    PublicationTable member{.table_id = table->id};
    ASSIGN_OR_RETURN(member.column_indexes, ResolveColumnList(*table, PARSE_LIST(clause, columns)));
    if (clause.where_clause != nullptr) {
      ASSIGN_OR_RETURN(member.row_filter, FormatRowFilter(editor, *table, *clause.where_clause));
    }
    if (const PublicationTable* existing = publication.FindTable(table->id)) {
      if (original.FindTable(table->id) || IsRestricted(*existing) || IsRestricted(member))
        return MakeDuplicateMemberError(editor, table->id, publication);
      continue;
    }
    ASSIGN_OR_RETURN(member.id, editor.AllocateId());
    publication.tables.push_back(std::move(member));
  }
  return {};
}

Status RemoveMembers(SchemaEditor& editor, ParseNodeList objects, Publication& publication) {
  for (const ParseNode* node : objects) {
    const PgQuery__PublicationObjSpec& object = *node->publication_obj_spec;
    ObjectId id = kNoObjectId;
    if (object.pubobjtype == PG_QUERY__PUBLICATION_OBJ_SPEC_TYPE__PUBLICATIONOBJ_TABLE) {
      if (object.pubtable->where_clause != nullptr || object.pubtable->n_columns > 0) {
        return {StatusCode::kSyntaxError,
                "ALTER PUBLICATION ... DROP accepts no WHERE clause or column list"};
      }
      ASSIGN_OR_RETURN(const Table* table, LockMemberTable(editor, *object.pubtable));
      id = table->id;
    } else {
      ASSIGN_OR_RETURN(id, LockMemberSchema(editor, object));
    }
    if (std::erase_if(publication.tables,
                      [&](const auto& member) { return member.table_id == id; }) == 0 &&
        std::erase_if(publication.schemas,
                      [&](const auto& member) { return member.schema_id == id; }) == 0) {
      return MakeError(StatusCode::kUndefinedObject, "{} is not part of the publication",
                       DescribeAddress(editor.GetCatalog(), {id}));
    }
  }
  return {};
}

Status StorePublication(SchemaEditor& editor, const Publication& publication, bool adds_members) {
  for (const PublicationTable& member : publication.tables) {
    const Table& table = *editor.GetCatalog().FindTable(member.table_id);
    if (table.IsPartitioned() && IsRestricted(member) && !publication.publishes_via_root) {
      return MakeError(StatusCode::kInvalidParameterValue,
                       "a WHERE clause or column list for partitioned table \"{}\" needs "
                       "publish_via_partition_root",
                       table.name);
    }
    if (!member.column_indexes.empty() && !publication.schemas.empty()) {
      return MakeError(StatusCode::kInvalidParameterValue,
                       "cannot use column list for relation \"{}\" in a publication with TABLES IN "
                       "SCHEMA",
                       table.name);
    }
  }
  editor.Put(publication);
  if (!adds_members) return {};
  return WaitForUnlistedWriters(editor.GetStatement(), *editor.GetEnvironment().catalog,
                                publication);
}

// Returns the row filter of `member` for the new definition of its table.
Result<std::string> ConvertRowFilter(const Publication& publication, const PublicationTable& member,
                                     const Table& old_table, const Table& table) {
  if (table.is_unlogged) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "cannot change table \"{}\" to unlogged because it is part of a publication",
                     table.name);
  }
  std::string text = member.row_filter;
  std::vector<int> used_indexes;
  if (!text.empty()) {
    ASSIGN_OR_RETURN(used_indexes, ListUsedColumns(old_table, text));
  }
  for (const int index : used_indexes) {
    const Column& column = table.columns[index];
    if (column.is_dropped || column.name == old_table.columns[index].name) continue;
    ASSIGN_OR_RETURN(StoredExpression expression, StoredExpression::Parse(text));
    expression.RenameColumn(old_table.columns[index].name, column.name);
    ASSIGN_OR_RETURN(text, expression.Format());
  }
  std::ranges::copy(member.column_indexes, std::back_inserter(used_indexes));
  for (const int index : used_indexes) {
    const Column& column = table.columns[index];
    const Type& old_type = old_table.columns[index].type;
    if (!column.is_dropped && GetTypeOid(column.type) == GetTypeOid(old_type) &&
        column.type.modifier == old_type.modifier)
      continue;
    return MakeError(column.is_dropped ? StatusCode::kDependentObjectsStillExist
                                       : StatusCode::kFeatureNotSupported,
                     "cannot {} column \"{}\" because publication \"{}\" depends on it",
                     column.is_dropped ? "drop" : "alter the type of",
                     old_table.columns[index].name, publication.name)
        .WithHint("Change the row filter or column list with ALTER PUBLICATION first.");
  }
  return text;
}

// Returns nullopt if the statement has changed none of the members of publication `id`.
Result<std::optional<Publication>> ConvertPublication(const SchemaEditor& editor, ObjectId id) {
  const Catalog& catalog = editor.GetCatalog();
  const auto* original = std::get_if<Publication>(catalog.FindObject(id));
  if (original == nullptr) return std::optional<Publication>();
  Publication publication = *original;
  size_t change_count =
      std::erase_if(publication.tables,
                    [&](const auto& member) { return !catalog.FindTable(member.table_id); }) +
      std::erase_if(publication.schemas,
                    [&](const auto& member) { return !catalog.FindSchema(member.schema_id); });
  for (PublicationTable& member : publication.tables) {
    const Table* old_table = editor.FindOriginalTable(member.table_id);
    const Table* table = catalog.FindTable(member.table_id);
    if (old_table == table) continue;
    ASSIGN_OR_RETURN(std::string text, ConvertRowFilter(publication, member, *old_table, *table));
    if (text != member.row_filter) ++change_count;
    member.row_filter = std::move(text);
  }
  return change_count > 0 ? std::optional(std::move(publication)) : std::nullopt;
}

}  // namespace

Status ReservePublicationName(SchemaEditor& editor, std::string_view name) {
  RETURN_IF_ERROR(editor.LockName(kDatabaseObjectId, name));
  if (FindPublication(editor.GetCatalog(), name) == nullptr) return {};
  return MakeError(StatusCode::kDuplicateObject, "publication \"{}\" already exists", name);
}

Status CreatePublication(SchemaEditor& editor, const PgQuery__CreatePublicationStmt& statement) {
  RETURN_IF_ERROR(
      RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion4, "a publication"));
  const DatabaseDefinition& database = editor.GetCatalog().GetDatabase();
  if ((editor.GetCatalog().GetPrivileges(editor.GetRoleId(), database.access) & kPrivilegeCreate) ==
      0) {
    return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for database {}",
                     database.name);
  }
  if (statement.for_all_tables && !editor.GetCatalog().IsSuperuser(editor.GetRoleId())) {
    return {StatusCode::kInsufficientPrivilege,
            "must be superuser to create FOR ALL TABLES publication"};
  }
  Publication publication{.name = statement.pubname,
                          .access = {editor.GetRoleId()},
                          .has_all_tables = statement.for_all_tables != 0};
  RETURN_IF_ERROR(ReservePublicationName(editor, publication.name));
  RETURN_IF_ERROR(ApplyOptions(PARSE_LIST(statement, options), publication));
  RETURN_IF_ERROR(editor
                      .ResolveRole({.roletype = PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CURRENT_USER},
                                   TableLockMode::kAccessShare)
                      .GetStatus());
  ASSIGN_OR_RETURN(publication.id, editor.AllocateId());
  RETURN_IF_ERROR(AddMembers(editor, PARSE_LIST(statement, pubobjects), publication));
  return StorePublication(editor, publication, /*adds_members=*/true);
}

Status AlterPublication(SchemaEditor& editor, const PgQuery__AlterPublicationStmt& statement) {
  ASSIGN_OR_RETURN(
      const ObjectAddress address,
      LockNamedObject(
          editor, {.type = PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION, .name = statement.pubname},
          kPublicationLockMode));
  auto publication = std::get<Publication>(*editor.GetCatalog().FindObject(address.id));
  RETURN_IF_ERROR(ApplyOptions(PARSE_LIST(statement, options), publication));
  if (const ParseNodeList objects = PARSE_LIST(statement, pubobjects); !objects.empty()) {
    if (publication.has_all_tables) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "publication \"{}\" is defined as FOR ALL TABLES", publication.name);
    }
    if (statement.action == PG_QUERY__ALTER_PUBLICATION_ACTION__AP_SetObjects) {
      publication.tables.clear();
      publication.schemas.clear();
    }
    RETURN_IF_ERROR(statement.action == PG_QUERY__ALTER_PUBLICATION_ACTION__AP_DropObjects
                        ? RemoveMembers(editor, objects, publication)
                        : AddMembers(editor, objects, publication));
  }
  return StorePublication(
      editor, publication,
      statement.n_pubobjects > 0 &&
          statement.action != PG_QUERY__ALTER_PUBLICATION_ACTION__AP_DropObjects);
}

Status UpdatePublicationMembers(SchemaEditor& editor) {
  for (const auto publications = editor.GetCatalog().GetPublications();
       const auto& [id, original] : publications) {
    ASSIGN_OR_RETURN(std::optional<Publication> publication, ConvertPublication(editor, id));
    if (!publication) continue;
    RETURN_IF_ERROR(editor.LockObject(id, kPublicationLockMode));
    ASSIGN_OR_RETURN(publication, ConvertPublication(editor, id));
    if (publication) editor.Put(*std::move(publication));
  }
  return {};
}

}  // namespace tallydb::sql

#include "sql/ddl/extension_statements.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <span>

#include "sql/catalog/available_extensions.h"
#include "sql/ddl/routine_statements.h"
#include "sql/parser/option_list.h"

namespace tallydb::sql {
namespace {

Status AddFunction(SchemaEditor& editor, const Extension& extension,
                   const ExtensionFunction& function) {
  ASSIGN_OR_RETURN(const auto tree,
                   ParseTree::Parse(fmt::format(
                       "CREATE FUNCTION {} LANGUAGE sql STRICT AS $$SELECT pg_catalog.{}$$",
                       function.signature, function.expression)));
  return CreateExtensionRoutine(editor, extension, *tree->GetStatement(0).create_function_stmt);
}

}  // namespace

Status CreateExtension(SchemaEditor& editor, const PgQuery__CreateExtensionStmt& statement) {
  const std::string_view name = statement.extname;
  const auto check_is_absent = [&]() -> Status {
    const auto has_name = [&](const auto& entry) { return entry.second->name == name; };
    if (name != "plpgsql" && std::ranges::none_of(editor.GetCatalog().GetExtensions(), has_name))
      return MakeOkStatus();
    return MakeError(StatusCode::kDuplicateObject, "extension \"{}\" already exists", name);
  };
  if (Status status = check_is_absent(); !status.IsOk())
    return editor.SkipErrorIf(statement.if_not_exists, std::move(status));
  const std::span<const ExtensionDefinition> definitions = GetExtensionDefinitions();
  const auto definition = std::ranges::find(definitions, name, &ExtensionDefinition::name);
  if (definition == definitions.end()) {
    return MakeError(StatusCode::kFeatureNotSupported, "extension \"{}\" is not available", name)
        .WithHint("The available extensions are " +
                  absl::StrJoin(definitions, ", ",
                                [](std::string* text, const ExtensionDefinition& other) {
                                  *text += other.name;
                                }) +
                  ".");
  }
  const Catalog& catalog = editor.GetCatalog();
  if ((catalog.GetPrivileges(editor.GetRoleId(), catalog.GetDatabase().access) &
       kPrivilegeCreate) == 0)
    return MakeError(StatusCode::kInsufficientPrivilege,
                     "permission denied to create extension \"{}\"", name);
  RETURN_IF_ERROR(editor.LockName(kDatabaseObjectId, name));
  if (Status status = check_is_absent(); !status.IsOk())
    return editor.SkipErrorIf(statement.if_not_exists, std::move(status));

  RETURN_IF_ERROR(CheckOptionsAreDistinct(PARSE_LIST(statement, options)));
  std::string schema_name;
  for (const ParseNode* node : PARSE_LIST(statement, options)) {
    const std::string_view option = node->def_elem->defname;
    if (option == "cascade") continue;
    const std::string_view value = GetStringValue(*node->def_elem->arg);
    if (option == "schema") {
      schema_name = value;
    } else if (value != definition->version) {
      return MakeUnsupportedError(fmt::format("version \"{}\" of extension \"{}\"", value, name));
    }
  }
  Extension extension{.name = std::string(name),
                      .version = std::string(definition->version),
                      .comment = std::string(definition->comment)};
  ASSIGN_OR_RETURN(extension.schema_id,
                   editor.ResolveCreationSchema({.schema = schema_name, .name = name}));
  ASSIGN_OR_RETURN(extension.id, editor.AllocateId());
  RETURN_IF_ERROR(editor.LockObject(editor.GetRoleId(), TableLockMode::kAccessShare));
  extension.access.owner_id = editor.GetRoleId();
  editor.Put(extension);
  for (const ExtensionFunction& function : definition->functions)
    RETURN_IF_ERROR(AddFunction(editor, extension, function));
  return MakeOkStatus();
}

}  // namespace tallydb::sql

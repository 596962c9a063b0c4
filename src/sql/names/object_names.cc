#include "sql/names/object_names.h"

#include <algorithm>
#include <charconv>

#include "sql/catalog/bound_text.h"
#include "sql/catalog/search_path.h"
#include "sql/catalog/trigram_operators.h"
#include "sql/functions/unsupported_builtins.h"
#include "sql/names/builtin_functions.h"
#include "sql/names/name_resolver.h"
#include "sql/names/routine_names.h"
#include "sql/names/system_tables.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Parses `prefix` and `text` as one statement.
Result<std::shared_ptr<const ParseTree>> ParseDropOfName(std::string_view prefix,
                                                         std::string_view text) {
  auto tree = ParseTree::Parse(fmt::format("{} {}\nCASCADE", prefix, text));
  if (tree.IsOk() && (*tree)->GetStatementCount() == 1) {
    const PgQuery__DropStmt& statement = *(*tree)->GetStatement(0).drop_stmt;
    if (statement.n_objects == 1 && !statement.missing_ok) return tree;
  }
  return MakeError(StatusCode::kSyntaxError, "invalid name \"{}\"", text);
}

Result<Oid> ResolveTypeText(const Catalog& catalog, std::string_view text) {
  ASSIGN_OR_RETURN(const auto tree, ParseDropOfName("DROP TYPE", text));
  ASSIGN_OR_RETURN(
      const SignatureType type,
      ResolveSignatureType(catalog, *tree->GetStatement(0).drop_stmt->objects[0]->type_name));
  return type.GetOid();
}

std::span<const BuiltinFunction> FindBuiltinsByName(const QualifiedName& name) {
  if (!name.schema.empty() && name.schema != "pg_catalog") return {};
  return FindBuiltinFunctions(name.name);
}

// Returns 0A000 instead of `error` if PostgreSQL can have the function.
Status MakeMissingRoutineError(const QualifiedName& name, Status error) {
  if ((!name.schema.empty() && name.schema != "pg_catalog") || !IsUnsupportedBuiltin(name.name, {}))
    return error;
  return MakeUnsupportedError(fmt::format("the built-in function {}", name.name));
}

Result<Oid> ResolveSignatureText(const Catalog& catalog, std::string_view text) {
  ASSIGN_OR_RETURN(const auto tree, ParseDropOfName("DROP ROUTINE", text));
  const PgQuery__ObjectWithArgs& node =
      *tree->GetStatement(0).drop_stmt->objects[0]->object_with_args;
  if (node.args_unspecified)
    return Status(StatusCode::kInvalidTextRepresentation, "expected a left parenthesis");
  const QualifiedName name = QualifiedName::FromParts(PARSE_LIST(node, objname));

  std::vector<Oid> type_oids;
  for (const ParseNode* argument : PARSE_LIST(node, objargs)) {
    if (GetStringValue(*PARSE_LIST(*argument->type_name, names).back()) == "cstring") {
      type_oids.push_back(kCstringTypeOid);
      continue;
    }
    ASSIGN_OR_RETURN(const SignatureType type, ResolveSignatureType(catalog, *argument->type_name));
    type_oids.push_back(type.GetOid());
  }
  for (const BuiltinFunction& builtin : FindBuiltinsByName(name)) {
    if (builtin.parameter_type_oids == type_oids) return builtin.oid;
  }
  const auto routine =
      ResolveRoutineSignature(catalog, node, PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE);
  if (routine.IsOk()) return (*routine)->id;
  return MakeMissingRoutineError(name, routine.GetStatus());
}

Result<Oid> ResolveRoutineName(const Catalog& catalog, const QualifiedName& name) {
  ASSIGN_OR_RETURN(const std::vector<const Routine*> routines, ListRoutines(catalog, name));
  const std::span<const BuiltinFunction> builtins = FindBuiltinsByName(name);
  const size_t match_count = routines.size() + builtins.size();
  if (match_count == 1) return routines.empty() ? builtins[0].oid : routines[0]->id;
  if (match_count > 1)
    return MakeError(StatusCode::kAmbiguousFunction, "more than one function named \"{}\"",
                     name.Format());
  return MakeMissingRoutineError(name, MakeError(StatusCode::kUndefinedFunction,
                                                 "function \"{}\" does not exist", name.Format()));
}

struct ObjectName {
  ObjectId schema_id = kNoObjectId;
  std::string_view name;
  bool is_visible = false;

  std::string Format(const Catalog& catalog) const {
    return is_visible ? QuoteIdentifier(name) : FormatQualifiedName(catalog, schema_id, name);
  }
};

std::optional<ObjectName> FindRelationName(const Catalog& catalog, Oid oid) {
  ObjectName name;
  if (const SystemTable* table = FindVirtualTable(catalog.GetDatabase(), oid))
    name = {table->schema_oid, table->name};
  if (const Relation relation = catalog.FindRelation(oid); relation.Exists())
    name = {relation.GetSchemaId(), relation.GetName()};
  if (name.name.empty()) return std::nullopt;
  const Result<Relation> found = ResolveRelation(catalog, {.name = name.name});
  name.is_visible = found.IsOk() && GetRelationOid(*found) == oid;
  return name;
}

// Requires a type with a descriptor.
std::optional<ObjectName> FindUserTypeName(const Catalog& catalog, const Type& type) {
  const CatalogObject* object = catalog.FindObject(GetTypeObjectId(type.descriptor->oid));
  if (object == nullptr) return std::nullopt;
  const Result<Type> found = ResolveType(catalog, {.name = GetObjectName(*object)});
  return ObjectName{GetObjectSchemaId(*object), GetObjectName(*object),
                    found.IsOk() && GetTypeOid(*found) == type.descriptor->oid};
}

ObjectName GetRoutineName(const Catalog& catalog, const Routine& routine) {
  const Result<std::vector<const Routine*>> routines =
      ListRoutines(catalog, {.name = routine.name});
  if (!routines.IsOk()) return {routine.schema_id, routine.name, false};
  const auto first =
      std::ranges::find(*routines, routine.ListInputTypeOids(), &Routine::ListInputTypeOids);
  return {routine.schema_id, routine.name, first != routines->end() && (*first)->id == routine.id};
}

std::string FormatTypeList(const Catalog& catalog, const std::vector<Oid>& type_oids) {
  std::vector<std::string> names(type_oids.size());
  std::ranges::transform(type_oids, names.begin(),
                         [&](Oid oid) { return FormatObjectName(catalog, TypeId::kRegtype, oid); });
  return fmt::format("({})", fmt::join(names, ","));
}

std::optional<std::string> FindObjectName(const Catalog& catalog, TypeId alias_type, Oid oid) {
  if (alias_type == TypeId::kRegclass) {
    if (const auto name = FindRelationName(catalog, oid)) return name->Format(catalog);
  } else if (alias_type == TypeId::kRegtype) {
    if (const std::string_view name = FindPseudoTypeName(oid); !name.empty())
      return std::string(name);
    if (const auto type = catalog.FindType(oid))
      return type->descriptor ? FormatTypeReference(catalog, *type) : FormatType(*type);
  } else if (alias_type == TypeId::kRegnamespace) {
    if (const Schema* schema = catalog.FindSchema(oid)) return QuoteIdentifier(schema->name);
  } else if (alias_type == TypeId::kRegrole) {
    if (const Role* role = catalog.FindRole(oid)) return QuoteIdentifier(role->name);
  } else if (const BuiltinFunction* builtin = FindBuiltinFunction(oid)) {
    if (alias_type == TypeId::kRegprocedure)
      return QuoteIdentifier(builtin->name) + FormatTypeList(catalog, builtin->parameter_type_oids);
    return ObjectName{kCatalogSchemaOid, builtin->name,
                      ResolveRoutineName(catalog, {.name = builtin->name}).IsOk()}
        .Format(catalog);
  } else if (const Routine* routine = catalog.FindRoutine(oid)) {
    if (alias_type == TypeId::kRegproc) {
      const Result<Oid> found = ResolveRoutineName(catalog, {.name = routine->name});
      return ObjectName{routine->schema_id, routine->name, found.IsOk() && *found == oid}.Format(
          catalog);
    }
    return FormatRoutineName(catalog, *routine) +
           FormatTypeList(catalog, routine->ListInputTypeOids());
  }
  return std::nullopt;
}

std::string FormatReferencedName(const Catalog& catalog, const BoundReference& reference) {
  const Oid oid = reference.oid;
  TypeId alias_type = catalog.FindRelation(oid).Exists() ? TypeId::kRegclass : TypeId::kRegtype;
  if (catalog.FindSchema(oid) != nullptr) alias_type = TypeId::kRegnamespace;
  if (catalog.FindRole(oid) != nullptr) alias_type = TypeId::kRegrole;
  if (const Routine* routine = catalog.FindRoutine(oid)) {
    if (!reference.is_literal) return FormatRoutineName(catalog, *routine);
    alias_type = reference.is_regproc ? TypeId::kRegproc : TypeId::kRegprocedure;
  }
  const std::string name = FormatObjectName(catalog, alias_type, oid);
  return reference.is_literal ? QuoteLiteral(name) : name;
}

}  // namespace

Result<Oid> ResolveObjectName(const Catalog& catalog, TypeId alias_type, std::string_view name) {
  if (Oid oid = 0; name == "-" || std::from_chars(name.begin(), name.end(), oid) ==
                                      std::from_chars_result{name.end()}) {
    return oid;
  }
  if (alias_type == TypeId::kRegtype) return ResolveTypeText(catalog, name);
  const auto parts = SplitIdentifiers(name, '.').value_or(std::vector<std::string>());
  if (alias_type == TypeId::kRegprocedure && !name.starts_with(kObjectIdSchemaName))
    return ResolveSignatureText(catalog, name);
  const bool has_one_part = alias_type == TypeId::kRegnamespace || alias_type == TypeId::kRegrole;
  const size_t maximum_part_count =
      has_one_part && !catalog.GetSearchPath().accepts_object_ids ? 1 : 3;
  if (parts.empty() || parts.size() > maximum_part_count)
    return Status(StatusCode::kInvalidName, "invalid name syntax");
  const QualifiedName qualified{parts.size() > 1 ? parts.end()[-2] : std::string_view(),
                                parts.back(), parts.size() > 2 ? parts[0] : std::string_view()};
  if (alias_type == TypeId::kRegclass) {
    RETURN_IF_ERROR(LookUpRelation(catalog, qualified).GetStatus());
    ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(catalog, qualified));
    return GetRelationOid(relation);
  }
  if (const Oid oid = FindBoundOid(catalog, qualified)) return oid;
  if (alias_type == TypeId::kRegnamespace) {
    ASSIGN_OR_RETURN(const Schema* schema, ResolveSchema(catalog, parts[0]));
    return schema->id;
  }
  if (alias_type != TypeId::kRegrole) return ResolveRoutineName(catalog, qualified);
  ASSIGN_OR_RETURN(const Role* role, catalog.ResolveRole(parts[0]));
  return role->id;
}

std::string FormatObjectName(const Catalog& catalog, TypeId alias_type, Oid oid) {
  return oid == 0 ? "-" : FindObjectName(catalog, alias_type, oid).value_or(std::to_string(oid));
}

std::optional<bool> IsObjectVisible(const Catalog& catalog, TypeId alias_type, Oid oid) {
  if (alias_type == TypeId::kRegproc && FindBuiltinFunction(oid) != nullptr) return true;
  std::optional<ObjectName> name;
  if (alias_type == TypeId::kRegclass) name = FindRelationName(catalog, oid);
  if (const auto type = catalog.FindType(oid); type && alias_type == TypeId::kRegtype) {
    if (type->descriptor) name = FindUserTypeName(catalog, *type);
    if (!name) return true;
  }
  if (const Routine* routine = catalog.FindRoutine(oid);
      routine && alias_type == TypeId::kRegproc) {
    name = GetRoutineName(catalog, *routine);
  }
  return name ? std::optional(name->is_visible) : std::nullopt;
}

std::string FormatTypeReference(const Catalog& catalog, const Type& type) {
  if (const auto name = type.descriptor ? FindUserTypeName(catalog, type) : std::nullopt) {
    return name->Format(catalog) + (IsArrayOfDescribedType(type) ? "[]" : "");
  }
  // "character" and "bit" without a length would have the length 1.
  if (GetElementType(type.id) == TypeId::kBit && type.modifier < 0)
    return IsArrayType(type.id) ? "\"bit\"[]" : "\"bit\"";
  if (GetElementType(type.id) != TypeId::kBpchar || type.modifier >= 0) return FormatType(type);
  return IsArrayType(type.id) ? "bpchar[]" : "bpchar";
}

std::string FormatRoutineName(const Catalog& catalog, const Routine& routine) {
  return GetRoutineName(catalog, routine).Format(catalog);
}

std::string BindStoredText(const Catalog& catalog, std::string_view text) {
  if (text.find("val(") == std::string_view::npos &&
      text.find("regclass") == std::string_view::npos)
    return std::string(text);
  return BindSequenceNames(text, [&](std::string_view name) {
    const Result<Oid> oid =
        ResolveObjectName(catalog.CopyForStoredDefinitions(), TypeId::kRegclass, name);
    return oid.IsOk() && catalog.FindRelation(*oid).Exists() ? *oid : 0;
  });
}

std::string FormatStoredText(const Catalog& catalog, std::string_view text) {
  return ReplaceBoundReferences(
      QualifyTrigramOperators(catalog, BindStoredText(catalog, text)),
      [&](const BoundReference& reference) { return FormatReferencedName(catalog, reference); });
}

}  // namespace tallydb::sql

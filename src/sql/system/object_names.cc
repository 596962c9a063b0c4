#include "sql/system/object_names.h"

#include <algorithm>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/system/system_tables.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Splits a name at its dots. Removes the quotes of quoted parts and folds the case of the others.
Result<std::vector<std::string>> SplitQualifiedName(std::string_view text) {
  const Status syntax_error(StatusCode::kInvalidName, "invalid name syntax");
  std::vector<std::string> parts;
  do {
    ConsumeWhile(text, kWhitespaceCharacters);
    std::string& part = parts.emplace_back();
    if (!text.starts_with('"')) {
      part = ConvertToLowercase(text.substr(0, text.find_first_of(". \t\r\n")));
      text.remove_prefix(part.size());
    } else {
      while (ConsumeCharacter(text, '"')) {
        const size_t end = text.find('"');
        if (end == std::string_view::npos) return syntax_error;
        part += text.substr(0, end);
        text.remove_prefix(end + 1);
        if (text.starts_with('"')) part += '"';
      }
    }
    if (part.empty()) return syntax_error;
    part.resize(TruncateName(part).size());
    ConsumeWhile(text, kWhitespaceCharacters);
  } while (ConsumeCharacter(text, '.'));
  if (!text.empty()) return syntax_error;
  return parts;
}

Result<Oid> ResolveSchema(std::string_view name) {
  const BuiltinObject* schema = std::ranges::find(kSchemas, name, &BuiltinObject::name);
  if (schema != std::end(kSchemas)) return schema->oid;
  return MakeError(StatusCode::kInvalidSchemaName, "schema \"{}\" does not exist", name);
}

Result<Oid> ResolveRelation(const Catalog& catalog, const std::vector<std::string>& parts) {
  const std::string_view schema_name = parts.size() > 1 ? parts.end()[-2] : std::string_view();
  if (!schema_name.empty()) RETURN_IF_ERROR(ResolveSchema(schema_name).GetStatus());
  if (const SystemTable* table = FindVirtualTable(schema_name, parts.back())) return table->oid;
  const Relation relation = catalog.FindRelation(parts.back());
  if (!relation.Exists() || (!schema_name.empty() && schema_name != kPublicSchemaName)) {
    return MakeError(StatusCode::kUndefinedTable, "relation \"{}\" does not exist",
                     fmt::join(parts, "."));
  }
  if (relation.index != nullptr) return relation.index->id;
  return relation.table != nullptr ? relation.table->id : relation.sequence->id;
}

Result<Oid> ResolveType(std::string_view text) {
  std::string name = ConvertToLowercase(TrimWhitespace(text));
  if (const std::string_view prefix = "pg_catalog."; name.starts_with(prefix)) {
    name.erase(0, prefix.size());
  }
  const bool is_array = name.ends_with("[]");
  if (is_array) name.resize(name.size() - 2);
  if (const size_t open = name.find('('), close = name.find(')'); open < close) {
    name.erase(open, close - open + 1);
  }
  constexpr std::pair<std::string_view, std::string_view> kSynonyms[] = {
      {"int", "int4"}, {"decimal", "numeric"}, {"float", "float8"}, {"char", "bpchar"}};
  std::string_view catalog_name = name;
  for (const auto& [synonym, synonym_catalog_name] : kSynonyms) {
    if (name == synonym) catalog_name = synonym_catalog_name;
  }
  for (uint8_t id = 0; id < kScalarTypeCount; ++id) {
    const TypeProperties& properties = GetTypeProperties(TypeId{id});
    if (name == properties.sql_name) catalog_name = properties.catalog_name;
  }
  ASSIGN_OR_RETURN(const Type type, ResolveTypeName(catalog_name, {}, is_array));
  return GetTypeOid(type.id);
}

std::optional<std::string> FindRelationName(const Catalog& catalog, Oid oid) {
  if (const SystemTable* table = FindVirtualTable(oid)) {
    return (table->schema_oid == kInformationSchemaOid ? "information_schema." : "") + table->name;
  }
  const Relation relation = catalog.FindRelation(oid);
  if (!relation.Exists()) return std::nullopt;
  if (relation.index != nullptr) return QuoteIdentifier(relation.index->name);
  return QuoteIdentifier(relation.table != nullptr ? relation.table->name
                                                   : relation.sequence->name);
}

}  // namespace

Result<Oid> ResolveObjectName(const Catalog& catalog, TypeId alias_type, std::string_view name) {
  if (alias_type == TypeId::kRegtype) return ResolveType(name);
  ASSIGN_OR_RETURN(const std::vector<std::string> parts, SplitQualifiedName(name));
  if (alias_type == TypeId::kRegclass) return ResolveRelation(catalog, parts);
  if (alias_type == TypeId::kRegnamespace) return ResolveSchema(parts.back());
  if (parts.back() == kArrayInputFunction.name) return kArrayInputFunction.oid;
  return MakeError(StatusCode::kFeatureNotSupported, "the OID of function \"{}\" is not supported",
                   name);
}

std::string FormatObjectName(const Catalog& catalog, TypeId alias_type, Oid oid) {
  std::optional<std::string> name;
  if (alias_type == TypeId::kRegclass) name = FindRelationName(catalog, oid);
  if (const std::optional<TypeId> type = FindTypeByOid(oid);
      type && alias_type == TypeId::kRegtype) {
    name = FormatType(*type);
  }
  if (const BuiltinObject* schema = std::ranges::find(kSchemas, oid, &BuiltinObject::oid);
      schema != std::end(kSchemas) && alias_type == TypeId::kRegnamespace) {
    name = schema->name;
  }
  if (alias_type == TypeId::kRegproc && oid == kArrayInputFunction.oid)
    name = kArrayInputFunction.name;
  return name.value_or(oid == 0 ? "-" : std::to_string(oid));
}

}  // namespace tallydb::sql

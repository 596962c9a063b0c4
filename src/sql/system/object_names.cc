#include "sql/system/object_names.h"

#include <algorithm>
#include <charconv>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/catalog/search_path.h"
#include "sql/system/name_resolver.h"
#include "sql/system/system_tables.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

Result<Oid> ResolveTypeText(std::string_view text) {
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
  if (Oid oid = 0; name == "-" || std::from_chars(name.begin(), name.end(), oid) ==
                                      std::from_chars_result{name.end()})
    return oid;
  if (alias_type == TypeId::kRegtype) return ResolveTypeText(name);
  const std::vector<std::string> parts =
      SplitIdentifiers(name, '.').value_or(std::vector<std::string>());
  if (parts.empty()) return Status(StatusCode::kInvalidName, "invalid name syntax");
  if (alias_type == TypeId::kRegclass) {
    const QualifiedName qualified{parts.size() > 1 ? parts.end()[-2] : std::string_view(),
                                  parts.back()};
    RETURN_IF_ERROR(LookUpRelation(catalog, qualified).GetStatus());
    ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(catalog, qualified));
    return relation.system_table != nullptr ? relation.system_table->oid : relation.GetId();
  }
  if (alias_type == TypeId::kRegnamespace) {
    ASSIGN_OR_RETURN(const Schema* schema, ResolveSchema(catalog, parts.back()));
    return schema->id;
  }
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

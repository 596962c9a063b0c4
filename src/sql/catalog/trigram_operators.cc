#include "sql/catalog/trigram_operators.h"

#include <algorithm>

#include "sql/catalog/bound_text.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr std::string_view kTrigramOperatorNames[] = {"%", "<->"};

std::string FormatQualifiedOperator(std::string_view schema_name, std::string_view name) {
  return fmt::format("OPERATOR({}.{})", QuoteIdentifier(schema_name), name);
}

}  // namespace

const Extension* FindTrigramExtension(const Catalog& catalog) {
  for (const auto& [id, extension] : catalog.GetExtensions()) {
    if (extension->name == "pg_trgm") return extension.get();
  }
  return nullptr;
}

bool IsTrigramOperation(std::string_view operator_name, TypeId result_type) {
  return (operator_name == "%" && result_type == TypeId::kBool) ||
         (operator_name == "<->" && result_type == TypeId::kFloat4);
}

bool ContainsTrigramOperator(std::string_view stored_text) {
  return stored_text.find("OPERATOR(") != std::string_view::npos &&
         std::ranges::any_of(kTrigramOperatorNames, [&](std::string_view name) {
           return ReplaceConstant(stored_text, FormatQualifiedOperator(kPublicSchemaName, name),
                                  "") != stored_text;
         });
}

bool AreStoredExpressionsEqual(std::string left, std::string right) {
  for (std::string* text : {&left, &right}) {
    for (const std::string_view name : kTrigramOperatorNames)
      *text = ReplaceConstant(*text, FormatQualifiedOperator(kPublicSchemaName, name), name);
  }
  return left == right;
}

std::string FormatTrigramOperator(const Catalog& catalog, std::string_view name) {
  const Extension* extension = FindTrigramExtension(catalog);
  if (extension == nullptr || extension->schema_id == kCatalogSchemaOid ||
      std::ranges::count(catalog.GetSearchPath().schema_ids, extension->schema_id) > 0)
    return std::string(name);
  return FormatQualifiedOperator(catalog.FindSchema(extension->schema_id)->name, name);
}

std::string QualifyTrigramOperators(const Catalog& catalog, std::string stored_text) {
  const Extension* extension = FindTrigramExtension(catalog);
  if (extension == nullptr) return stored_text;
  for (const std::string_view name : kTrigramOperatorNames) {
    stored_text = ReplaceConstant(
        stored_text, FormatQualifiedOperator(kPublicSchemaName, name),
        FormatQualifiedOperator(catalog.FindSchema(extension->schema_id)->name, name));
  }
  return stored_text;
}

}  // namespace tallydb::sql

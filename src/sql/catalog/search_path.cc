#include "sql/catalog/search_path.h"

#include <algorithm>

#include "sql/types/strings.h"

namespace tallydb::sql {

std::optional<std::vector<std::string>> SplitIdentifiers(std::string_view text, char separator) {
  std::vector<std::string> parts;
  if (TrimWhitespace(text).empty()) return parts;
  do {
    ConsumeWhile(text, kWhitespaceCharacters);
    std::string& part = parts.emplace_back();
    if (!text.starts_with('"')) {
      part = ConvertToLowercase(text.substr(
          0, std::min(text.find(separator), text.find_first_of(kWhitespaceCharacters))));
      if (part.empty()) return std::nullopt;
      text.remove_prefix(part.size());
    }
    while (ConsumeCharacter(text, '"')) {
      const size_t end = text.find('"');
      if (end == std::string_view::npos) return std::nullopt;
      part += text.substr(0, end);
      text.remove_prefix(end + 1);
      if (text.starts_with('"')) part += '"';
    }
    part.resize(TruncateName(part).size());
    ConsumeWhile(text, kWhitespaceCharacters);
  } while (ConsumeCharacter(text, separator));
  if (!text.empty()) return std::nullopt;
  return parts;
}

SearchPath ResolveSearchPath(const Catalog& catalog, std::string_view setting, ObjectId role_id,
                             ObjectId temporary_schema_id) {
  SearchPath path{.schema_ids = {}};
  if (catalog.FindSchema(temporary_schema_id) != nullptr)
    path.temporary_schema_id = temporary_schema_id;
  if (catalog.HasRowSecurity()) path.policy_role_id = role_id;
  for (const auto& [id, schema] : catalog.GetSchemas()) {
    if ((catalog.GetPrivileges(role_id, schema->access) & kPrivilegeUsage) == 0) {
      path.denied_schema_ids.push_back(id);
    }
  }
  const Role* role = catalog.FindRole(role_id);
  for (const std::string& name :
       SplitIdentifiers(setting, ',').value_or(std::vector<std::string>())) {
    const Schema* schema =
        catalog.FindSchema(name == "$user" && role != nullptr ? role->name : name);
    if (name == kTemporarySchemaAlias) {
      path.creates_temporary_objects |= path.schema_ids.empty();
      schema = catalog.FindSchema(temporary_schema_id);
    } else if (schema != nullptr && schema->IsTemporary()) {
      continue;
    }
    if (schema != nullptr && !std::ranges::binary_search(path.denied_schema_ids, schema->id) &&
        std::ranges::count(path.schema_ids, schema->id) == 0) {
      path.schema_ids.push_back(schema->id);
    }
  }
  return path;
}

}  // namespace tallydb::sql

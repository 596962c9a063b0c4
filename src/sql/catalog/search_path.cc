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
  SearchPath path{.listed_schema_ids = {}};
  if (catalog.FindSchema(temporary_schema_id) != nullptr)
    path.temporary_schema_id = temporary_schema_id;
  if (catalog.HasRowSecurity()) path.policy_role_id = role_id;
  for (const auto& [id, schema] : catalog.GetSchemas()) {
    if (!catalog.CanUseSchema(role_id, *schema)) {
      path.denied_schema_ids.push_back(id);
    }
  }
  const Role* role = catalog.FindRole(role_id);
  if (const Schema* schema = role != nullptr ? catalog.FindSchema(role->name) : nullptr;
      schema != nullptr && !schema->IsTemporary())
    path.user_schema_id = schema->id;
  for (const std::string& name :
       SplitIdentifiers(setting, ',').value_or(std::vector<std::string>())) {
    const Schema* schema = catalog.FindSchema(name);
    if (name == "$user") {
      path.listed_schema_ids.push_back(kNoObjectId);
    } else if (name == kTemporarySchemaAlias) {
      SelectUsableSchemas(path);
      path.creates_temporary_objects |= path.schema_ids.empty();
      if (path.temporary_schema_id != kNoObjectId)
        path.listed_schema_ids.push_back(path.temporary_schema_id);
    } else if (schema != nullptr && !schema->IsTemporary()) {
      path.listed_schema_ids.push_back(schema->id);
    }
  }
  SelectUsableSchemas(path);
  return path;
}

void SelectUsableSchemas(SearchPath& path) {
  path.schema_ids.clear();
  for (ObjectId id : path.listed_schema_ids) {
    if (id == kNoObjectId) id = path.user_schema_id;
    if (id != kNoObjectId && !std::ranges::binary_search(path.denied_schema_ids, id) &&
        std::ranges::count(path.schema_ids, id) == 0)
      path.schema_ids.push_back(id);
  }
}

}  // namespace tallydb::sql

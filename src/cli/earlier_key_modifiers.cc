#include "cli/earlier_key_modifiers.h"

#include "sql/catalog/catalog_codec.h"

namespace tallydb::cli {
namespace {

Status CollectModifiers(const GroupRecord& record, sql::KeyModifiers& modifiers) {
  if (record.type == GroupRecordType::kLargeWriteChunk) return MakeOkStatus();
  return sql::CollectKeyModifiers(record.mutation_list, modifiers);
}

// Returns the keys without a modifier that `mutation` defines, unless sql::PreservesKeyText holds.
Result<sql::KeyModifiers> ListUnmodifiedKeysOfEarlierRelease(const Mutation& mutation) {
  sql::KeyModifiers modifiers;
  if (mutation.type != MutationType::kPut || GetKeyspace(mutation.key) != kCatalogKeyspace)
    return modifiers;
  ASSIGN_OR_RETURN(const bool preserves_key_text, sql::PreservesKeyText(mutation.value));
  if (preserves_key_text) return modifiers;
  std::string definition;
  AppendMutation(definition, mutation);
  RETURN_IF_ERROR(sql::CollectKeyModifiers(definition, modifiers));
  std::erase_if(modifiers, [](const auto& entry) { return entry.second != sql::kNoTypeModifier; });
  return modifiers;
}

}  // namespace

Status EarlierKeyModifiers::UpdateFormatter(std::span<const LogEntry> entries,
                                            HistoryReader visit_earlier_records,
                                            LogFormatter& formatter) {
  for (const LogEntry& entry : entries) {
    RETURN_IF_ERROR(VisitRecords(entry, [&](const GroupRecord& record) {
      if (record.type == GroupRecordType::kLargeWriteChunk) return MakeOkStatus();
      for (ByteReader reader(record.mutation_list); const auto mutation = ReadMutation(reader);)
        RETURN_IF_ERROR(
            CheckMutation(entry.GetIndex(), *mutation, visit_earlier_records, formatter));
      return CollectModifiers(record, defined_keys_);
    }));
  }
  return MakeOkStatus();
}

Status EarlierKeyModifiers::CheckMutation(LogIndex index, const Mutation& mutation,
                                          HistoryReader visit_earlier_records,
                                          LogFormatter& formatter) {
  ASSIGN_OR_RETURN(const sql::KeyModifiers keys, ListUnmodifiedKeysOfEarlierRelease(mutation));
  if (!keys.empty() && !modifiers_) {
    sql::KeyModifiers modifiers;
    ASSIGN_OR_RETURN(is_history_complete_, visit_earlier_records([&](const GroupRecord& record) {
                       return CollectModifiers(record, modifiers);
                     }));
    modifiers_ = std::move(modifiers);
  }
  if (!modifiers_) return MakeOkStatus();
  for (const auto& [column, modifier] : keys) {
    if (const auto earlier = modifiers_->extract(column)) {
      if (earlier.mapped() != modifier) formatter.AddKeyModifiers({{column, earlier.mapped()}});
    } else if (!is_history_complete_ && !defined_keys_.contains(column)) {
      ASSIGN_OR_RETURN(const sql::CatalogObject table, sql::DecodeCatalogObject(mutation.value));
      formatter.AddUnknownKeyChange(index, std::get<sql::Table>(table).FormatStreamName());
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::cli

#include "cli/earlier_key_modifiers.h"

#include "sql/catalog/catalog_codec.h"

namespace tallydb::cli {
namespace {

Status CollectModifiers(const GroupRecord& record, sql::KeyModifiers& modifiers) {
  if (record.type == GroupRecordType::kLargeWriteChunk) return MakeOkStatus();
  return sql::CollectKeyModifiers(record.mutation_list, modifiers);
}

// Omits the tables for which sql::PreservesKeyText holds.
Status CollectEarlierReleaseModifiers(const GroupRecord& record, sql::KeyModifiers& modifiers) {
  if (record.type == GroupRecordType::kLargeWriteChunk) return MakeOkStatus();
  std::string definitions;
  for (ByteReader reader(record.mutation_list); const auto mutation = ReadMutation(reader);) {
    if (mutation->type != MutationType::kPut || GetKeyspace(mutation->key) != kCatalogKeyspace)
      continue;
    ASSIGN_OR_RETURN(const bool preserves_key_text, sql::PreservesKeyText(mutation->value));
    if (!preserves_key_text) AppendMutation(definitions, *mutation);
  }
  return sql::CollectKeyModifiers(definitions, modifiers);
}

}  // namespace

Status EarlierKeyModifiers::UpdateFormatter(
    std::span<const LogEntry> entries,
    absl::FunctionRef<Status(RecordVisitor)> visit_earlier_records, LogFormatter& formatter) {
  sql::KeyModifiers new_modifiers;
  for (const LogEntry& entry : entries) {
    RETURN_IF_ERROR(VisitRecords(entry, [&](const GroupRecord& record) {
      return CollectEarlierReleaseModifiers(record, new_modifiers);
    }));
  }
  std::erase_if(new_modifiers,
                [](const auto& entry) { return entry.second != sql::kNoTypeModifier; });
  if (new_modifiers.empty()) return MakeOkStatus();
  if (!modifiers_) {
    sql::KeyModifiers modifiers;
    RETURN_IF_ERROR(visit_earlier_records(
        [&](const GroupRecord& record) { return CollectModifiers(record, modifiers); }));
    modifiers_ = std::move(modifiers);
  }
  for (const auto& [column, modifier] : new_modifiers) {
    const auto earlier = modifiers_->extract(column);
    if (earlier && earlier.mapped() != modifier)
      formatter.AddKeyModifiers({{column, earlier.mapped()}});
  }
  return MakeOkStatus();
}

}  // namespace tallydb::cli

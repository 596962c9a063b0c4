#pragma once

#include <set>
#include <string>
#include <string_view>

#include "commit/pipeline/commit_group.h"
#include "log/log_entry.h"
#include "sql/catalog/row_formatter.h"

namespace tallydb {

enum class LogFormat : uint8_t { kText, kJson };

// How the table definitions relate to one record.
struct RecordSummary {
  sql::DefinitionChanges changes;  // Empty unless the record commits.
  // Only for a chunk without schema_mutations:
  std::set<KeyspaceId> chunk_keyspaces;
  bool has_unknown_rows = false;  // The loaded catalog lacks the table or a column of a row.
};

// Renders the records of commit groups as lines; docs/log-dump.md describes the fields.
class RecordFormatter {
 public:
  explicit RecordFormatter(LogFormat format);

  Status LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index,
                     std::string_view logged_history = {}) {
    return rows_.LoadCatalog(snapshot, first_index, logged_history);
  }
  // Sets the epoch, index and time of the next lines. They are null before the first call.
  void SetEntry(const LogEntry& entry);
  // Call in log order.
  Status AppendRecord(const GroupRecord& record, std::string& output, bool is_incomplete = false);
  const RecordSummary& GetLastRecordSummary() const { return summary_; }
  const sql::KeyModifiers& GetKeyModifiers() const { return rows_.GetKeyModifiers(); }
  void SetKeyModifiers(sql::KeyModifiers modifiers) { rows_.SetKeyModifiers(std::move(modifiers)); }
  void EraseRedundantKeyModifiers() { rows_.EraseRedundantKeyModifiers(); }

 private:
  Status AppendRows(const GroupRecord& record, std::string& output);
  void AppendRow(const Mutation& mutation, bool lacks_definitions, std::string& output);

  const LogFormat format_;
  std::string entry_fields_;
  sql::RowFormatter rows_;
  RecordSummary summary_;
};

}  // namespace tallydb

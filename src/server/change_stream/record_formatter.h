#pragma once

#include <string>
#include <string_view>

#include "commit/pipeline/commit_group.h"
#include "log/log_entry.h"
#include "sql/catalog/row_formatter.h"

namespace tallydb {

enum class LogFormat : uint8_t { kText, kJson };

// Renders the records of commit groups as lines; docs/log-dump.md describes the fields.
class RecordFormatter {
 public:
  explicit RecordFormatter(LogFormat format);

  Status LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index) {
    return rows_.LoadCatalog(snapshot, first_index);
  }
  // Sets the epoch, index and time of the next lines. They are null before the first call.
  void SetEntry(const LogEntry& entry);
  // Call in log order.
  Status AppendRecord(const GroupRecord& record, std::string& output, bool is_incomplete = false);

 private:
  Status AppendRows(const GroupRecord& record, std::string& output);
  void AppendRow(const Mutation& mutation, std::string& output) const;

  const LogFormat format_;
  std::string entry_fields_;
  sql::RowFormatter rows_;
};

}  // namespace tallydb

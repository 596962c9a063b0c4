#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "base/status.h"
#include "commit/pipeline/commit_group.h"
#include "engine/snapshot.h"
#include "log/log.h"
#include "sql/catalog/row_formatter.h"

namespace tallydb {

enum class LogFormat : uint8_t { kText, kJson };

// Renders log entries as one line per transaction; docs/log-dump.md describes the fields.
class LogFormatter {
 public:
  explicit LogFormatter(LogFormat format) : format_(format) {}

  Status LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index) {
    return rows_.LoadCatalog(snapshot, first_index);
  }
  // Call in log order.
  Status AppendEntry(const LogEntry& entry, std::string& output);

  // Renders the open prepares of `snapshot` whose entries, or some of whose chunks, `log` has
  // purged. Passes each line to `write_line`.
  Status WritePurgedPrepares(const EngineSnapshot& snapshot, const Log& log,
                             absl::FunctionRef<Status(std::string_view)> write_line);

 private:
  // `entry_fields` is the start of the line, with the epoch, index and time.
  Status AppendRecord(const GroupRecord& record, std::string_view entry_fields,
                      std::string& output);
  // Appends the table and catalog rows of `mutation_list`.
  Status AppendRows(std::string_view mutation_list, bool is_undecided, std::string& output);

  const LogFormat format_;
  sql::RowFormatter rows_;
};

}  // namespace tallydb

#pragma once

#include <optional>
#include <span>

#include "server/change_stream/log_formatter.h"

namespace tallydb::cli {

// Releases before 0.3.0 remove a key's modifier without storing the earlier definition. This class
// finds it in the records before a stream's first entry.
class EarlierKeyModifiers {
 public:
  using RecordVisitor = absl::FunctionRef<Status(const GroupRecord&)>;
  // Returns false if a missing record can have defined a table that the formatter knows only later.
  using HistoryReader = absl::FunctionRef<Result<bool>(RecordVisitor)>;

  // Call before `formatter` renders `entries`. Calls `visit_earlier_records` only if such a release
  // has defined a key without a modifier in them, and not again after it has succeeded.
  Status UpdateFormatter(std::span<const LogEntry> entries, HistoryReader visit_earlier_records,
                         LogFormatter& formatter);

 private:
  Status CheckMutation(LogIndex index, const Mutation& mutation,
                       HistoryReader visit_earlier_records, LogFormatter& formatter);

  std::optional<sql::KeyModifiers> modifiers_;  // From the earlier records.
  bool is_history_complete_ = false;
  sql::KeyModifiers defined_keys_;  // From the stream's own entries.
};

}  // namespace tallydb::cli

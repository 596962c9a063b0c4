#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/status.h"
#include "engine/snapshot.h"
#include "log/log_entry.h"
#include "sql/catalog/row_formatter.h"

namespace tallydb {

enum class LogFormat : uint8_t { kText, kJson };

// Renders log entries as one line per transaction; docs/log-dump.md describes the fields.
class LogFormatter {
 public:
  explicit LogFormatter(LogFormat format) : format_(format) {}

  Status LoadCatalog(const EngineSnapshot& snapshot) { return rows_.LoadCatalog(snapshot); }
  // Call in log order.
  Status AppendEntry(const LogEntry& entry, std::string& output);

 private:
  // Appends the table and catalog rows of `mutation_list` to the array `rows`.
  Status DecodeRows(std::string_view mutation_list, nlohmann::ordered_json& rows);
  void AppendLine(const nlohmann::ordered_json& line, std::string& output) const;

  const LogFormat format_;
  sql::RowFormatter rows_;
};

}  // namespace tallydb

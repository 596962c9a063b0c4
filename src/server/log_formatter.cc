#include "server/log_formatter.h"

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "commit/commit_group.h"
#include "server/admin_protocol.h"

namespace tallydb {
namespace {

using Json = nlohmann::ordered_json;
using Target = sql::FormattedMutation::Target;

std::string_view GetOperationName(MutationType type) {
  return type == MutationType::kPut ? "put" : type == MutationType::kDelete ? "delete" : "drop";
}

std::string FormatTime(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

bool HasGid(GroupRecordType type) {
  return type == GroupRecordType::kPrepare || type == GroupRecordType::kCommitPrepared ||
         type == GroupRecordType::kRollbackPrepared;
}

}  // namespace

Status LogFormatter::AppendEntry(const LogEntry& entry, std::string& output) {
  if (entry.GetType() != EntryType::kCommitGroup) return MakeOkStatus();
  const std::string time = FormatTime(entry.GetTime());
  CommitGroupReader reader(entry.GetPayload());
  while (const std::optional<GroupRecord> record = reader.ReadRecord()) {
    if (record->type == GroupRecordType::kComparisonPoint) continue;
    Json line = {{"epoch", ToInteger(entry.GetEpoch())},
                 {"index", ToInteger(entry.GetIndex())},
                 {"time", time},
                 {"type", GetRecordTypeName(record->type)},
                 {"gid", HasGid(record->type) ? Json(record->gid) : Json()}};
    if (const auto& id = record->large_write_id) {
      line["large_write_id"] = fmt::format("{}.{}", id->epoch, id->index);
    }
    RETURN_IF_ERROR(DecodeRows(record->mutation_list, line["rows"] = Json::array()));
    AppendLine(line, output);
  }
  return reader.GetStatus();
}

Status LogFormatter::DecodeRows(std::string_view mutation_list, Json& rows) {
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    const KeyspaceId keyspace = GetKeyspace(mutation->key);
    if (keyspace < kFirstUserKeyspace && keyspace != kCatalogKeyspace) continue;
    sql::FormattedMutation formatted = rows_.Format(*mutation);
    if (formatted.target == Target::kIndex) continue;
    Json values = Json::object();
    for (sql::FormattedColumn& column : formatted.columns) {
      values[column.name] = column.text ? Json(*std::move(column.text)) : Json();
    }
    if (formatted.target == Target::kCatalog) formatted.relation_name = "pg_catalog";
    if (formatted.relation_name.empty()) {
      formatted.relation_name = fmt::format("keyspace_{}", keyspace);
    }
    rows.push_back({{"table", std::move(formatted.relation_name)},
                    {"operation", GetOperationName(mutation->type)},
                    {"values", std::move(values)}});
  }
  if (reader.HasFailed()) return MakeError(StatusCode::kDataCorrupted, "malformed mutation list");
  return MakeOkStatus();
}

void LogFormatter::AppendLine(const Json& line, std::string& output) const {
  if (format_ == LogFormat::kJson) {
    output.append(FormatJson(line)).push_back('\n');
    return;
  }
  // Users' text keeps its JSON quoting, so that it cannot break the line.
  for (const auto& [name, value] : line.items()) {
    if (name == "rows" || value.is_null()) continue;
    const bool is_quoted = name == "gid" || !value.is_string();
    output += fmt::format("{}={} ", name, is_quoted ? FormatJson(value) : value.get<std::string>());
  }
  for (const Json& row : line["rows"]) {
    output += fmt::format("| {} {} {} ", row["operation"].get<std::string>(),
                          FormatJson(row["table"]), FormatJson(row["values"]));
  }
  output.back() = '\n';
}

}  // namespace tallydb

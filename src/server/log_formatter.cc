#include "server/log_formatter.h"

#include <absl/time/time.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "commit/large_write_rows.h"
#include "commit/offline_log.h"
#include "server/admin_protocol.h"
#include "transaction/two_phase_rows.h"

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

Status VisitRecords(const LogEntry& entry, absl::FunctionRef<Status(const GroupRecord&)> visit) {
  if (entry.GetType() != EntryType::kCommitGroup) return MakeOkStatus();
  CommitGroupReader reader(entry.GetPayload());
  while (const std::optional<GroupRecord> record = reader.ReadRecord())
    RETURN_IF_ERROR(visit(*record));
  return reader.GetStatus();
}

Result<std::map<std::string, PrepareRecord>> ReadOpenPrepares(const EngineSnapshot& snapshot) {
  std::map<std::string, PrepareRecord> prepares;
  const auto cursor =
      snapshot.OpenCursor(MakeKeyspaceRange(kPreparedKeyspace), ScanDirection::kForward);
  while (true) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return prepares;
    ASSIGN_OR_RETURN(PrepareRecord record, DecodePrepareRecord(cursor->GetValue()));
    prepares[std::string(record.info.gid)] = std::move(record);
  }
}

}  // namespace

Status LogFormatter::AppendEntry(const LogEntry& entry, std::string& output) {
  return VisitRecords(entry,
                      [&](const auto& record) { return AppendRecord(record, &entry, output); });
}

Status LogFormatter::WritePurgedPrepares(const EngineSnapshot& snapshot, const Log& log,
                                         absl::FunctionRef<Status(std::string_view)> write_line) {
  ASSIGN_OR_RETURN(auto prepares, ReadOpenPrepares(snapshot));
  if (prepares.empty()) return MakeOkStatus();
  std::set<std::string> logged_gids;
  std::set<std::string> logged_chunk_keys;
  const auto note_record = [&](const GroupRecord& record) {
    if (record.type == GroupRecordType::kPrepare && prepares.contains(std::string(record.gid))) {
      logged_gids.emplace(record.gid);
    } else if (record.type == GroupRecordType::kLargeWriteChunk && record.large_write_id) {
      logged_chunk_keys.insert(MakeChunkKey(*record.large_write_id, record.chunk_number));
    }
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(
      VisitEntries(log, log.GetStartPosition().index + 1, log.GetLastPosition().index,
                   [&](const LogEntry& entry) { return VisitRecords(entry, note_record); }));

  const auto write_record = [&](const GroupRecord& record) {
    std::string line;
    RETURN_IF_ERROR(AppendRecord(record, /*entry=*/nullptr, line));
    return write_line(line);
  };
  for (const auto& [gid, prepare] : prepares) {
    std::string chunk;
    for (uint32_t number = 0; prepare.large_write_id; ++number) {
      const std::string key = MakeChunkKey(*prepare.large_write_id, number);
      ASSIGN_OR_RETURN(const ReadOutcome outcome, snapshot.Get(key, ReadTier::kAllowDisk, chunk));
      if (outcome != ReadOutcome::kFound || logged_chunk_keys.contains(key)) break;
      RETURN_IF_ERROR(
          write_record({GroupRecordType::kLargeWriteChunk, "", chunk, prepare.large_write_id}));
    }
    if (logged_gids.contains(gid)) continue;
    RETURN_IF_ERROR(write_record(
        {GroupRecordType::kPrepare, gid, prepare.mutation_list, prepare.large_write_id}));
  }
  return MakeOkStatus();
}

Status LogFormatter::AppendRecord(const GroupRecord& record, const LogEntry* entry,
                                  std::string& output) {
  if (record.type == GroupRecordType::kComparisonPoint) return MakeOkStatus();
  Json line = {{"epoch", entry ? Json(entry->GetEpoch()) : Json()},
               {"index", entry ? Json(entry->GetIndex()) : Json()},
               {"time", entry ? Json(FormatTime(entry->GetTime())) : Json()},
               {"type", GetRecordTypeName(record.type)},
               {"gid", HasGid(record.type) ? Json(record.gid) : Json()}};
  if (const auto& id = record.large_write_id) {
    line["large_write_id"] = fmt::format("{}.{}", id->epoch, id->index);
  }
  RETURN_IF_ERROR(DecodeRows(record.mutation_list, line["rows"] = Json::array()));
  AppendLine(line, output);
  return MakeOkStatus();
}

Status LogFormatter::DecodeRows(std::string_view mutation_list, Json& rows) {
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    const KeyspaceId keyspace = GetKeyspace(mutation->key);
    if (keyspace == kPreparedKeyspace && mutation->type == MutationType::kPut) {
      ASSIGN_OR_RETURN(const PrepareRecord prepare, DecodePrepareRecord(mutation->value));
      RETURN_IF_ERROR(DecodeRows(prepare.mutation_list, rows));
    }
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

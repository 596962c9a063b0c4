#include "server/log_formatter.h"

#include <absl/time/time.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "commit/large_write/large_write_rows.h"
#include "commit/storage/offline_log.h"
#include "server/admin_protocol.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {
namespace {

using Target = sql::FormattedMutation::Target;

std::string_view GetOperationName(MutationType type) {
  return type == MutationType::kPut ? "put" : type == MutationType::kDelete ? "delete" : "drop";
}

std::string FormatTime(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

// Appends a JSON string. The text format uses it too, so that users' text cannot break a line.
void AppendQuoted(std::string& output, std::string_view text) {
  const auto is_plain = [](char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  };
  if (std::ranges::all_of(text, is_plain)) {
    output.append(1, '"').append(text).push_back('"');
  } else {
    output.append(FormatJson(nlohmann::json(text)));
  }
}

// Appends a JSON object, and returns `output`.
std::string& AppendValues(std::string& output, const std::vector<sql::FormattedColumn>& columns) {
  output.push_back('{');
  for (const sql::FormattedColumn& column : columns) {
    if (&column != &columns.front()) output.push_back(',');
    AppendQuoted(output, column.name);
    output.append(column.text ? ":" : ":null");
    if (column.text) AppendQuoted(output, *column.text);
  }
  return output.append(1, '}');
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
  const std::string entry_fields = fmt::format(
      fmt::runtime(format_ == LogFormat::kJson ? R"({{"epoch":{},"index":{},"time":"{}",)"
                                               : "epoch={} index={} time={} "),
      entry.GetEpoch(), entry.GetIndex(), FormatTime(entry.GetTime()));
  return VisitRecords(
      entry, [&](const GroupRecord& record) { return AppendRecord(record, entry_fields, output); });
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

  const std::string_view entry_fields =
      format_ == LogFormat::kJson ? R"({"epoch":null,"index":null,"time":null,)" : "";
  const auto write_record = [&](const GroupRecord& record) {
    std::string line;
    RETURN_IF_ERROR(AppendRecord(record, entry_fields, line));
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

// The lines are written without a JSON document, because a follower must keep up with the primary.
Status LogFormatter::AppendRecord(const GroupRecord& record, std::string_view entry_fields,
                                  std::string& output) {
  if (record.type == GroupRecordType::kComparisonPoint) return MakeOkStatus();
  const bool is_json = format_ == LogFormat::kJson;
  output.append(entry_fields).append(is_json ? R"("type":")" : "type=");
  output.append(GetRecordTypeName(record.type));
  if (is_json) output.append(HasGid(record.type) ? R"(","gid":)" : R"(","gid":null)");
  if (HasGid(record.type)) AppendQuoted(output.append(is_json ? "" : " gid="), record.gid);
  if (const auto& id = record.large_write_id) {
    const std::string text = fmt::format("{}.{}", id->epoch, id->index);
    AppendQuoted(output.append(is_json ? R"(,"large_write_id":)" : " large_write_id="), text);
  }
  if (is_json) output.append(R"(,"rows":[)");
  RETURN_IF_ERROR(
      AppendRows(record.mutation_list, record.type == GroupRecordType::kPrepare, output));
  output.append(is_json ? "]}\n" : "\n");
  return MakeOkStatus();
}

Status LogFormatter::AppendRows(std::string_view mutation_list, bool is_undecided,
                                std::string& output) {
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    const KeyspaceId keyspace = GetKeyspace(mutation->key);
    if (keyspace == kPreparedKeyspace && mutation->type == MutationType::kPut) {
      ASSIGN_OR_RETURN(const PrepareRecord prepare, DecodePrepareRecord(mutation->value));
      RETURN_IF_ERROR(AppendRows(prepare.mutation_list, is_undecided, output));
    }
    if (keyspace < kFirstUserKeyspace && keyspace != kCatalogKeyspace) continue;
    sql::FormattedMutation row = rows_.Format(*mutation, is_undecided);
    if (row.target == Target::kIndex) continue;
    if (row.target == Target::kCatalog) row.relation_name = "pg_catalog";
    if (row.relation_name.empty()) row.relation_name = fmt::format("keyspace_{}", keyspace);
    const std::string_view operation = GetOperationName(mutation->type);
    if (format_ == LogFormat::kJson) {
      AppendQuoted(output.append(output.ends_with('[') ? R"({"table":)" : R"(,{"table":)"),
                   row.relation_name);
      output.append(R"(,"operation":")").append(operation).append(R"(","values":)");
      AppendValues(output, row.columns).push_back('}');
    } else {
      AppendQuoted(output.append(" | ").append(operation).append(" "), row.relation_name);
      AppendValues(output.append(" "), row.columns);
    }
  }
  if (reader.HasFailed()) return MakeError(StatusCode::kDataCorrupted, "malformed mutation list");
  return MakeOkStatus();
}

}  // namespace tallydb

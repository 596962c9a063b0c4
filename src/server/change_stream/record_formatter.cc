#include "server/change_stream/record_formatter.h"

#include <absl/time/time.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "commit/large_write/chunk_codec.h"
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

enum class MutationClass : uint8_t { kDrop, kRename, kDefinition, kRow, kSystem };

MutationClass ClassifyMutation(const Mutation& mutation, const sql::RowFormatter& rows) {
  if (mutation.type == MutationType::kDropKeyspace) return MutationClass::kDrop;
  const KeyspaceId keyspace = GetKeyspace(mutation.key);
  if (keyspace == kCatalogKeyspace)
    return rows.RenamesTable(mutation) ? MutationClass::kRename : MutationClass::kDefinition;
  return keyspace >= kFirstUserKeyspace ? MutationClass::kRow : MutationClass::kSystem;
}

Status VisitMutations(std::string_view mutation_list, const auto& visit) {
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader))
    RETURN_IF_ERROR(visit(*mutation));
  if (reader.HasFailed()) return MakeError(StatusCode::kDataCorrupted, "malformed mutation list");
  return MakeOkStatus();
}

bool HasGid(GroupRecordType type) {
  return type == GroupRecordType::kPrepare || type == GroupRecordType::kCommitPrepared ||
         type == GroupRecordType::kRollbackPrepared;
}

}  // namespace

RecordFormatter::RecordFormatter(LogFormat format)
    : format_(format),
      entry_fields_(format == LogFormat::kJson ? R"({"epoch":null,"index":null,"time":null,)"
                                               : "") {}

void RecordFormatter::SetEntry(const LogEntry& entry) {
  entry_fields_ = fmt::format(
      fmt::runtime(format_ == LogFormat::kJson ? R"({{"epoch":{},"index":{},"time":"{}",)"
                                               : "epoch={} index={} time={} "),
      entry.GetEpoch(), entry.GetIndex(), FormatTime(entry.GetTime()));
}

// The lines are written without a JSON document, because a follower must keep up with the primary.
Status RecordFormatter::AppendRecord(const GroupRecord& record, std::string& output,
                                     bool is_incomplete) {
  const bool is_json = format_ == LogFormat::kJson;
  output.append(entry_fields_).append(is_json ? R"("type":")" : "type=");
  output.append(GetRecordTypeName(record.type));
  if (is_json) output.append(HasGid(record.type) ? R"(","gid":)" : R"(","gid":null)");
  if (HasGid(record.type)) AppendQuoted(output.append(is_json ? "" : " gid="), record.gid);
  if (const auto& id = record.large_write_id) {
    const std::string text = fmt::format("{}.{}", id->epoch, id->index);
    AppendQuoted(output.append(is_json ? R"(,"large_write_id":)" : " large_write_id="), text);
  }
  if (is_incomplete) output.append(is_json ? R"(,"is_incomplete":true)" : " is_incomplete=true");
  if (is_json) output.append(R"(,"rows":[)");
  RETURN_IF_ERROR(AppendRows(record, output));
  output.append(is_json ? "]}\n" : "\n");
  return MakeOkStatus();
}

// The order is the one in which a reader can apply them: drops under the old names, definitions,
// and then rows under the new names.
Status RecordFormatter::AppendRows(const GroupRecord& record, std::string& output) {
  PrepareRecord prepare;
  std::string chunk_buffer;
  ASSIGN_OR_RETURN(std::string_view mutation_list, DecodeChunk(record.mutation_list, chunk_buffer));
  RETURN_IF_ERROR(VisitMutations(mutation_list, [&](const Mutation& mutation) -> Status {
    // A commit that writes a prepare record only amends its index entries.
    if (record.type == GroupRecordType::kPrepare &&
        GetKeyspace(mutation.key) == kPreparedKeyspace) {
      ASSIGN_OR_RETURN(prepare, DecodePrepareRecord(mutation.value));
      mutation_list = prepare.mutation_list;
    }
    return MakeOkStatus();
  }));
  const bool is_chunk = record.type == GroupRecordType::kLargeWriteChunk;
  const bool lacks_definitions = is_chunk && record.schema_mutations.empty();
  const auto append_rows = [&](MutationClass selected_class) {
    return VisitMutations(mutation_list, [&](const Mutation& mutation) {
      if (ClassifyMutation(mutation, rows_) == selected_class)
        AppendRow(mutation, lacks_definitions, output);
      return MakeOkStatus();
    });
  };
  summary_ = {};
  RETURN_IF_ERROR(rows_.BeginTransaction(mutation_list));
  RETURN_IF_ERROR(append_rows(MutationClass::kDrop));
  ASSIGN_OR_RETURN(summary_.changes,
                   rows_.ApplyDefinitions(
                       is_chunk ? record.schema_mutations : mutation_list,
                       /*is_committed=*/!is_chunk && record.type != GroupRecordType::kPrepare));
  // A new table can take a renamed table's name and, after a wraparound, have a lower identifier.
  RETURN_IF_ERROR(append_rows(MutationClass::kRename));
  RETURN_IF_ERROR(append_rows(MutationClass::kDefinition));
  return append_rows(MutationClass::kRow);
}

void RecordFormatter::AppendRow(const Mutation& mutation, bool lacks_definitions,
                                std::string& output) {
  sql::FormattedMutation row = rows_.Format(mutation);
  if (row.target == Target::kInternal) return;
  if (lacks_definitions) {
    summary_.chunk_keyspaces.insert(GetKeyspace(mutation.key));
    summary_.has_unknown_rows |=
        rows_.HasCatalog() && (row.target == Target::kUnknown || row.has_unknown_columns);
  }
  if (row.target == Target::kCatalog) row.relation_name = "pg_catalog";
  if (row.target == Target::kUnknown)
    row.relation_name = fmt::format("keyspace_{}", GetKeyspace(mutation.key));
  const std::string_view operation = GetOperationName(mutation.type);
  if (format_ == LogFormat::kJson) {
    AppendQuoted(output.append(output.ends_with('[') ? R"({"table":)" : R"(,{"table":)"),
                 row.relation_name);
    if (!row.row_id.empty()) AppendQuoted(output.append(R"(,"row_id":)"), row.row_id);
    if (!row.key_columns.empty()) AppendValues(output.append(R"(,"key":)"), row.key_columns);
    output.append(R"(,"operation":")").append(operation).append(R"(","values":)");
    AppendValues(output, row.columns).push_back('}');
  } else {
    AppendQuoted(output.append(" | ").append(operation).append(" "), row.relation_name);
    AppendValues(output.append(" "), row.columns);
  }
}

}  // namespace tallydb

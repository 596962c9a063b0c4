#include "sql/subscription/source_server.h"

#include <absl/random/random.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/fiber.h"
#include "sql/parser/parser.h"
#include "sql/types/large_values.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr Duration kCleanupTimeout = std::chrono::seconds(2);

// With row_security on, a copy would omit rows without an error.
constexpr std::string_view kSessionSetup =
    "SET client_encoding = 'UTF8'; SET search_path = ''; SET datestyle = 'ISO'; "
    "SET intervalstyle = 'postgres'; SET extra_float_digits = 3; SET timezone = 'UTC'; "
    "SET bytea_output = 'hex'; SET row_security = off; SET statement_timeout = 0; "
    "SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0; "
    "SET idle_session_timeout = 0; SET default_transaction_isolation = 'read committed'; "
    "SELECT version(), current_setting('server_version_num')::int / 10000";

// Without the keepalive, the snapshot of a connection that a partition has ended would remain for
// hours. The other settings make PostgreSQL print and parse expressions as a group does.
constexpr std::string_view kPostgresqlSessionSetup =
    "SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3; "
    "SET standard_conforming_strings = on; SET array_nulls = on; SET transform_null_equals = off; "
    "SET quote_all_identifiers = off";

// The text of a bytea value has twice its size, and both must fit.
size_t GetMessageLimitBytes() { return GetLargeValueMemoryLimit() / 3 * 2; }

Result<std::vector<std::string>> QueryTextRow(client::Connection& connection, std::string_view sql,
                                              size_t column_count) {
  ASSIGN_OR_RETURN(auto rows, QueryTextRows(connection, sql, column_count));
  if (rows.size() == 1) return std::move(rows.front());
  return MakeError(StatusCode::kProtocolViolation, "expected one row from: {}", sql);
}

}  // namespace

Result<std::vector<std::vector<std::string>>> QueryTextRows(client::Connection& connection,
                                                            std::string_view sql,
                                                            size_t column_count) {
  RETURN_IF_ERROR(connection.RunQuery(sql));
  std::vector<std::vector<std::string>> rows;
  for (const client::Row& row : connection.GetRows()) {
    if (row.size() != column_count)
      return MakeError(StatusCode::kProtocolViolation, "expected {} columns from: {}", column_count,
                       sql);
    rows.emplace_back();
    for (const auto& value : row)
      RETURN_IF_ERROR(ValidateUtf8(rows.back().emplace_back(value.value_or(""))));
  }
  return rows;
}

std::string QuoteRemoteName(std::string_view name) {
  return '"' + absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}) + '"';
}

Result<SourceServer> SourceServer::Create(std::string_view connection_string,
                                          std::string_view application_name,
                                          std::stop_token stop_token) {
  SourceServer server;
  ASSIGN_OR_RETURN(server.target_, client::ConnectionTarget::Parse(connection_string));
  client::ConnectionOptions& options = server.target_.options;
  options.startup_parameters.emplace(options.startup_parameters.begin(), "application_name",
                                     application_name);
  options.stop_token = std::move(stop_token);
  return server;
}

Result<SourceConnection> SourceServer::OpenConnection(bool is_replication) {
  client::ConnectionTarget target = target_;
  if (is_replication) target.options.startup_parameters.emplace_back("replication", "database");
  ASSIGN_OR_RETURN(SourceConnection connection, client::TargetConnection::Connect(target));
  connection->SetLargeMessageHandler(CheckSourceMessageSize);
  target_.endpoints = {connection->GetEndpoint()};
  ASSIGN_OR_RETURN(const auto row, QueryTextRow(*connection, kSessionSetup, 2));
  is_tallydb_ = row[0].find("(TallyDB ") != std::string::npos;
  if (!absl::SimpleAtoi(row[1], &major_version_) || major_version_ < 15)
    return MakeUnsupportedError(fmt::format("logical replication with PostgreSQL {}", row[1]));
  if (!is_tallydb_) RETURN_IF_ERROR(connection->RunQuery(kPostgresqlSessionSetup));
  if (major_version_ >= 17) RETURN_IF_ERROR(connection->RunQuery("SET transaction_timeout = 0"));
  return connection;
}

SourceServer SourceServer::CopyWithStopToken(std::stop_token stop_token) const {
  SourceServer server = *this;
  server.target_.options.stop_token = std::move(stop_token);
  return server;
}

Result<CreatedSlot> SourceServer::CreateSlot(client::Connection& connection, std::string_view name,
                                             std::string_view clauses) const {
  ASSIGN_OR_RETURN(const auto session,
                   QueryTextRow(connection,
                                fmt::format("SELECT pid, backend_start, EXISTS (SELECT FROM "
                                            "pg_replication_slots WHERE slot_name = {}) "
                                            "FROM pg_stat_activity WHERE pid = pg_backend_pid()",
                                            QuoteLiteral(name)),
                                3));
  if (session[2] == "t")
    return MakeError(StatusCode::kDuplicateObject, "replication slot \"{}\" already exists", name);
  connection.SetResponseTimeout(kUnlimitedResponseTimeout);
  const auto row = QueryTextRow(
      connection, fmt::format("CREATE_REPLICATION_SLOT {} {}", QuoteRemoteName(name), clauses), 4);
  if (row.IsOk()) {
    ASSIGN_OR_RETURN(const Lsn lsn, ParseLsn((*row)[1]));
    return CreatedSlot{lsn, (*row)[2]};
  }
  if (row.GetStatus().GetCode() == StatusCode::kDuplicateObject) return row.GetStatus();
  const Status status =
      AbandonSlot(name, fmt::format("pid = {} AND backend_start = {}", QuoteLiteral(session[0]),
                                    QuoteLiteral(session[1])));
  if (!status.IsOk() && status.GetCode() != StatusCode::kUndefinedObject)
    spdlog::warn("replication slot {:?} can remain on the source: sqlstate={}", name,
                 FormatSqlState(status.GetCode()));
  return row.GetStatus();
}

// PostgreSQL completes the creation of a slot although the client has disconnected.
Status SourceServer::AbandonSlot(std::string_view name, std::string_view session_filter) const {
  SourceServer server = CopyWithStopToken({});
  server.target_.connect_timeout = server.target_.options.response_timeout = kCleanupTimeout;
  ASSIGN_OR_RETURN(const SourceConnection connection,
                   server.OpenConnection(/*is_replication=*/true));
  const MonotonicTime deadline = GetSystemMonotonicTime() + kCleanupTimeout;
  while (true) {
    RETURN_IF_ERROR(connection->RunQuery(fmt::format(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE {}", session_filter)));
    if (connection->GetRows().empty()) return DropSourceSlot(*connection, name);
    if (GetSystemMonotonicTime() >= deadline)
      return {StatusCode::kObjectInUse, "the session that creates the slot has not ended"};
    SleepFor(std::chrono::milliseconds(20));
  }
}

Result<SourceServer::Snapshot> SourceServer::TakeSnapshot(int connection_count) {
  ASSIGN_OR_RETURN(const SourceConnection exporter, OpenConnection(/*is_replication=*/true));
  const std::string slot_name =
      fmt::format("tallydb_snapshot_{:x}", absl::Uniform<uint64_t>(absl::BitGen()));
  ASSIGN_OR_RETURN(
      const CreatedSlot slot,
      CreateSlot(*exporter, slot_name, "TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"));
  Snapshot snapshot{slot.lsn};
  while (std::ssize(snapshot.connections) < connection_count) {
    ASSIGN_OR_RETURN(SourceConnection connection, OpenConnection());
    RETURN_IF_ERROR(connection->RunQuery(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT " +
        QuoteLiteral(slot.snapshot_name)));
    snapshot.connections.push_back(std::move(connection));
  }
  RETURN_IF_ERROR(DropSourceSlot(*exporter, slot_name));
  return snapshot;
}

Status CheckSourceMessageSize(size_t size_bytes) {
  return size_bytes <= GetMessageLimitBytes() ? Status() : MakeSourceMessageSizeError(size_bytes);
}

Status MakeSourceMessageSizeError(size_t size_bytes) {
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "the source sends a row of {} bytes, which exceeds the limit of {}", size_bytes,
                   GetMessageLimitBytes())
      .WithHint("Raise max_message_size_mb and memory_budget_mb.");
}

Result<SourceIdentity> IdentifySource(client::Connection& connection) {
  ASSIGN_OR_RETURN(const auto row, QueryTextRow(connection, "IDENTIFY_SYSTEM", 4));
  SourceIdentity identity{row[0]};
  if (!absl::SimpleAtoi(row[1], &identity.timeline))
    return MakeError(StatusCode::kProtocolViolation, "invalid timeline \"{}\"", row[1]);
  ASSIGN_OR_RETURN(identity.end_lsn, ParseLsn(row[2]));
  return identity;
}

Result<Lsn> FetchTimelineEnd(client::Connection& connection, uint32_t timeline,
                             uint32_t earlier_timeline) {
  if (timeline < earlier_timeline) return Lsn{0};
  ASSIGN_OR_RETURN(const auto row,
                   QueryTextRow(connection, fmt::format("TIMELINE_HISTORY {}", timeline), 2));
  for (const absl::string_view line : absl::StrSplit(row[1], '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, '\t');
    if (fields.size() >= 2 && fields[0] == std::to_string(earlier_timeline))
      return ParseLsn(fields[1]);
  }
  return Lsn{0};
}

Status DropSourceSlot(client::Connection& connection, std::string_view name) {
  return RunSlotCommand(connection, "DROP_REPLICATION_SLOT " + QuoteRemoteName(name));
}

Status RunSlotCommand(client::Connection& connection, std::string_view command) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + std::chrono::seconds(10);
  while (true) {
    Status status = connection.RunQuery(command);
    if (status.GetCode() != StatusCode::kObjectInUse || GetSystemMonotonicTime() >= deadline)
      return status;
    SleepFor(std::chrono::milliseconds(50));
  }
}

Result<Lsn> FetchConfirmedLsn(client::Connection& connection, std::string_view slot_name) {
  ASSIGN_OR_RETURN(const auto rows,
                   QueryTextRows(connection,
                                 "SELECT confirmed_flush_lsn, two_phase FROM pg_replication_slots "
                                 "WHERE plugin = 'pgoutput' AND slot_name = " +
                                     QuoteLiteral(slot_name),
                                 2));
  if (rows.empty())
    return MakeError(StatusCode::kUndefinedObject,
                     "the source has no pgoutput replication slot \"{}\"", slot_name);
  if (rows[0][1] == "t") return MakeUnsupportedError("a two-phase replication slot");
  return ParseLsn(rows[0][0]);
}

Status CheckSlotIsInactive(client::Connection& connection, std::string_view slot_name) {
  RETURN_IF_ERROR(
      connection.RunQuery("SELECT 1 FROM pg_replication_slots WHERE active AND slot_name = " +
                          QuoteLiteral(slot_name)));
  if (connection.GetRows().empty()) return {};
  return MakeError(StatusCode::kObjectInUse, "replication slot \"{}\" has another consumer",
                   slot_name);
}

Status CheckSlotHasNoGap(std::string_view slot_name, Lsn confirmed_lsn, Lsn applied_lsn) {
  if (applied_lsn == 0 || confirmed_lsn <= applied_lsn) return {};
  return MakeDivergenceError(
      fmt::format("replication slot \"{}\" is at {}, after the applied position {}", slot_name,
                  FormatLsn(confirmed_lsn), FormatLsn(applied_lsn)));
}

Status MakeDivergenceError(std::string_view cause) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the subscription cannot resume without a gap: {}", cause)
      .WithHint("If either side was restored, subscribe again with empty tables.");
}

Result<Lsn> FetchEndLsn(client::TargetConnection& connection) {
  ASSIGN_OR_RETURN(
      const std::string text,
      connection.QueryValue("SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() "
                            "ELSE pg_current_wal_flush_lsn() END"));
  return ParseLsn(text);
}

}  // namespace tallydb::sql

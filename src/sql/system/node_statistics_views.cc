// PostgreSQL's views and functions for the statistics of a whole server.

#include "base/spill_file.h"
#include "sql/catalog/relation_usage.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/publication/slot_rows.h"
#include "sql/system/system_objects.h"
#include "sql/system/system_state.h"
#include "sql/system/table_builder.h"
#include "sql/types/numeric.h"

namespace tallydb::sql {
namespace {

void ProduceDatabaseStatistics(RowWriter& writer) {
  using enum UsageCounter;
  RelationUsage usage;
  for (const auto& [id, relation_usage] : SumRelationUsage()) usage.AddAll(relation_usage);
  const SystemState::DatabaseStatistics statistics =
      writer.GetSystemState().GetDatabaseStatistics();
  writer.AddRow(
      {kDatabaseOid, writer.GetContext().session->GetDatabaseName(), statistics.open_session_count,
       statistics.totals.commit_count, statistics.totals.rollback_count, usage.GetCount(kReadRows),
       usage.GetCount(kInsertedRows), usage.GetCount(kUpdatedRows), usage.GetCount(kDeletedRows),
       statistics.totals.deadlock_count, statistics.totals.session_count, statistics.reset_time});
}

void ProduceDatabaseConflicts(RowWriter& writer) {
  writer.AddRow({kDatabaseOid, writer.GetContext().session->GetDatabaseName()});
}

void ProduceBackgroundWriter(RowWriter& writer) {
  writer.AddRow({writer.GetSystemState().GetDatabaseStatistics().reset_time});
}

void ProduceArchiverStatistics(RowWriter& writer) {
  const SystemState::LogState state = writer.GetSystemState().GetLogState();
  writer.AddRow(
      {state.archived_index,
       state.archived_index != LogIndex{} ? Cell(fmt::to_string(ToInteger(state.archived_index)))
                                          : std::nullopt,
       state.last_archive_time, state.archive_failure_count, state.last_archive_failure_time});
}

void ProduceLogReceiver(RowWriter& writer) {
  const SystemState::LogState state = writer.GetSystemState().GetLogState();
  if (!state.is_receiving) return;
  for (const SystemState::GroupMember& member : writer.GetSystemState().ListGroupMembers()) {
    const Result<HostAndPort> address = HostAndPort::Parse(member.sql_address);
    if (member.is_primary && address.IsOk()) writer.AddRow({address->host, address->port});
  }
}

GeneratorResult ListTemporaryFiles(EvaluationContext& context, Arguments arguments) {
  if (!context.session->GetCatalog().HasPrivilegesOfRole(context.session->GetCurrentRoleId(),
                                                         kMonitorRoleId))
    return Status(StatusCode::kInsufficientPrivilege,
                  "permission denied for function pg_ls_tmpdir");
  constexpr int64_t kDefaultTablespaceOid = 1663;
  std::string rows;
  if (!arguments.empty() && arguments[0].GetInteger() != kDefaultTablespaceOid)
    return std::make_unique<RowList>(std::move(rows));
  for (const auto& [descriptor, size_bytes] : SpillFile::ListSizesByDescriptor()) {
    AppendRowValue(rows, Value::MakeText(fmt::format("spill.{}", descriptor)));
    AppendRowValue(rows, Value::MakeInt8(static_cast<int64_t>(size_bytes)));
    AppendRowValue(rows, Value());
  }
  return std::make_unique<RowList>(std::move(rows));
}

}  // namespace

// NULL stands for a quantity that is not counted, and 0 for an event that cannot occur.
void AddNodeStatisticsViews(TableBuilder& builder) {
  builder.AddTable(
      "pg_stat_database", 0,
      "datid:oid datname:name numbackends:int4 xact_commit:int8 xact_rollback:int8 "
      "blks_read:int8=null "
      "blks_hit:int8=null tup_returned:int8 tup_fetched:int8=null tup_inserted:int8 "
      "tup_updated:int8 tup_deleted:int8 "
      "conflicts:int8=null temp_files:int8=null temp_bytes:int8=null deadlocks:int8 "
      "checksum_failures:int8=null "
      "checksum_last_failure:timestamptz=null blk_read_time:float8=null blk_write_time:float8=null "
      "session_time:float8=null active_time:float8=null idle_in_transaction_time:float8=null "
      "sessions:int8 "
      "sessions_abandoned:int8=null sessions_fatal:int8=null sessions_killed:int8=null "
      "stats_reset:timestamptz",
      ProduceDatabaseStatistics);
  builder.AddTable(
      "pg_stat_database_conflicts", 0,
      "datid:oid datname:name confl_tablespace:int8=0 confl_lock:int8=0 confl_snapshot:int8=null "
      "confl_bufferpin:int8=0 confl_deadlock:int8=0",
      ProduceDatabaseConflicts);
  builder.AddTable("pg_stat_bgwriter", 0,
                   "checkpoints_timed:int8=0 checkpoints_req:int8=0 checkpoint_write_time:float8=0 "
                   "checkpoint_sync_time:float8=0 "
                   "buffers_checkpoint:int8=0 buffers_clean:int8=0 maxwritten_clean:int8=0 "
                   "buffers_backend:int8=0 "
                   "buffers_backend_fsync:int8=0 buffers_alloc:int8=0 stats_reset:timestamptz",
                   ProduceBackgroundWriter);
  builder.AddTable(
      "pg_stat_archiver", 0,
      "archived_count:int8 last_archived_wal:text last_archived_time:timestamptz failed_count:int8 "
      "last_failed_wal:text=null last_failed_time:timestamptz stats_reset:timestamptz=null",
      ProduceArchiverStatistics);
  builder.AddTable("pg_stat_wal_receiver", 0,
                   "pid:int4=null status:text=streaming sender_host:text sender_port:int4",
                   ProduceLogReceiver);
}

void RegisterNodeStatisticsFunctions(FunctionRegistry& registry) {
  using enum TypeId;
  // For the positions of pg_stat_replication, which are log indexes.
  registry.Add<kNumeric>(
      "pg_wal_lsn_diff", {kLsn, kInt8},
      [](EvaluationContext& context, const Value& lsn, int64_t index) {
        return MakeNumericFromInteger(
            __int128{GetLsn(lsn)} - GetEndLsn(LogIndex{static_cast<uint64_t>(index)}), 0,
            *context.arena);
      });
  for (const FunctionRegistry::Types& types : {FunctionRegistry::Types{}, {kOid}}) {
    registry
        .AddSetReturning("pg_ls_tmpdir", types, kRecord, ListTemporaryFiles,
                         {{"name", kText}, {"size", kInt8}, {"modification", kTimestampTz}})
        .MarkVolatile();
  }
  registry
      .Add<kTimestampTz>("pg_last_xact_replay_timestamp", {},
                         [](EvaluationContext& context) {
                           const auto time =
                               context.session->GetSystemState().GetLogState().replay_time;
                           return time ? std::optional(ConvertToTimestamp(*time)) : std::nullopt;
                         })
      .MarkVolatile();
}

}  // namespace tallydb::sql

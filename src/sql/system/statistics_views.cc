// Views of statement statistics, the usage of tables and indexes, and the replicas.

#include <cmath>

#include "base/socket.h"
#include "sql/catalog/command_progress.h"
#include "sql/catalog/relation_usage.h"
#include "sql/system/system_state.h"
#include "sql/system/table_builder.h"
#include "sql/types/interval.h"

namespace tallydb::sql {
namespace {

void ProduceStatementStatistics(RowWriter& writer) {
  const auto summaries = writer.GetSystemState().ListStatementSummaries();
  const Catalog& catalog = writer.GetCurrentCatalog();
  const Oid role_id = writer.GetContext().session->GetCurrentRoleId();
  const bool reads_all = catalog.HasPrivilegesOfRole(role_id, kReadAllStatisticsRoleId);
  for (const auto& [user_id, query_id, text, totals] : summaries) {
    const bool is_visible = reads_all || catalog.HasPrivilegesOfRole(role_id, user_id);
    const auto call_count = static_cast<double>(totals.call_count);
    const double mean_ms = totals.total_ms / call_count;
    const double variance = std::max(totals.total_squared_ms / call_count - mean_ms * mean_ms, 0.0);
    writer.AddRow({user_id, kDatabaseOid, is_visible ? Cell(query_id) : std::nullopt,
                   is_visible ? Cell(text) : "<insufficient privilege>", totals.call_count,
                   Value::MakeFloat8(totals.total_ms), Value::MakeFloat8(totals.minimum_ms),
                   Value::MakeFloat8(totals.maximum_ms), Value::MakeFloat8(mean_ms),
                   Value::MakeFloat8(std::sqrt(variance)), totals.row_count});
  }
}

void ProduceTableUsage(RowWriter& writer) {
  using enum UsageCounter;
  std::map<ObjectId, RelationUsage> sums = SumRelationUsage();
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, table] : catalog.GetTables()) {
    if (!table->IsStored()) continue;
    RelationUsage indexes;
    for (const Index* index : table->ListIndexes()) indexes.AddAll(sums[index->id]);
    const RelationUsage& usage = sums[id];
    writer.AddRow({id, catalog.FindSchema(table->schema_id)->name, table->name,
                   usage.GetCount(kScans), usage.GetCount(kReadRows), indexes.GetCount(kScans),
                   indexes.GetCount(kReadRows), usage.GetCount(kInsertedRows),
                   usage.GetCount(kUpdatedRows), usage.GetCount(kDeletedRows)});
  }
}

void ProduceIndexUsage(RowWriter& writer) {
  using enum UsageCounter;
  std::map<ObjectId, RelationUsage> sums = SumRelationUsage();
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, table] : catalog.GetTables()) {
    for (const Index* index : table->ListIndexes()) {
      const RelationUsage& usage = sums[index->id];
      writer.AddRow({id, index->id, catalog.FindSchema(table->schema_id)->name, table->name,
                     index->name, usage.GetCount(kScans), usage.GetCount(kReadRows),
                     usage.GetCount(kReadRows)});
    }
  }
}

void ProduceReplicaStatistics(RowWriter& writer) {
  for (const SystemState::GroupMember& member : writer.GetSystemState().ListGroupMembers()) {
    if (!member.is_streaming) continue;
    const Result<HostAndPort> address = HostAndPort::Parse(member.sql_address);
    writer.AddRow(
        {fmt::to_string(ToInteger(member.node_id)),
         address.IsOk() ? Cell(address->host) : std::nullopt,
         address.IsOk() ? Cell(address->port) : std::nullopt,
         member.is_catching_up ? "catchup" : "streaming", member.durable_index,
         member.durable_index, member.applied_index,
         MakeInterval({member.apply_lag / std::chrono::microseconds(1)}, writer.GetArena()),
         member.is_voter ? 1 : 0, member.is_voter ? "quorum" : "async"});
  }
}

// As in PostgreSQL, a role sees only the pid and the database of another role's command.
template <bool kIsIndexBuild>
void ProduceProgress(RowWriter& writer) {
  const Catalog& catalog = writer.GetCurrentCatalog();
  SessionServices& session = *writer.GetContext().session;
  const Oid role_id = session.GetCurrentRoleId();
  for (const CommandProgress::State& state : CommandProgress::ListCommands()) {
    if ((state.index_id != kNoObjectId) != kIsIndexBuild) continue;
    const bool is_visible = catalog.HasPrivilegesOfRole(role_id, kReadAllStatisticsRoleId) ||
                            catalog.HasPrivilegesOfRole(role_id, state.role_id);
    const auto show = [&](const Cell& cell) { return is_visible ? cell : std::nullopt; };
    if constexpr (kIsIndexBuild) {
      // A block is one row, so that the usual queries compute the fraction of the scan.
      const uint64_t total_count = std::max(state.estimated_row_count, state.row_count);
      writer.AddRow({state.process_id, kDatabaseOid, session.GetDatabaseName(),
                     show(state.table_id), show(state.index_id), show(state.command),
                     show(state.phase), show(total_count), show(state.row_count), show(total_count),
                     show(state.row_count)});
    } else {
      writer.AddRow({state.process_id, kDatabaseOid, session.GetDatabaseName(),
                     show(state.table_id), show(state.command), show(state.byte_count),
                     show(state.row_count)});
    }
  }
}

void AddProgressViews(TableBuilder& builder) {
  const auto add_view = [&](std::string_view name, std::string_view columns,
                            TableBuilder::Produce produce = nullptr) {
    builder.AddTable(fmt::format("pg_stat_progress_{}", name), 0,
                     fmt::format("pid:int4 datid:oid datname:name relid:oid {}", columns), produce);
  };
  add_view("create_index",
           "index_relid:oid command:text phase:text lockers_total:int8=0 lockers_done:int8=0 "
           "current_locker_pid:int8=0 blocks_total:int8 blocks_done:int8 tuples_total:int8 "
           "tuples_done:int8 partitions_total:int8=0 partitions_done:int8=0",
           ProduceProgress<true>);
  add_view("copy",
           "command:text type:text=PIPE bytes_processed:int8 bytes_total:int8=0 "
           "tuples_processed:int8 tuples_excluded:int8=0",
           ProduceProgress<false>);
  add_view("vacuum",
           "phase:text heap_blks_total:int8 heap_blks_scanned:int8 heap_blks_vacuumed:int8 "
           "index_vacuum_count:int8 max_dead_tuples:int8 num_dead_tuples:int8");
  add_view("analyze",
           "phase:text sample_blks_total:int8 sample_blks_scanned:int8 ext_stats_total:int8 "
           "ext_stats_computed:int8 child_tables_total:int8 child_tables_done:int8 "
           "current_child_table_relid:oid");
  add_view("cluster",
           "command:text phase:text cluster_index_relid:oid heap_tuples_scanned:int8 "
           "heap_tuples_written:int8 heap_blks_total:int8 heap_blks_scanned:int8 "
           "index_rebuild_count:int8");
}

}  // namespace

void AddStatisticsViews(TableBuilder& builder) {
  builder.AddTable("pg_stat_statements", 0,
                   "userid:oid dbid:oid toplevel:bool=t queryid:int8 query:text calls:int8 "
                   "total_exec_time:float8 min_exec_time:float8 max_exec_time:float8 "
                   "mean_exec_time:float8 stddev_exec_time:float8 rows:int8 plans:int8=0 "
                   "total_plan_time:float8=0 "
                   "shared_blks_hit:int8=null shared_blks_read:int8=null blk_read_time:float8=null "
                   "blk_write_time:float8=null",
                   ProduceStatementStatistics);
  for (const std::string_view scope : {"user", "all"}) {
    builder.AddTable(
        fmt::format("pg_stat_{}_tables", scope), 0,
        "relid:oid schemaname:name relname:name seq_scan:int8 seq_tup_read:int8 "
        "idx_scan:int8 idx_tup_fetch:int8 n_tup_ins:int8 n_tup_upd:int8 n_tup_del:int8 "
        "n_tup_hot_upd:int8=null n_live_tup:int8=null n_dead_tup:int8=null "
        "last_vacuum:timestamptz=null last_autovacuum:timestamptz=null "
        "last_analyze:timestamptz=null last_autoanalyze:timestamptz=null",
        ProduceTableUsage);
    builder.AddTable(fmt::format("pg_stat_{}_indexes", scope), 0,
                     "relid:oid indexrelid:oid schemaname:name relname:name indexrelname:name "
                     "idx_scan:int8 idx_tup_read:int8 idx_tup_fetch:int8",
                     ProduceIndexUsage);
  }
  builder.AddTable(
      "pg_stat_replication", 0,
      "pid:int4=null usename:name=null application_name:text client_addr:text client_port:int4 "
      "state:text "
      "sent_lsn:int8=null write_lsn:int8 flush_lsn:int8 replay_lsn:int8 write_lag:interval=null "
      "flush_lag:interval=null replay_lag:interval sync_priority:int4 sync_state:text",
      ProduceReplicaStatistics);
  AddProgressViews(builder);
}

}  // namespace tallydb::sql

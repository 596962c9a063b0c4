// Views of connections, locks, external two-phase transactions and replication.

#include <absl/container/flat_hash_map.h>

#include "base/coding.h"
#include "engine/keyspace.h"
#include "sql/system/system_state.h"
#include "sql/system/table_builder.h"
#include "sql/types/interval.h"
#include "sql/types/key_codec.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

void ProducePreparedTransactions(RowWriter& writer) {
  auto transactions = writer.GetSystemState().ListPreparedTransactions();
  if (!transactions.IsOk()) return writer.SetError(std::move(transactions).GetStatus());
  for (const SystemState::PreparedTransaction& transaction : *transactions) {
    const bool has_owner = writer.GetCurrentCatalog().FindRole(transaction.owner) != nullptr;
    writer.AddRow({transaction.gid, transaction.prepare_time,
                   has_owner ? Cell(transaction.owner) : std::nullopt,
                   writer.GetContext().session->GetDatabaseName()});
  }
}

Status ProduceGidOutcomePage(EvaluationContext& context, KeyRange& remaining_gids,
                             VirtualTable::RowConsumer consume) {
  return context.session->GetSystemState().VisitGidOutcomePage(
      remaining_gids, [&](const SystemState::GidOutcome& outcome) {
        return consume({{Value::MakeText(outcome.gid),
                         Value::MakeText(outcome.is_committed ? "committed" : "rolled back"),
                         Value::MakeInteger(TypeId::kTimestampTz,
                                            ConvertToTimestamp(outcome.decision_time))}});
      });
}

struct WaitEventName {
  std::string_view type;
  std::string_view event;
};

// Indexed by WaitEvent.
constexpr WaitEventName kWaitEventNames[] = {{},
                                             {"Client", "ClientRead"},
                                             {"Client", "ClientWrite"},
                                             {"IO", "DataFileRead"},
                                             {"IO", "BufFile"},
                                             {"IPC", "SyncRep"},
                                             {"IPC", "CommitThrottle"},
                                             {"IPC", "RestorePoint"},
                                             {"IPC", "LogApply"},
                                             {"Timeout", "PgSleep"},
                                             {"IPC", "StatementAdmission"}};

WaitEventName GetLockWaitName(std::string_view key) {
  if (key.size() < kKeyspacePrefixSizeBytes) return {"Lock", "object"};
  if (GetKeyspace(key) < kFirstUserKeyspace)
    return {"Lock", GetKeyspace(key) == kEngineMetadataKeyspace ? "advisory" : "object"};
  return {"Lock", key.size() == kKeyspacePrefixSizeBytes ? "relation" : "tuple"};
}

void ProduceActivity(RowWriter& writer) {
  absl::flat_hash_map<int32_t, WaitEventName> lock_waits;
  for (const SystemState::LockWait& wait : writer.GetSystemState().ListLockWaits())
    lock_waits[wait.process_id] = GetLockWaitName(wait.key);
  for (const SystemState::Connection& connection : writer.GetSystemState().ListConnections()) {
    const auto lock_wait = lock_waits.find(connection.process_id);
    const WaitEventName wait = lock_wait != lock_waits.end()
                                   ? lock_wait->second
                                   : kWaitEventNames[ToInteger(connection.wait_event)];
    writer.AddRow(
        {kDatabaseOid, writer.GetContext().session->GetDatabaseName(), connection.process_id,
         connection.user_name, connection.application_name,
         connection.transport ? MakeNullIfEmpty(connection.transport->client_address.host)
                              : std::nullopt,
         connection.connect_time, connection.transaction_start_time, connection.query_start_time,
         MakeNullIfEmpty(wait.type), MakeNullIfEmpty(wait.event), MakeNullIfEmpty(connection.state),
         connection.query, connection.is_sender ? "walsender" : "client backend",
         connection.role_id,
         connection.transport ? Cell(connection.transport->client_address.port) : std::nullopt,
         connection.state_change_time});
  }
}

struct KeyOwner {
  const Table* table = nullptr;
  std::optional<std::string_view> relation_name;  // Of the table, or of one of its indexes.
};

KeyOwner FindKeyOwner(const Catalog& catalog, std::string_view key) {
  if (key.size() < kKeyspacePrefixSizeBytes) return {};
  for (const auto& [id, table] : catalog.GetTables()) {
    if (table->keyspace == GetKeyspace(key)) return {&*table, table->name};
    for (const Index& index : table->indexes) {
      if (index.keyspace == GetKeyspace(key)) return {&*table, index.name};
    }
  }
  return {};
}

// Returns, for example, "(42, EUR)".
std::string FormatKey(std::string_view key) {
  key.remove_prefix(kKeyspacePrefixSizeBytes);
  Arena arena;
  std::vector<std::string> texts;
  for (Value value; !key.empty() && DecodeKeyValue(key, TypeId::kUnknown, arena, value).IsOk();) {
    texts.push_back(FormatValue(value));
  }
  return fmt::format("({})", fmt::join(texts, ", "));
}

// A key consists of column values, so it needs the SELECT privilege on all rows. `table` can be
// null.
bool CanReadKeys(RowWriter& writer, const Table* table) {
  const Catalog& catalog = writer.GetCurrentCatalog();
  const Role* role = catalog.FindRole(writer.GetContext().session->GetUserName());
  return table != nullptr && role != nullptr && !catalog.AppliesPolicies(role->id, *table) &&
         (catalog.GetPrivileges(role->id, table->access) & kPrivilegeSelect) != 0;
}

Value MakeDurationValue(RowWriter& writer, Duration duration) {
  return MakeInterval({std::chrono::duration_cast<std::chrono::microseconds>(duration).count()},
                      writer.GetArena());
}

void ProduceLockWaits(RowWriter& writer) {
  for (const SystemState::LockWait& waiter : writer.GetSystemState().ListLockWaits()) {
    if (writer.GetStatus().IsOk()) writer.SetError(writer.GetContext().session->CheckInterrupts());
    if (!writer.GetStatus().IsOk()) return;
    for (const auto& wait : writer.GetSystemState().ListLockBlockers(waiter.process_id)) {
      const auto [table, relation] = FindKeyOwner(writer.GetCurrentCatalog(), wait.key);
      writer.AddRow({wait.process_id, relation,
                     CanReadKeys(writer, table) ? FormatKey(wait.key) : Cell(std::nullopt),
                     MakeDurationValue(writer, wait.wait_duration), wait.blocking_process_id,
                     wait.blocking_gid});
    }
  }
}

void ProduceLocks(RowWriter& writer) {
  constexpr const char* kModeNames[] = {
      "AccessShareLock", "RowShareLock",          "RowExclusiveLock", "ShareUpdateExclusiveLock",
      "ShareLock",       "ShareRowExclusiveLock", "ExclusiveLock",    "AccessExclusiveLock"};
  const Catalog& catalog = writer.GetCurrentCatalog();
  for (const LockInfo& lock : writer.GetSystemState().ListLocks()) {
    const auto add_row = [&](const char* kind, const Cell& relation, const Cell& class_id,
                             const Cell& object_id, const Cell& part) {
      writer.AddRow(
          {kind, kDatabaseOid, relation, class_id, object_id, part,
           lock.holder.connection_id != 0 ? fmt::format("{}/0", lock.holder.connection_id)
                                          : "-1/" + lock.holder.gid,
           lock.holder.connection_id != 0 ? Cell(lock.holder.connection_id) : std::nullopt,
           kModeNames[ToInteger(lock.mode)], lock.is_granted,
           lock.is_granted ? std::nullopt
                           : Cell(std::chrono::time_point_cast<WallTime::duration>(
                                 GetSystemWallTime() - lock.wait_duration))});
    };
    if (lock.is_advisory) {
      // The name is 'k' and one key, or 'p' and a pair of keys.
      const char* keys = lock.key.data() + 1;
      add_row("advisory", std::nullopt, LoadBigEndian<Oid>(keys),
              LoadBigEndian<Oid>(keys + sizeof(Oid)), lock.key[0] == 'p' ? 2 : 1);
    } else if (const Table* table = FindKeyOwner(catalog, lock.key).table) {
      add_row("tuple", table->id, std::nullopt, std::nullopt, std::nullopt);
    } else if (catalog.FindRelation(lock.table_id).Exists()) {
      add_row("relation", lock.table_id, std::nullopt, std::nullopt, std::nullopt);
    } else if (!lock.is_granted) {
      add_row("object", std::nullopt, std::nullopt, lock.table_id, 0);
    }
  }
}

void ProduceLockContention(RowWriter& writer) {
  for (const LockContentionInfo& info : writer.GetSystemState().ListLockContention()) {
    KeyOwner owner = FindKeyOwner(writer.GetCurrentCatalog(), info.key);
    if (const Table* table = writer.GetCurrentCatalog().FindTable(info.table_id))
      owner = {table, table->name};
    if (owner.table == nullptr) continue;
    const bool is_row = info.key.size() > kKeyspacePrefixSizeBytes;
    const char* scope = info.key.empty() ? "table" : "all rows";
    writer.AddRow(
        {owner.relation_name, is_row ? "row" : scope,
         is_row && CanReadKeys(writer, owner.table) ? FormatKey(info.key) : Cell(std::nullopt),
         owner.table->row_locking == RowLocking::kEscrow ? "escrow" : "exclusive",
         static_cast<int64_t>(info.wait_count), MakeDurationValue(writer, info.wait_duration)});
  }
}

void ProducePreparedStatements(RowWriter& writer) {
  writer.GetSystemState().VisitPreparedStatements(
      [&](const SystemState::NamedStatement& statement) {
        writer.AddRow({statement.name, statement.text, statement.creation_timestamp,
                       writer.MakeIntegerArray(MakeArrayType(TypeId::kRegtype),
                                               statement.parameter_type_oids),
                       statement.is_from_sql});
      });
}

void ProduceCursors(RowWriter& writer) {
  writer.GetSystemState().VisitCursors([&](const SystemState::NamedStatement& cursor) {
    writer.AddRow({cursor.name, cursor.text, cursor.is_holdable, cursor.creation_timestamp});
  });
}

void ProduceReplication(RowWriter& writer) {
  const std::vector<SystemState::GroupMember> members = writer.GetSystemState().ListGroupMembers();
  for (const SystemState::GroupMember& member : members) {
    writer.AddRow({fmt::to_string(ToInteger(member.node_id)), member.sql_address,
                   member.is_primary ? "primary" : "replica", member.is_voter, member.epoch,
                   member.durable_index, member.applied_index});
  }
}

}  // namespace

void AddMonitoringViews(TableBuilder& builder) {
  builder.AddTable("pg_prepared_xacts", 0,
                   "transaction:xid=null gid:text prepared:timestamptz owner:name database:name",
                   ProducePreparedTransactions);
  SystemTable& outcomes =
      builder.AddTable("tallydb_gid_outcomes", 0, "gid:text outcome:text decided:timestamptz");
  outcomes.lookup_column_index = 0;
  outcomes.produce_page = ProduceGidOutcomePage;
  builder.AddTable(
      "pg_stat_activity", 0,
      "datid:oid datname:name pid:int4 usename:name application_name:text "
      "client_addr:text backend_start:timestamptz xact_start:timestamptz "
      "query_start:timestamptz wait_event_type:text wait_event:text state:text query:text "
      "backend_type:text | usesysid:oid client_port:int4 state_change:timestamptz "
      "leader_pid:int4=null client_hostname:text=null backend_xid:xid=null backend_xmin:xid=null "
      "query_id:int8=null",
      ProduceActivity);
  builder.AddTable("pg_locks", 0,
                   "locktype:text database:oid relation:oid page:int4=null tuple:int2=null "
                   "virtualxid:text=null transactionid:xid=null classid:oid objid:oid "
                   "objsubid:int2 virtualtransaction:text pid:int4 mode:text granted:bool "
                   "fastpath:bool=f waitstart:timestamptz",
                   ProduceLocks);

  builder.AddTable("tallydb_lock_waits", 0,
                   "pid:int4 relation:name key:text duration:interval blocking_pid:int4 "
                   "blocking_gid:text",
                   ProduceLockWaits);
  builder.AddTable(
      "tallydb_lock_contention", 0,
      "relation:name scope:text key:text row_locking:text wait_count:int8 wait_time:interval",
      ProduceLockContention);
  builder.AddTable("tallydb_replication", 0,
                   "node_id:text sql_address:text role:text is_voter:bool epoch:int8 "
                   "durable_index:int8 applied_index:int8",
                   ProduceReplication);
  builder.AddTable(
      "pg_prepared_statements", 0,
      "name:text statement:text prepare_time:timestamptz parameter_types:_regtype from_sql:bool",
      ProducePreparedStatements);
  builder.AddTable("pg_cursors", 0,
                   "name:text statement:text is_holdable:bool is_binary:bool=f "
                   "is_scrollable:bool=f creation_time:timestamptz",
                   ProduceCursors);
  AddSettingsView(builder);
}

}  // namespace tallydb::sql

// The system tables and functions of publications, replication slots and exported snapshots.

#include "sql/deparser/expression_text.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/names/object_names.h"
#include "sql/publication/slot_commands.h"
#include "sql/system/system_objects.h"
#include "sql/system/system_state.h"
#include "sql/system/table_builder.h"
#include "sql/types/array.h"
#include "sql/types/numeric.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Context = EvaluationContext;

Value MakeColumnNumbers(const PublicationTable* member, Arena& arena) {
  if (member == nullptr || member->column_indexes.empty()) return {};
  std::vector<Value> numbers;
  numbers.reserve(member->column_indexes.size());
  for (const int index : member->column_indexes)
    numbers.push_back(Value::MakeInteger(kInt2, index + 1));
  return MakeArray(kInt2Vector, numbers, arena);
}

// Returns the tables that a consumer of `publication` sees.
std::vector<const Table*> ListPublishedTables(const Catalog& catalog,
                                              const Publication& publication) {
  std::vector<const Table*> tables;
  for (const auto& [id, table] : catalog.GetTables()) {
    if (publication.FindPublishedTable(catalog, *table) == table.get() &&
        (!table->IsPartitioned() || publication.publishes_via_root))
      tables.push_back(table.get());
  }
  return tables;
}

void ProducePublications(RowWriter& writer) {
  for (const auto& [id, publication] : writer.GetCatalog().GetPublications()) {
    writer.AddRow({id, publication->name, publication->access.owner_id, publication->has_all_tables,
                   publication->publishes_inserts, publication->publishes_updates,
                   publication->publishes_deletes, publication->publishes_truncates,
                   publication->publishes_via_root});
  }
}

void ProducePublicationSchemas(RowWriter& writer) {
  for (const auto& [id, publication] : writer.GetCatalog().GetPublications()) {
    for (const PublicationSchema& member : publication->schemas)
      writer.AddRow({member.id, id, member.schema_id});
  }
}

void ProducePublicationMembers(RowWriter& writer) {
  for (const auto& [id, publication] : writer.GetCatalog().GetPublications()) {
    for (const PublicationTable& member : publication->tables) {
      writer.AddRow({member.id, id, member.table_id, MakeNullIfEmpty(member.row_filter),
                     MakeColumnNumbers(&member, writer.GetArena())});
    }
  }
}

void ProducePublishedTables(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, publication] : catalog.GetPublications()) {
    for (const Table* table : ListPublishedTables(catalog, *publication)) {
      std::vector<Value> names;
      for (const int index : publication->ListColumns(*table))
        names.push_back(Value::MakeBytes(kName, table->columns[index].name));
      std::string filter(publication->GetRowFilter(*table));
      if (!filter.empty())
        filter = FormatExpressionText(writer.GetSchemaContext(), {table}, filter);
      writer.AddRow({publication->name, GetSchemaName(catalog, table->schema_id), table->name,
                     MakeArray(MakeArrayType(kName), names, writer.GetArena()),
                     MakeNullIfEmpty(filter)});
    }
  }
}

GeneratorResult GeneratePublishedTables(Context& context, Arguments arguments) {
  const Catalog& catalog = context.session->GetCatalog();
  const Publication* publication = FindPublication(catalog, arguments[0].GetBytes());
  if (publication == nullptr) return MakeUndefinedPublicationError(arguments[0].GetBytes());
  std::string rows;
  for (const Table* table : ListPublishedTables(catalog, *publication)) {
    const std::string_view filter = publication->GetRowFilter(*table);
    AppendRowValue(rows, Value::MakeInteger(kOid, table->id));
    AppendRowValue(rows, MakeColumnNumbers(publication->FindTable(table->id), *context.arena));
    AppendRowValue(rows, filter.empty() ? Value() : Value::MakeText(filter));
  }
  return std::make_unique<RowList>(std::move(rows));
}

StatementScope& GetStatement(Context& context) {
  return context.session->GetSystemState().GetStatement();
}

void ProduceSlots(RowWriter& writer) {
  const auto view = GetStatement(writer.GetContext()).GetReader().ReadLatestView();
  if (!view.IsOk()) return writer.SetError(view.GetStatus());
  ReplicationSlots& node_slots = writer.GetSystemState().GetReplicationSlots();
  const auto slots = ListSlots(*(*view)->snapshot, node_slots.GetHistoryId());
  if (!slots.IsOk()) return writer.SetError(slots.GetStatus());
  for (const ReplicationSlot& slot : *slots) {
    const bool is_active = slot.owner_process_id != 0;
    // Each node numbers its own sessions.
    const bool is_local = is_active && node_slots.HasSender(slot.owner_token);
    const Value lsn = MakeLsnValue(slot.confirmed_lsn, writer.GetArena());
    writer.AddRow({slot.name, kDatabaseOid, writer.GetCatalog().GetDatabase().name,
                   slot.session_token != 0, is_active || slot.session_token != 0,
                   is_local ? Cell(slot.owner_process_id) : std::nullopt,
                   slot.is_lost
                       ? Value()
                       : MakeLsnValue(GetRestartLsn(slot.confirmed_lsn), writer.GetArena()),
                   lsn, slot.is_lost ? "lost" : "reserved",
                   MakeNullIfEmpty(slot.is_lost ? "wal_removed" : "")});
  }
}

Result<ReplicationSlots*> GetAuthorizedSlots(Context& context) {
  RETURN_IF_ERROR(CheckReplicationPrivilege(context.session->GetCatalog(),
                                            context.session->GetCurrentRoleId()));
  return &context.session->GetSystemState().GetReplicationSlots();
}

GeneratorResult MakeSlotPositionRow(Context& context, const Value& name, Lsn lsn) {
  std::string row;
  AppendRowValue(row, name);
  AppendRowValue(row, MakeLsnValue(lsn, *context.arena));
  return std::make_unique<RowList>(std::move(row));
}

GeneratorResult RunCreateSlot(Context& context, Arguments arguments) {
  ASSIGN_OR_RETURN(ReplicationSlots* const slots, GetAuthorizedSlots(context));
  if (arguments.size() > 3 && arguments[3].GetBool())
    return MakeUnsupportedError("a two-phase replication slot");
  ASSIGN_OR_RETURN(
      const auto view,
      CreateSlot(*slots, GetStatement(context), arguments[0].GetBytes(), arguments[1].GetBytes(),
                 arguments.size() > 2 && arguments[2].GetBool(),
                 context.session->GetSystemState().HasCatalogChanges()));
  return MakeSlotPositionRow(context, arguments[0], GetEndLsn(view->applied_index));
}

GeneratorResult RunAdvanceSlot(Context& context, Arguments arguments) {
  ASSIGN_OR_RETURN(ReplicationSlots* const slots, GetAuthorizedSlots(context));
  ASSIGN_OR_RETURN(const Lsn lsn, AdvanceSlot(*slots, GetStatement(context),
                                              arguments[0].GetBytes(), GetLsn(arguments[1])));
  return MakeSlotPositionRow(context, arguments[0], lsn);
}

void RegisterSlotFunctions(FunctionRegistry& registry) {
  for (FunctionRegistry::Types types = {kName, kName}; types.size() <= 4; types.push_back(kBool)) {
    registry
        .AddSetReturning("pg_create_logical_replication_slot", types, kRecord, RunCreateSlot,
                         {{"slot_name", kName}, {"lsn", kLsn}})
        .MarkVolatile();
  }
  registry
      .AddSetReturning("pg_replication_slot_advance", {kName, kLsn}, kRecord, RunAdvanceSlot,
                       {{"slot_name", kName}, {"end_lsn", kLsn}})
      .MarkVolatile();
  registry
      .Add<kVoid>("pg_drop_replication_slot", {kName},
                  [](Context& context, std::string_view name) -> Status {
                    ASSIGN_OR_RETURN(ReplicationSlots* const slots, GetAuthorizedSlots(context));
                    return DropSlot(*slots, GetStatement(context), name, /*should_wait=*/false);
                  })
      .MarkVolatile();
}

void RegisterPositionFunctions(FunctionRegistry& registry) {
  for (const char* name :
       {"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn",
        "pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn"}) {
    registry
        .Add<kLsn>(name, {},
                   [](Context& context) -> Result<Value> {
                     ASSIGN_OR_RETURN(const auto view,
                                      GetStatement(context).GetReader().ReadLatestView());
                     RETURN_IF_ERROR(RequireGroupFormat(view->group_format, GroupFormat::kVersion4,
                                                        "the type pg_lsn"));
                     return MakeLsnValue(GetEndLsn(view->applied_index), *context.arena);
                   })
        .MarkVolatile();
  }
  for (const char* name : {"-", "pg_wal_lsn_diff"}) {
    registry.Add<kNumeric>(
        name, {kLsn, kLsn}, [](Context& context, const Value& left, const Value& right) {
          return MakeNumericFromInteger(__int128{GetLsn(left)} - GetLsn(right), 0, *context.arena);
        });
  }
}

}  // namespace

void AddPublicationTables(TableBuilder& builder) {
  builder.AddTable("pg_publication", 6104,
                   "oid:oid pubname:name pubowner:oid puballtables:bool pubinsert:bool "
                   "pubupdate:bool pubdelete:bool pubtruncate:bool pubviaroot:bool",
                   ProducePublications);
  builder.AddTable("pg_publication_namespace", 6237, "oid:oid pnpubid:oid pnnspid:oid",
                   ProducePublicationSchemas);
  builder.AddTable("pg_publication_rel", 6106,
                   "oid:oid prpubid:oid prrelid:oid prqual:text prattrs:int2vector",
                   ProducePublicationMembers);
}

void AddPublishedTablesView(TableBuilder& builder) {
  builder.AddTable("pg_publication_tables", 0,
                   "pubname:name schemaname:name tablename:name attnames:_name rowfilter:text",
                   ProducePublishedTables);
}

void AddReplicationSlotsView(TableBuilder& builder) {
  builder.AddTable("pg_replication_slots", 0,
                   "slot_name:name plugin:name=pgoutput slot_type:text=logical datoid:oid "
                   "database:name temporary:bool active:bool active_pid:int4 xmin:xid=null "
                   "catalog_xmin:xid=null restart_lsn:pg_lsn confirmed_flush_lsn:pg_lsn "
                   "wal_status:text safe_wal_size:int8=null two_phase:bool=f "
                   "invalidation_reason:text failover:bool=t",
                   ProduceSlots);
}

void RegisterPublicationFunctions(FunctionRegistry& registry) {
  RegisterSlotFunctions(registry);
  RegisterPositionFunctions(registry);
  registry
      .Add<kText>(
          "pg_export_snapshot", {},
          [](Context& context) { return GetStatement(context).GetReader().ExportSnapshot(); })
      .MarkVolatile();
  registry
      .AddSetReturning("pg_get_publication_tables", {kText}, kRecord, GeneratePublishedTables,
                       {{"relid", kOid}, {"attrs", kInt2Vector}, {"qual", kText}})
      .MarkStable();
  registry
      .Add<kBool>("pg_relation_is_publishable", {kRegclass},
                  [](Context& context, Oid id) {
                    const Table* table = context.session->GetCatalog().FindTable(id);
                    return table != nullptr && IsPublishable(*table);
                  })
      .MarkStable();
  registry
      .Add<kRegclass>("pg_get_replica_identity_index", {kRegclass},
                      [](Context& context, Oid id) {
                        const Table* table = context.session->GetCatalog().FindTable(id);
                        const Index* index = table ? FindReplicaIdentityIndex(*table) : nullptr;
                        return index ? std::optional(index->id) : std::nullopt;
                      })
      .MarkStable();
}

}  // namespace tallydb::sql

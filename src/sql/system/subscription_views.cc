// The system tables and views of subscriptions.

#include "sql/deparser/definitions.h"
#include "sql/publication/replication_slots.h"
#include "sql/subscription/subscription_status.h"
#include "sql/system/system_state.h"
#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

template <typename Row>
std::vector<Row> TakeRowsOrSetError(RowWriter& writer, Result<std::vector<Row>> rows) {
  if (rows.IsOk()) return *std::move(rows);
  writer.SetError(rows.GetStatus());
  return {};
}

template <typename Row>
std::vector<Row> ReadSubscriptionRows(RowWriter& writer) {
  return TakeRowsOrSetError(writer,
                            ListSubscriptionRows<Row>(writer.GetSystemState().GetStatement()));
}

std::vector<SubscriptionStatus> ReadSubscriptionStatuses(RowWriter& writer) {
  SystemState& state = writer.GetSystemState();
  const auto view = state.GetStatement().GetReader().ReadLatestView();
  return TakeRowsOrSetError<SubscriptionStatus>(
      writer, view.IsOk() ? ListSubscriptionStatuses(*(*view)->snapshot,
                                                     state.GetReplicationSlots().GetHistoryId())
                          : view.GetStatus());
}

// A connection string can have a password, and an error message the values of a row.
bool IsReadBySuperuser(const RowWriter& writer) {
  return writer.GetCurrentCatalog().IsSuperuser(writer.GetContext().session->GetCurrentRoleId());
}

void ProduceSubscriptions(RowWriter& writer) {
  const Catalog& catalog = writer.GetCurrentCatalog();
  const uint64_t history_id = writer.GetSystemState().GetReplicationSlots().GetHistoryId();
  const auto progress_rows = ReadSubscriptionRows<SubscriptionProgress>(writer);
  for (const Subscription& subscription : ReadSubscriptionRows<Subscription>(writer)) {
    const auto progress =
        std::ranges::find(progress_rows, subscription.id, &SubscriptionProgress::id);
    const bool has_skipped =
        progress != progress_rows.end() && progress->applied_lsn > subscription.skip_lsn;
    writer.AddRow(
        {subscription.id, kDatabaseOid, FormatLsn(has_skipped ? 0 : subscription.skip_lsn),
         subscription.name,
         catalog.FindRole(subscription.owner_id) ? subscription.owner_id : kBootstrapRoleId,
         subscription.IsEnabled(history_id),
         IsReadBySuperuser(writer) ? Cell(subscription.connection_string) : std::nullopt,
         MakeNullIfEmpty(subscription.slot_name),
         MakeTextArray(subscription.publication_names, writer.GetArena())});
  }
}

void ProduceSubscribedTables(RowWriter& writer) {
  for (const SubscribedTable& table : ReadSubscriptionRows<SubscribedTable>(writer)) {
    if (writer.GetCatalog().FindTable(table.table_id))
      writer.AddRow({table.id, table.table_id, table.state});
  }
}

void ProduceSubscriptionWorkers(RowWriter& writer) {
  for (const SubscriptionStatus& status : ReadSubscriptionStatuses(writer)) {
    const SubscriptionProgress& progress = status.progress;
    const auto show_if_running = [&](Cell cell) {
      return status.is_enabled && progress.process_id != 0 ? cell : std::nullopt;
    };
    const Cell lsn = show_if_running(MakeLsnValue(progress.applied_lsn, writer.GetArena()));
    const Cell time = show_if_running(progress.synchronized_timestamp);
    writer.AddRow({progress.id, status.subscription.name, show_if_running(progress.process_id), lsn,
                   time, time, lsn, time});
  }
}

void ProduceSubscriptionStatuses(RowWriter& writer) {
  for (const SubscriptionStatus& status : ReadSubscriptionStatuses(writer)) {
    const SubscriptionProgress& progress = status.progress;
    writer.AddRow(
        {status.subscription.name, status.GetStateName(),
         MakeLsnValue(progress.applied_lsn, writer.GetArena()),
         Value::MakeFloat8(status.GetLagSeconds()), progress.transaction_count, status.table_count,
         status.ready_table_count, status.copied_row_count, MakeNullIfEmpty(progress.error_code),
         IsReadBySuperuser(writer) ? MakeNullIfEmpty(progress.error_message) : std::nullopt});
  }
}

}  // namespace

void AddSubscriptionTable(TableBuilder& builder) {
  builder.AddTable("pg_subscription", 6100,
                   "oid:oid subdbid:oid subskiplsn:text subname:name subowner:oid subenabled:bool "
                   "subbinary:bool=f substream:bool=f subtwophasestate:char=d "
                   "subdisableonerr:bool=t subconninfo:text subslotname:name "
                   "subsynccommit:text=on subpublications:_text",
                   ProduceSubscriptions);
}

void AddSubscriptionViews(TableBuilder& builder) {
  builder.AddTable("pg_subscription_rel", 6102,
                   "srsubid:oid srrelid:oid srsubstate:char srsublsn:pg_lsn=null",
                   ProduceSubscribedTables);
  builder.AddTable("pg_stat_subscription", 0,
                   "subid:oid subname:name pid:int4 relid:oid=null received_lsn:pg_lsn "
                   "last_msg_send_time:timestamptz last_msg_receipt_time:timestamptz "
                   "latest_end_lsn:pg_lsn latest_end_time:timestamptz",
                   ProduceSubscriptionWorkers);
  builder.AddTable("tallydb_subscriptions", 0,
                   "name:name state:text applied_lsn:pg_lsn lag_seconds:float8 "
                   "transaction_count:int8 table_count:int8 ready_table_count:int8 "
                   "copied_row_count:int8 error_code:text error_message:text",
                   ProduceSubscriptionStatuses);
}

}  // namespace tallydb::sql

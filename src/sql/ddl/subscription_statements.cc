#include "sql/ddl/subscription_statements.h"

#include "base/thread_start.h"
#include "sql/analyzer/write_rules.h"
#include "sql/ddl/partition_statements.h"
#include "sql/parser/option_list.h"
#include "sql/subscription/source_tables.h"
#include "sql/types/time_zone.h"
#include "transaction/transaction_manager.h"

namespace tallydb::sql {
namespace {

constexpr auto kPauseDuration = std::chrono::seconds(60);
constexpr int kMaximumCopyWorkerCount = 32;

// The options that are not stored.
struct SubscriptionActions {
  bool should_connect = true;
  bool should_create_slot = true;
  bool should_copy = true;
  bool should_refresh = true;
  bool has_failover = false;
};

uint64_t GetGroupHistoryId(const SchemaEditor& editor) {
  return editor.GetStatement().GetConnection().GetManager().GetOptions().history_id;
}

Status ApplySubscriptionOption(const PgQuery__DefElem& option, Subscription& subscription,
                               SubscriptionActions& actions) {
  const std::string_view name = option.defname;
  const std::map<std::string_view, bool*> flags = {
      {"connect", &actions.should_connect}, {"create_slot", &actions.should_create_slot},
      {"copy_data", &actions.should_copy},  {"refresh", &actions.should_refresh},
      {"failover", &actions.has_failover},  {"enabled", &subscription.is_enabled}};
  const std::map<std::string_view, bool> fixed_flags = {
      {"binary", false}, {"two_phase", false}, {"run_as_owner", false}, {"disable_on_error", true}};
  const Result<std::string> text = GetOptionText(option);
  const auto has_text = [&](std::string_view expected) { return text.IsOk() && *text == expected; };
  if (flags.contains(name)) {
    ASSIGN_OR_RETURN(*flags.at(name), GetOptionBoolean(option));
  } else if (fixed_flags.contains(name)) {
    ASSIGN_OR_RETURN(const bool flag, GetOptionBoolean(option));
    if (flag != fixed_flags.at(name))
      return MakeUnsupportedError(fmt::format("a subscription with {} = {}", name, flag));
  } else if (name == "streaming") {  // It changes only when the changes are transferred.
    if (!has_text("parallel")) return GetOptionBoolean(option).GetStatus();
  } else if (name == "synchronous_commit") {  // Only durable commits are visible or confirmed.
    if (!has_text("local") && !has_text("remote_write") && !has_text("remote_apply"))
      return GetOptionBoolean(option).GetStatus();
  } else if (name == "origin") {
    if (!has_text("any"))
      return MakeUnsupportedError("a subscription with an origin other than any");
  } else if (name == "copy_workers") {
    ASSIGN_OR_RETURN(const int64_t count, GetOptionInteger(option));
    if (count < 1 || count > kMaximumCopyWorkerCount)
      return MakeError(StatusCode::kInvalidParameterValue, "copy_workers must be between 1 and {}",
                       kMaximumCopyWorkerCount);
    subscription.copy_worker_count = static_cast<int>(count);
  } else if (!text.IsOk()) {
    return text.GetStatus();
  } else if (name == "slot_name") {
    subscription.slot_name = has_text("none") ? "" : *text;
  } else if (name == "lsn") {
    ASSIGN_OR_RETURN(subscription.skip_lsn, has_text("none") ? Lsn{0} : ParseLsn(*text));
  } else {
    ASSIGN_OR_RETURN(subscription.pause_lsn, has_text("none") ? Lsn{0} : ParseLsn(*text));
    subscription.pause_end_timestamp =
        has_text("none") ? 0 : ConvertToTimestamp(GetSystemWallTime() + kPauseDuration);
  }
  return {};
}

// Each of `allowed_names` has a space before and after it.
Result<SubscriptionActions> ApplySubscriptionOptions(ParseNodeList options,
                                                     std::string_view allowed_names,
                                                     Subscription& subscription,
                                                     SubscriptionActions actions = {}) {
  RETURN_IF_ERROR(CheckOptionsAreDistinct(options));
  for (const ParseNode* node : options) {
    const std::string_view name = node->def_elem->defname;
    if (name.find(' ') != std::string_view::npos ||
        allowed_names.find(fmt::format(" {} ", name)) == std::string_view::npos)
      return MakeError(StatusCode::kSyntaxError, "unrecognized subscription parameter: \"{}\"",
                       name);
    RETURN_IF_ERROR(ApplySubscriptionOption(*node->def_elem, subscription, actions));
  }
  return actions;
}

constexpr std::string_view kAlterableOptionNames =
    " slot_name synchronous_commit binary streaming two_phase disable_on_error run_as_owner origin "
    "copy_workers pause_lsn ";

Result<SubscriptionActions> ApplyCreationOptions(ParseNodeList options,
                                                 Subscription& subscription) {
  const std::string names =
      fmt::format("{}connect create_slot copy_data enabled failover ", kAlterableOptionNames);
  ASSIGN_OR_RETURN(auto actions, ApplySubscriptionOptions(options, names, subscription));
  if (!actions.should_connect) {  // It changes three defaults.
    subscription.is_enabled = false;
    ASSIGN_OR_RETURN(actions,
                     ApplySubscriptionOptions(options, names, subscription,
                                              {.should_create_slot = false, .should_copy = false}));
    if (subscription.is_enabled || actions.should_create_slot || actions.should_copy)
      return Status(StatusCode::kSyntaxError,
                    "connect = false excludes enabled, create_slot and copy_data");
  }
  if (subscription.slot_name.empty() && (subscription.is_enabled || actions.should_create_slot))
    return Status(
        StatusCode::kSyntaxError,
        "subscription with slot_name = NONE must also set enabled = false and create_slot = false");
  if (actions.has_failover && actions.should_connect && !actions.should_create_slot)
    return MakeUnsupportedError("the option failover with an existing slot");
  return actions;
}

// Runs `action` with a replication connection on a thread of its own, because its waits block.
Status RunOnSource(SchemaEditor& editor, const Subscription& subscription,
                   absl::FunctionRef<Status(SourceServer&, client::Connection&)> action) {
  Status result;
  std::atomic<bool> is_finished = false;
  const auto run_action = [&](const std::stop_token& stop_token) {
    result = [&]() -> Status {
      ASSIGN_OR_RETURN(auto server, SourceServer::Create(subscription.connection_string,
                                                         subscription.name, stop_token));
      ASSIGN_OR_RETURN(const auto connection, server.OpenConnection(/*is_replication=*/true));
      return action(server, *connection);
    }();
    is_finished = true;
  };
  ASSIGN_OR_RETURN(std::jthread thread, StartThread("source-request", run_action));
  Status interrupt;
  while (!is_finished) {
    SleepFor(std::chrono::milliseconds(2));
    if (interrupt.IsOk()) interrupt = editor.GetStatement().GetWaiter().CheckInterruptsNow();
    if (!interrupt.IsOk()) thread.request_stop();
  }
  if (result.IsOk())
    return {};  // Also after an interrupt: a created slot must get its subscription.
  RETURN_IF_ERROR(interrupt);
  // A client would take a code of these classes for the end of its own connection.
  const std::string code(FormatSqlState(result.GetCode()));
  return MakeError(code.starts_with("08") || code.starts_with("57P")
                       ? StatusCode::kObjectNotInPrerequisiteState
                       : result.GetCode(),
                   "request to the source of subscription \"{}\" failed: {}", subscription.name,
                   result.GetMessage());
}

Status UnsubscribeTable(SchemaEditor& editor, SubscribedTable table) {
  // The listed row and the catalog can be older than the last commit of a worker. Only a kPartial
  // table is locked, because a worker truncates tables in any order.
  RETURN_IF_ERROR(LockSubscriptionRow(editor.GetStatement(), table));
  if (table.state == CopyState::kPartial)
    RETURN_IF_ERROR(editor.LockObject(table.table_id, TableLockMode::kAccessShare));
  RETURN_IF_ERROR(AllowLocalWrites(editor, table.table_id, table.id));
  return WriteSubscriptionRow(editor.GetStatement(), table, /*is_deleted=*/true);
}

// Makes the subscribed tables those of the publications.
Status RefreshSubscribedTables(SchemaEditor& editor, const Subscription& subscription,
                               bool should_copy) {
  std::vector<SourceTable> source_tables;
  const std::string own_system_id = std::to_string(GetGroupHistoryId(editor));
  RETURN_IF_ERROR(RunOnSource(
      editor, subscription,
      [&](const SourceServer& server, client::Connection& connection) -> Status {
        ASSIGN_OR_RETURN(const SourceIdentity identity, IdentifySource(connection));
        if (identity.system_id == own_system_id)
          return {StatusCode::kInvalidObjectDefinition,
                  "a replica group cannot subscribe to itself"};
        ASSIGN_OR_RETURN(source_tables,
                         FetchSourceTables(server, connection, subscription.publication_names));
        return {};
      }));
  std::map<ObjectId, Oid> new_source_oids;  // By table.
  for (const SourceTable& source : source_tables) {
    ASSIGN_OR_RETURN(const Relation relation,
                     editor.LockRelation({source.schema_name, source.name},
                                         {.lock_mode = TableLockMode::kAccessShare}));
    new_source_oids[relation.table->id] = source.oid;
  }
  StatementScope& statement = editor.GetStatement();
  ASSIGN_OR_RETURN(const auto old_tables,
                   ListSubscriptionRows<SubscribedTable>(statement, subscription.id));
  for (const SubscribedTable& table : old_tables) {
    const auto entry = new_source_oids.find(table.table_id);
    if (entry != new_source_oids.end() && entry->second == table.source_oid) {
      new_source_oids.erase(entry);
    } else {
      RETURN_IF_ERROR(UnsubscribeTable(editor, table));
    }
  }
  for (const auto& [table_id, source_oid] : new_source_oids)
    RETURN_IF_ERROR(WriteSubscriptionRow(
        statement, SubscribedTable{subscription.id, table_id, source_oid,
                                   should_copy ? CopyState::kInitial : CopyState::kReady}));
  return {};
}

Status ChangePublicationNames(ParseNodeList nodes, bool is_removal, Subscription& subscription) {
  std::vector<std::string>& names = subscription.publication_names;
  for (const ParseNode* node : nodes) {
    const std::string_view name = GetStringValue(*node);
    if ((std::erase(names, name) > 0) != is_removal) {
      return MakeError(
          is_removal ? StatusCode::kInvalidObjectDefinition : StatusCode::kDuplicateObject,
          "publication \"{}\" is {} in subscription \"{}\"", name, is_removal ? "not" : "already",
          subscription.name);
    }
    if (!is_removal) names.emplace_back(name);
  }
  if (!names.empty()) return {};
  return {StatusCode::kInvalidObjectDefinition,
          "cannot drop all the publications from a subscription"};
}

// Also locks the name. Fails with kUndefinedObject.
Result<Subscription> LockSubscription(SchemaEditor& editor, std::string_view name) {
  RETURN_IF_ERROR(
      RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion4, "a subscription"));
  if (!editor.GetCatalog().IsSuperuser(editor.GetRoleId()))
    return Status(StatusCode::kInsufficientPrivilege, "must be superuser to manage subscriptions");
  RETURN_IF_ERROR(editor.LockName(kDatabaseObjectId, name));
  ASSIGN_OR_RETURN(auto subscriptions, ListSubscriptionRows<Subscription>(editor.GetStatement()));
  const auto subscription = std::ranges::find(subscriptions, name, &Subscription::name);
  if (subscription == subscriptions.end())
    return MakeError(StatusCode::kUndefinedObject, "subscription \"{}\" does not exist", name);
  RETURN_IF_ERROR(LockSubscriptionRow(editor.GetStatement(), *subscription));
  ++subscription->revision;
  return *subscription;
}

Status ReserveSubscriptionName(SchemaEditor& editor, std::string_view name) {
  const Status status = LockSubscription(editor, name).GetStatus();
  if (status.IsOk())
    return MakeError(StatusCode::kDuplicateObject, "subscription \"{}\" already exists", name);
  return status.GetCode() == StatusCode::kUndefinedObject ? Status() : status;
}

Status CreateSubscription(SchemaEditor& editor, const ParseNode& node) {
  const PgQuery__CreateSubscriptionStmt& statement = *node.create_subscription_stmt;
  RETURN_IF_ERROR(ReserveSubscriptionName(editor, statement.subname));
  Subscription subscription{.name = statement.subname,
                            .owner_id = editor.GetRoleId(),
                            .connection_string = statement.conninfo,
                            .slot_name = statement.subname,
                            .history_id = GetGroupHistoryId(editor)};
  ASSIGN_OR_RETURN(const auto actions,
                   ApplyCreationOptions(PARSE_LIST(statement, options), subscription));
  RETURN_IF_ERROR(client::ConnectionTarget::Parse(subscription.connection_string).GetStatus());
  RETURN_IF_ERROR(ChangePublicationNames(PARSE_LIST(statement, publication), /*is_removal=*/false,
                                         subscription));
  ASSIGN_OR_RETURN(subscription.id, editor.AllocateId());
  // The allocator knows only the identifiers of the catalog.
  if (Subscription other{subscription.id}; LockSubscriptionRow(editor.GetStatement(), other).IsOk())
    return MakeError(StatusCode::kSerializationFailure, "subscription \"{}\" already has OID {}",
                     other.name, other.id);
  RETURN_IF_ERROR(WriteSubscriptionRow(editor.GetStatement(), subscription));
  if (actions.should_connect) {
    RETURN_IF_ERROR(RefreshSubscribedTables(editor, subscription, actions.should_copy));
  } else {
    editor.SendNotice("tables were not subscribed; run ALTER SUBSCRIPTION ... REFRESH PUBLICATION",
                      StatusCode::kWarning);
  }
  SubscriptionProgress progress{.id = subscription.id,
                                .synchronized_timestamp = ConvertToTimestamp(GetSystemWallTime())};
  if (actions.should_create_slot) {
    RETURN_IF_ERROR(RunOnSource(
        editor, subscription, [&](SourceServer& server, client::Connection& connection) -> Status {
          ASSIGN_OR_RETURN(const CreatedSlot slot,
                           server.CreateSlot(connection, subscription.slot_name,
                                             actions.has_failover
                                                 ? "LOGICAL pgoutput (SNAPSHOT 'nothing', FAILOVER)"
                                                 : "LOGICAL pgoutput (SNAPSHOT 'nothing')"));
          progress.anchor_lsn = progress.applied_lsn = slot.lsn;
          return {};
        }));
    editor.SendNotice(
        fmt::format("created replication slot \"{}\" on publisher", subscription.slot_name));
  }
  return WriteSubscriptionRow(editor.GetStatement(), progress);
}

// A restored copy becomes the owner of the slot, which DROP SUBSCRIPTION drops, only if the
// original group neither uses nor has advanced it.
Status AdoptSourceSlot(SchemaEditor& editor, Subscription& subscription,
                       const SubscriptionProgress& progress) {
  const uint64_t history_id = GetGroupHistoryId(editor);
  if (std::exchange(subscription.history_id, history_id) == history_id ||
      subscription.slot_name.empty())
    return {};
  return RunOnSource(
      editor, subscription, [&](const SourceServer&, client::Connection& connection) -> Status {
        RETURN_IF_ERROR(CheckSlotIsInactive(connection, subscription.slot_name));
        ASSIGN_OR_RETURN(const Lsn confirmed_lsn,
                         FetchConfirmedLsn(connection, subscription.slot_name));
        return CheckSlotHasNoGap(subscription.slot_name, confirmed_lsn, progress.applied_lsn);
      });
}

Status ApplySubscriptionChange(SchemaEditor& editor,
                               const PgQuery__AlterSubscriptionStmt& statement,
                               Subscription& subscription, SubscriptionProgress& progress) {
  const auto apply_options = [&](std::string_view names) {
    return ApplySubscriptionOptions(PARSE_LIST(statement, options), names, subscription);
  };
  switch (statement.kind) {
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_OPTIONS:
      return apply_options(kAlterableOptionNames).GetStatus();
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_CONNECTION:
      subscription.connection_string = statement.conninfo;
      return client::ConnectionTarget::Parse(subscription.connection_string).GetStatus();
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_ENABLED:
      RETURN_IF_ERROR(apply_options(" enabled ").GetStatus());
      if (!subscription.is_enabled) return {};
      RETURN_IF_ERROR(AdoptSourceSlot(editor, subscription, progress));
      progress.error_code = progress.error_message = "";
      return {};
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_SKIP:
      RETURN_IF_ERROR(apply_options(" lsn ").GetStatus());
      if (subscription.skip_lsn == 0 || subscription.skip_lsn >= progress.applied_lsn) return {};
      return MakeError(StatusCode::kInvalidParameterValue,
                       "skip LSN {} precedes the applied position {}",
                       FormatLsn(subscription.skip_lsn), FormatLsn(progress.applied_lsn));
    case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_REFRESH: {
      ASSIGN_OR_RETURN(const auto actions, apply_options(" copy_data "));
      return RefreshSubscribedTables(editor, subscription, actions.should_copy);
    }
    default: {
      // Other publications select other commits, so the anchor holds only for the current ones.
      if (editor.GetGroupFormat() >= GroupFormat::kVersion5 &&
          progress.anchor_lsn != progress.applied_lsn) {
        progress.earlier_anchors.push_back({subscription.publication_names, progress.anchor_lsn,
                                            progress.anchor_timestamp, progress.applied_lsn});
      }
      progress.anchor_lsn = progress.applied_lsn;
      progress.anchor_timestamp = 0;
      if (statement.kind == PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_SET_PUBLICATION)
        subscription.publication_names.clear();
      ASSIGN_OR_RETURN(const auto actions, apply_options(" copy_data refresh "));
      RETURN_IF_ERROR(ChangePublicationNames(
          PARSE_LIST(statement, publication),
          statement.kind == PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_DROP_PUBLICATION,
          subscription));
      return actions.should_refresh
                 ? RefreshSubscribedTables(editor, subscription, actions.should_copy)
                 : Status();
    }
  }
}

Status AlterSubscription(SchemaEditor& editor, const ParseNode& node) {
  ASSIGN_OR_RETURN(Subscription subscription,
                   LockSubscription(editor, node.alter_subscription_stmt->subname));
  subscription.is_enabled = subscription.IsEnabled(GetGroupHistoryId(editor));
  SubscriptionProgress progress{subscription.id};
  RETURN_IF_ERROR(LockSubscriptionRow(editor.GetStatement(), progress));
  RETURN_IF_ERROR(
      ApplySubscriptionChange(editor, *node.alter_subscription_stmt, subscription, progress));
  if (subscription.is_enabled && subscription.slot_name.empty())
    return {StatusCode::kObjectNotInPrerequisiteState, "an enabled subscription needs a slot name"};
  progress.process_id = 0;
  RETURN_IF_ERROR(WriteSubscriptionRow(editor.GetStatement(), subscription));
  return WriteSubscriptionRow(editor.GetStatement(), progress);
}

Status RenameSubscription(SchemaEditor& editor, const ParseNode& node) {
  ASSIGN_OR_RETURN(Subscription subscription,
                   LockSubscription(editor, GetStringValue(*node.rename_stmt->object)));
  subscription.name = node.rename_stmt->newname;
  RETURN_IF_ERROR(ReserveSubscriptionName(editor, subscription.name));
  return WriteSubscriptionRow(editor.GetStatement(), subscription);
}

Status SetSubscriptionOwner(SchemaEditor& editor, const ParseNode& node) {
  ASSIGN_OR_RETURN(Subscription subscription,
                   LockSubscription(editor, GetStringValue(*node.alter_owner_stmt->object)));
  ASSIGN_OR_RETURN(subscription.owner_id, editor.ResolveRole(*node.alter_owner_stmt->newowner));
  if (!editor.GetCatalog().IsSuperuser(subscription.owner_id))
    return {StatusCode::kInsufficientPrivilege, "the owner of a subscription must be a superuser"};
  return WriteSubscriptionRow(editor.GetStatement(), subscription);
}

// Disables the subscription in a transaction of its own, so that its worker releases the slot.
Status DropSubscriptionSlot(SchemaEditor& editor, Subscription& subscription) {
  const auto run_on_source = [&](bool should_drop) {
    Status status =
        RunOnSource(editor, subscription, [&](const SourceServer&, client::Connection& connection) {
          return should_drop ? DropSourceSlot(connection, subscription.slot_name) : Status();
        });
    if (status.IsOk() || status.GetCode() == StatusCode::kUndefinedObject) return Status();
    return std::move(status).WithHint(
        "To keep the slot, run ALTER SUBSCRIPTION ... DISABLE and SET (slot_name = NONE) first.");
  };
  RETURN_IF_ERROR(run_on_source(/*should_drop=*/false));
  subscription.is_enabled = false;
  RETURN_IF_ERROR(WriteSubscriptionRow(editor.GetStatement(), subscription));
  RETURN_IF_ERROR(editor.RestartTransaction(/*should_commit=*/true));
  RETURN_IF_ERROR(LockSubscriptionRow(editor.GetStatement(), subscription));
  return run_on_source(/*should_drop=*/true);
}

Status DropSubscription(SchemaEditor& editor, const ParseNode& node) {
  const PgQuery__DropSubscriptionStmt& statement = *node.drop_subscription_stmt;
  Result<Subscription> subscription = LockSubscription(editor, statement.subname);
  if (!subscription.IsOk()) {
    return editor.SkipErrorIf(
        statement.missing_ok && subscription.GetStatus().GetCode() == StatusCode::kUndefinedObject,
        subscription.GetStatus());
  }
  if (!subscription->slot_name.empty() && subscription->history_id == GetGroupHistoryId(editor)) {
    RETURN_IF_ERROR(DropSubscriptionSlot(editor, *subscription));
  } else if (!subscription->slot_name.empty()) {
    editor.SendNotice(fmt::format("replication slot \"{}\" is kept, because it belongs to the "
                                  "group from which this one was restored",
                                  subscription->slot_name),
                      StatusCode::kWarning);
  }
  StatementScope& scope = editor.GetStatement();
  RETURN_IF_ERROR(
      WriteSubscriptionRow(scope, SubscriptionProgress{subscription->id}, /*is_deleted=*/true));
  ASSIGN_OR_RETURN(const auto tables,
                   ListSubscriptionRows<SubscribedTable>(scope, subscription->id));
  for (const SubscribedTable& table : tables) RETURN_IF_ERROR(UnsubscribeTable(editor, table));
  return WriteSubscriptionRow(scope, *subscription, /*is_deleted=*/true);
}

}  // namespace

Status CheckRoleOwnsNoSubscription(SchemaEditor& editor, const Role& role) {
  ASSIGN_OR_RETURN(const auto subscriptions,
                   ListSubscriptionRows<Subscription>(editor.GetStatement()));
  const auto owned = std::ranges::find(subscriptions, role.id, &Subscription::owner_id);
  if (owned == subscriptions.end()) return {};
  return MakeError(StatusCode::kDependentObjectsStillExist,
                   "role \"{}\" cannot be dropped because some objects depend on it", role.name)
      .WithDetail(fmt::format("It owns subscription {}.", owned->name));
}

Status RefuseLocalWrites(SchemaEditor& editor, ObjectId table_id, ObjectId subscription_id) {
  constexpr TableLockMode kMode = TableLockMode::kShareRowExclusive;
  // A statement checks the flag after it has locked only the table that it names.
  if (const Table* table = editor.GetCatalog().FindTable(table_id); table && table->IsPartition())
    RETURN_IF_ERROR(editor.LockObject(table->partition_bound.parent_id, kMode));
  RETURN_IF_ERROR(editor.LockObject(table_id, kMode));
  if (editor.GetCatalog().FindTable(table_id) == nullptr) return {};
  RETURN_IF_ERROR(LockPartitions(editor, table_id, kMode).GetStatus());
  Table table = *editor.GetCatalog().FindTable(table_id);
  RETURN_IF_ERROR(CheckTableIsNotBeingCopied(editor.GetCatalog(), table, subscription_id));
  table.copying_subscription_id = subscription_id;
  editor.Put(std::move(table));
  return {};
}

Status AllowLocalWrites(SchemaEditor& editor, ObjectId table_id, ObjectId subscription_id) {
  const auto is_refused = [&] {
    const Table* table = editor.GetCatalog().FindTable(table_id);
    return table != nullptr && table->copying_subscription_id == subscription_id;
  };
  if (!is_refused()) return {};
  RETURN_IF_ERROR(editor.LockObject(table_id, TableLockMode::kShareUpdateExclusive));
  if (!is_refused()) return {};
  Table table = *editor.GetCatalog().FindTable(table_id);
  table.copying_subscription_id = kNoObjectId;
  editor.Put(std::move(table));
  return {};
}

std::optional<SchemaCommand> ClassifySubscriptionStatement(const ParseNode& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT: {
      Subscription subscription{.slot_name = statement.create_subscription_stmt->subname};
      const auto actions = ApplyCreationOptions(
          PARSE_LIST(*statement.create_subscription_stmt, options), subscription);
      return SchemaCommand{.tag = "CREATE SUBSCRIPTION",
                           .execute = CreateSubscription,
                           .is_nontransactional = actions.IsOk() && actions->should_create_slot};
    }
    case PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT:
      return SchemaCommand{"ALTER SUBSCRIPTION", AlterSubscription};
    case PG_QUERY__NODE__NODE_DROP_SUBSCRIPTION_STMT:
      return SchemaCommand{
          .tag = "DROP SUBSCRIPTION", .execute = DropSubscription, .is_nontransactional = true};
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      if (statement.rename_stmt->rename_type != PG_QUERY__OBJECT_TYPE__OBJECT_SUBSCRIPTION) break;
      return SchemaCommand{"ALTER SUBSCRIPTION", RenameSubscription};
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      if (statement.alter_owner_stmt->object_type != PG_QUERY__OBJECT_TYPE__OBJECT_SUBSCRIPTION)
        break;
      return SchemaCommand{"ALTER SUBSCRIPTION", SetSubscriptionOwner};
    default:
      break;
  }
  return std::nullopt;
}

}  // namespace tallydb::sql

// Functions that read or change the state of the session, the node or the replica group.

#include <array>
#include <cmath>

#include "base/wait_event.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/system/system_objects.h"
#include "sql/system/system_state.h"
#include "sql/types/network_address.h"
#include "sql/types/session_services.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Context = EvaluationContext;
using Text = std::string_view;

SessionServices::AdvisoryLock MakeAdvisoryLock(Arguments keys, bool is_shared,
                                               bool is_transaction_scoped) {
  const bool is_key_pair = keys.size() == 2;
  const int64_t key = is_key_pair
                          ? keys[0].GetInteger() << 32 | static_cast<uint32_t>(keys[1].GetInteger())
                          : keys[0].GetInteger();
  return {key, is_key_pair, is_shared, is_transaction_scoped};
}

template <bool kIsShared, bool kIsTransactionScoped>
void RegisterAdvisoryLocks(FunctionRegistry& registry) {
  const std::string suffix = kIsShared ? "_shared" : "";
  const std::string name = (kIsTransactionScoped ? "advisory_xact_lock" : "advisory_lock") + suffix;
  for (const FunctionRegistry::Types& types : {std::vector{kInt8}, {kInt4, kInt4}}) {
    registry
        .Add<kVoid>("pg_" + name, types,
                    [](Context& context, Arguments keys) {
                      const auto lock = MakeAdvisoryLock(keys, kIsShared, kIsTransactionScoped);
                      return context.session->AcquireAdvisoryLock(lock, true).GetStatus();
                    })
        .MarkVolatile();
    registry
        .Add<kBool>("pg_try_" + name, types,
                    [](Context& context, Arguments keys) {
                      const auto lock = MakeAdvisoryLock(keys, kIsShared, kIsTransactionScoped);
                      return context.session->AcquireAdvisoryLock(lock, false);
                    })
        .MarkVolatile();
    if (kIsTransactionScoped) continue;
    registry
        .Add<kBool>(
            "pg_advisory_unlock" + suffix, types,
            [](Context& context, Arguments keys) {
              return context.session->ReleaseAdvisoryLock(MakeAdvisoryLock(keys, kIsShared, false));
            })
        .MarkVolatile();
  }
}

template <TypeId kResultType, typename Lambda>
FunctionDefinition& AddVolatile(FunctionRegistry& registry, Text name,
                                const FunctionRegistry::Types& types, Lambda lambda) {
  return registry.Add<kResultType>(name, types, lambda).MarkVolatile();
}

void RegisterSequenceFunctions(FunctionRegistry& registry) {
  AddVolatile<kInt8>(registry, "nextval", {kRegclass}, [](Context& context, Oid sequence) {
    return context.session->AdvanceSequence(sequence);
  });
  AddVolatile<kInt8>(registry, "currval", {kRegclass}, [](Context& context, Oid sequence) {
    return context.session->GetCurrentSequenceValue(sequence);
  });
  AddVolatile<kInt8>(registry, "lastval", {}, [](Context& context) {
    return context.session->GetCurrentSequenceValue(std::nullopt);
  });
  const auto set_value = [](Context& context, Oid sequence, int64_t value,
                            Arguments is_called) -> Result<int64_t> {
    RETURN_IF_ERROR(context.session->SetSequenceValue(sequence, value,
                                                      is_called.empty() || is_called[0].GetBool()));
    return value;
  };
  AddVolatile<kInt8>(registry, "setval", {kRegclass, kInt8}, set_value);
  AddVolatile<kInt8>(registry, "setval", {kRegclass, kInt8, kBool}, set_value);
}

void RegisterSettingFunctions(FunctionRegistry& registry) {
  const auto get_setting = [](Context& context, Text name,
                              Arguments allows_missing) -> std::optional<Result<std::string>> {
    Result<std::string> value = context.session->GetSetting(name);
    if (!value.IsOk() && !allows_missing.empty() && allows_missing[0].GetBool())
      return std::nullopt;
    return value;
  };
  registry.Add<kText>("current_setting", {kText}, get_setting).MarkStable();
  registry.Add<kText>("current_setting", {kText, kBool}, get_setting).MarkStable();
  AddVolatile<kText>(
      registry, "set_config", {kText, kText, kBool},
      [](Context& context, const Value& name, const Value& value,
         bool is_local) -> Result<std::string> {
        if (name.IsNull()) return Status(StatusCode::kNullValueNotAllowed, "SET requires a name");
        RETURN_IF_ERROR(context.session->SetSetting(
            name.GetBytes(), value.IsNull() ? std::nullopt : std::optional(value.GetBytes()),
            is_local));
        return context.session->GetSetting(name.GetBytes());
      })
      .AcceptNulls();
  // Drivers parse the PostgreSQL version out of this text.
  registry
      .Add<kText>("version", {},
                  [](Context& context) -> Result<std::string> {
                    ASSIGN_OR_RETURN(const std::string version,
                                     context.session->GetSetting("server_version"));
                    return fmt::format("PostgreSQL {} (TallyDB {})",
                                       version.substr(0, version.find(' ')), TALLYDB_VERSION);
                  })
      .MarkStable();
}

void RegisterIdentityFunctions(FunctionRegistry& registry) {
  registry
      .Add<kName>("current_user", {},
                  [](Context& context) { return std::string(context.session->GetUserName()); })
      .MarkStable();
  registry
      .Add<kName>(
          "session_user", {},
          [](Context& context) { return std::string(context.session->GetSessionUserName()); })
      .MarkStable();
  registry
      .Add<kInt4>(
          "pg_trigger_depth", {},
          [](Context& context) { return context.session->GetRoutineCaller().GetTriggerDepth(); })
      .MarkStable();
  for (const Text alias : {"current_role", "user"}) {
    registry.AddAlias(alias, "current_user");
  }
  registry
      .Add<kName>("current_database", {},
                  [](Context& context) { return std::string(context.session->GetDatabaseName()); })
      .MarkStable();
  registry.AddAlias("current_catalog", "current_database");
  registry
      .Add<kInt4>("pg_backend_pid", {},
                  [](Context& context) { return context.session->GetProcessId(); })
      .MarkStable();
}

void RegisterTransactionIdFunctions(FunctionRegistry& registry) {
  AddVolatile<kInt8>(registry, "pg_current_xact_id", {}, [](Context& context) {
    return context.session->GetTransactionId(/*should_assign=*/true);
  });
  AddVolatile<kInt8>(registry, "pg_current_xact_id_if_assigned", {}, [](Context& context) {
    return context.session->GetTransactionId(/*should_assign=*/false);
  });
  AddVolatile<kText>(registry, "pg_xact_status", {kInt8}, [](Context& context, int64_t id) {
    return context.session->GetTransactionStatus(id);
  });
  registry.AddAlias("txid_current", "pg_current_xact_id");
  registry.AddAlias("txid_current_if_assigned", "pg_current_xact_id_if_assigned");
  registry.AddAlias("txid_status", "pg_xact_status");
}

void RegisterReplicationFunctions(FunctionRegistry& registry) {
  AddVolatile<kBool>(registry, "pg_is_in_recovery", {},
                     [](Context& context) { return context.session->IsInRecovery(); });
  // Behind a pooler, another session has made the client's commit.
  AddVolatile<kInt8>(registry, "tallydb_last_commit_index", {},
                     [](Context& context) -> Result<uint64_t> {
                       ASSIGN_OR_RETURN(const LogIndex index, context.session->GetAppliedIndex());
                       return ToInteger(std::max(index, context.session->GetLastCommitIndex()));
                     });
  AddVolatile<kInt8>(registry, "tallydb_session_commit_index", {}, [](Context& context) {
    return ToInteger(context.session->GetLastCommitIndex());
  });
  AddVolatile<kInt8>(registry, "tallydb_applied_index", {},
                     [](Context& context) -> Result<uint64_t> {
                       ASSIGN_OR_RETURN(const LogIndex index, context.session->GetAppliedIndex());
                       return ToInteger(index);
                     });
  AddVolatile<kVoid>(
      registry, "tallydb_wait_for_index", {kInt8}, [](Context& context, int64_t index) {
        if (index < 0) {
          return MakeError(StatusCode::kInvalidParameterValue, "log index {} is negative", index);
        }
        return context.session->WaitForIndex(LogIndex{static_cast<uint64_t>(index)});
      });
}

const int64_t kProcessStartTimestamp = ConvertToTimestamp(GetSystemWallTime());

Status SleepForSeconds(EvaluationContext& context, double seconds) {
  constexpr double kMaximumSeconds = 1e9;  // Keeps the deadline within 64 bits of nanoseconds.
  if (!(seconds > 0)) return MakeOkStatus();
  const WaitEventScope wait_event(WaitEvent::kSleep);
  return context.session->SleepFor(
      std::chrono::nanoseconds(std::llrint(std::min(seconds, kMaximumSeconds) * 1e9)));
}

GeneratorResult CreateChannelRows(EvaluationContext& context, Arguments /*arguments*/) {
  std::string rows;
  for (const std::string& channel : context.session->ListChannels())
    AppendRowValue(rows, Value::MakeText(channel));
  return std::make_unique<RowList>(std::move(rows));
}

// Both functions return NULL in a session without a socket.
template <HostAndPort ClientTransport::*kAddress>
void RegisterAddressFunctions(FunctionRegistry& registry, const std::string& prefix) {
  registry
      .Add<kInet>(prefix + "_addr", {},
                  [](Context& context) {
                    const std::string& host =
                        (context.session->GetSystemState().GetTransport().*kAddress).host;
                    Value address;
                    return ParseNetworkText(kInet, host, *context.arena, address).IsOk() ? address
                                                                                         : Value();
                  })
      .MarkStable();
  registry
      .Add<kInt4>(
          prefix + "_port", {},
          [](Context& context) {
            const HostAndPort& address = context.session->GetSystemState().GetTransport().*kAddress;
            return address.host.empty() ? std::nullopt : std::optional<int32_t>(address.port);
          })
      .MarkStable();
}

void RegisterConnectionFunctions(FunctionRegistry& registry) {
  registry
      .Add<kVoid>(
          "pg_notify", {kText, kText},
          [](EvaluationContext& context, std::string_view channel, std::string_view payload) {
            return context.session->AddNotification(channel, payload);
          })
      .MarkVolatile()
      .AcceptNulls();
  registry.AddSetReturning("pg_listening_channels", {}, kText, CreateChannelRows).MarkStable();
  registry
      .Add<kText>("current_query", {},
                  [](EvaluationContext& context) { return context.session->GetClientQuery(); })
      .MarkVolatile();
  registry
      .Add<kName>(
          "pg_client_encoding", {},
          [](EvaluationContext& context) { return context.session->GetSetting("client_encoding"); })
      .MarkStable();
  registry.Add<kName>("getdatabaseencoding", {}, [] { return std::string_view("UTF8"); })
      .MarkStable();
  registry.Add<kTimestampTz>("pg_postmaster_start_time", {}, [] { return kProcessStartTimestamp; })
      .MarkStable();
}

}  // namespace

void RegisterSessionFunctions(FunctionRegistry& registry) {
  RegisterConnectionFunctions(registry);
  RegisterSequenceFunctions(registry);
  RegisterSettingFunctions(registry);
  RegisterIdentityFunctions(registry);
  RegisterTransactionIdFunctions(registry);
  RegisterReplicationFunctions(registry);
  RegisterAdvisoryLocks<false, false>(registry);
  RegisterAdvisoryLocks<false, true>(registry);
  RegisterAdvisoryLocks<true, false>(registry);
  RegisterAdvisoryLocks<true, true>(registry);
  AddVolatile<kVoid>(registry, "pg_advisory_unlock_all", {}, [](Context& context) {
    context.session->ReleaseAllAdvisoryLocks();
    return MakeOkStatus();
  });
  AddVolatile<kVoid>(registry, "pg_sleep", {kFloat8}, [](Context& context, double seconds) {
    return SleepForSeconds(context, seconds);
  });
  AddVolatile<kVoid>(
      registry, "pg_sleep_for", {kInterval}, [](Context& context, Interval duration) {
        return SleepForSeconds(context,
                               static_cast<double>(duration.GetSpan()) / kMicrosecondsPerSecond);
      });
  AddVolatile<kBool>(registry, "pg_cancel_backend", {kInt4}, [](Context& context, int process_id) {
    return context.session->SignalConnection(process_id, /*should_terminate=*/false);
  });
  AddVolatile<kBool>(
      registry, "pg_terminate_backend", {kInt4}, [](Context& context, int process_id) {
        return context.session->SignalConnection(process_id, /*should_terminate=*/true);
      });
  using enum SystemState::NodeCommand;
  AddVolatile<kVoid>(registry, "pg_stat_statements_reset", {}, [](Context& context) {
    return context.session->GetSystemState().RunNodeCommand(kResetStatementStatistics);
  });
  AddVolatile<kVoid>(registry, "pg_stat_reset", {}, [](Context& context) {
    return context.session->GetSystemState().RunNodeCommand(kResetRelationUsage);
  });
  AddVolatile<kBool>(registry, "pg_reload_conf", {}, [](Context& context) -> Result<bool> {
    RETURN_IF_ERROR(context.session->GetSystemState().RunNodeCommand(kReloadConfiguration));
    return true;
  });
  RegisterAddressFunctions<&ClientTransport::client_address>(registry, "inet_client");
  RegisterAddressFunctions<&ClientTransport::server_address>(registry, "inet_server");
  registry.Add<kRegtype>("pg_typeof", {kAny}, [](const Value& /*value*/, Oid oid) { return oid; })
      .AcceptNulls()
      .function.takes_type_oid = true;
}

}  // namespace tallydb::sql

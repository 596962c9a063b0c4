#include "cli/fleet_reconciliation.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>

#include "cli/client_environment.h"
#include "cli/fleet_groups.h"
#include "client/connection.h"
#include "server/change_stream/snapshot_service.h"
#include "server/node_directory.h"
#include "transaction/engine_reads.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb::cli {
namespace {

using Snapshots = std::vector<std::unique_ptr<EngineSnapshot>>;
using Payments = std::map<std::string, std::vector<PaymentBranch>>;  // By payment id.

// Returns the size of "FORMAT_GLOBALID_", where FORMAT is an integer, or 0 if `gid` is no XA id.
size_t GetXaPrefixSize(std::string_view gid) {
  const size_t format_size = gid.find_first_not_of("-0123456789");
  if (format_size == 0 || format_size == std::string_view::npos || gid[format_size] != '_')
    return 0;
  const size_t separator_offset = gid.find('_', format_size + 1);
  return separator_offset == std::string_view::npos ? 0 : separator_offset + 1;
}

// The id is a prefix of `gid`, and ascends with it.
std::string GetPaymentId(const std::string& gid, const ReconciliationOptions& options) {
  const size_t prefix_size = options.matches_xa_ids ? GetXaPrefixSize(gid) : 0;
  return prefix_size == 0 ? gid : gid.substr(0, prefix_size);
}

// A role's rollback of a gid that it did not prepare says nothing about another role's branch.
void EraseForeignRollbacks(std::vector<PaymentBranch>& branches) {
  if (std::ranges::none_of(branches, &PaymentBranch::is_role_rollback)) return;
  std::erase_if(branches, [all_branches = branches](const PaymentBranch& branch) {
    return branch.is_role_rollback &&
           std::ranges::any_of(all_branches, [&](const PaymentBranch& other) {
             return !other.is_role_rollback && other.group_index == branch.group_index &&
                    other.gid == branch.gid;
           });
  });
}

bool HasDecision(const std::vector<PaymentBranch>& branches, std::optional<Decision> decision) {
  return std::ranges::count(branches, decision, &PaymentBranch::decision) > 0;
}

PaymentState ClassifyPayment(const std::vector<PaymentBranch>& branches, Duration maximum_age) {
  const bool has_commit = HasDecision(branches, Decision::kCommit);
  const bool has_rollback = HasDecision(branches, Decision::kRollback);
  if (has_commit && has_rollback) return PaymentState::kOppositeDecisions;
  for (const PaymentBranch& branch : branches) {
    if (!branch.decision && GetSystemWallTime() - branch.time > maximum_age)
      return PaymentState::kTooOld;
  }
  if (has_commit) return PaymentState::kPartlyCommitted;
  return has_rollback ? PaymentState::kPartlyRolledBack : PaymentState::kUndecided;
}

// The snapshot has every commit that was acknowledged before the call.
Result<std::unique_ptr<EngineSnapshot>> OpenCurrentSnapshot(const GroupPrimary& primary,
                                                            Duration timeout) {
  const std::string& address = primary.report.peer_address;
  ASSIGN_OR_RETURN(const IndexMessage read_index,
                   primary.client.Call(address, kFetchReadIndexMethod, EmptyMessage{}, timeout));
  ASSIGN_OR_RETURN(RemoteSnapshot state,
                   OpenRemoteSnapshot(primary.client.GetTransport(), address));
  if (state.applied_index >= LogIndex{read_index.index}) return std::move(state.snapshot);
  return MakeError(StatusCode::kConnectionFailure, "node {} is no longer the primary", address);
}

// Merges the outcomes in `range` of all groups, and calls `visit` once for each payment.
Status VisitDecidedBranches(
    const Snapshots& snapshots, const KeyRange& range, const ReconciliationOptions& options,
    absl::FunctionRef<void(const std::string&, const std::vector<PaymentBranch>&)> visit) {
  std::vector<std::unique_ptr<EngineCursor>> cursors;
  std::multimap<std::string, PaymentBranch> next_branches;  // At most one of each group.
  const auto advance = [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursors[index]));
    if (!has_row) return MakeOkStatus();
    ASSIGN_OR_RETURN(const OutcomeInfo outcome,
                     DecodeOutcomeRow(cursors[index]->GetKey(), cursors[index]->GetValue()));
    next_branches.emplace(GetPaymentId(outcome.gid, options),
                          PaymentBranch{index, outcome.gid, outcome.decision, outcome.decided_at,
                                        cursors[index]->GetKey().size() >
                                            kKeyspacePrefixSizeBytes + outcome.gid.size()});
    return MakeOkStatus();
  };
  for (const auto& snapshot : snapshots) {
    cursors.push_back(snapshot->OpenCursor(range, ScanDirection::kForward));
    RETURN_IF_ERROR(advance(cursors.size() - 1));
  }
  while (!next_branches.empty()) {
    const std::string id = next_branches.begin()->first;
    std::vector<PaymentBranch> branches;
    while (!next_branches.empty() && next_branches.begin()->first == id) {
      branches.push_back(std::move(next_branches.extract(next_branches.begin()).mapped()));
      RETURN_IF_ERROR(advance(branches.back().group_index));
    }
    EraseForeignRollbacks(branches);
    visit(id, branches);
  }
  return MakeOkStatus();
}

Result<Payments> FindUnsettledPayments(const Snapshots& snapshots,
                                       const ReconciliationOptions& options) {
  Payments payments;
  for (size_t index = 0; index < snapshots.size(); ++index) {
    RETURN_IF_ERROR(
        VisitKeyspace(*snapshots[index], kPreparedKeyspace,
                      [&](std::string_view, std::string_view value) -> Status {
                        ASSIGN_OR_RETURN(const PrepareRecord record, DecodePrepareRecord(value));
                        payments[GetPaymentId(record.info.gid, options)].push_back(
                            {index, record.info.gid, std::nullopt, record.info.prepared_at});
                        return MakeOkStatus();
                      }));
  }
  const auto add_branches = [&](const std::string& id, const std::vector<PaymentBranch>& branches) {
    if (payments.contains(id) ||
        ClassifyPayment(branches, Duration::max()) == PaymentState::kOppositeDecisions) {
      std::ranges::copy(branches, std::back_inserter(payments[id]));
    }
  };
  if (!options.checks_only_open_payments) {
    RETURN_IF_ERROR(VisitDecidedBranches(snapshots, MakeKeyspaceRange(kOutcomeKeyspace), options,
                                         add_branches));
    return payments;
  }
  for (const auto& [id, branches] : payments) {
    const std::string first_key = MakeKey(kOutcomeKeyspace, id);
    const bool has_branch_suffix = GetPaymentId(id + "x", options) == id;
    const KeyRange range{
        first_key, MakePrefixRange(has_branch_suffix ? first_key : MakeRoleOutcomeKey(id, "")).end};
    RETURN_IF_ERROR(VisitDecidedBranches(snapshots, range, options, add_branches));
  }
  return payments;
}

std::optional<Decision> ChooseDecision(PaymentState state, const ReconciliationOptions& options) {
  if (state == PaymentState::kPartlyCommitted && options.commits_branches) return Decision::kCommit;
  const bool is_uncommitted =
      state == PaymentState::kUndecided || state == PaymentState::kPartlyRolledBack;
  return is_uncommitted && options.rolls_back_branches ? std::optional(Decision::kRollback)
                                                       : std::nullopt;
}

Status ApplyDecisions(const GroupSpec& group, size_t group_index, const std::string& sql_address,
                      const std::vector<PaymentReport>& payments) {
  std::vector<std::string> statements;
  for (const PaymentReport& payment : payments) {
    for (const PaymentBranch& branch : payment.branches) {
      if (!payment.applied_decision || branch.decision || branch.group_index != group_index)
        continue;
      statements.push_back(fmt::format(
          "{} PREPARED '{}'", payment.applied_decision == Decision::kCommit ? "COMMIT" : "ROLLBACK",
          absl::StrReplaceAll(branch.gid, {{"'", "''"}})));
    }
  }
  if (statements.empty()) return MakeOkStatus();
  ASSIGN_OR_RETURN(const std::string password, ReadPasswordFile(group.password_path));
  ASSIGN_OR_RETURN(const HostAndPort endpoint, HostAndPort::Parse(sql_address));
  const client::ConnectionOptions options{std::string(kAdministratorName), password,
                                          std::string(kDatabaseName)};
  client::Connection connection(endpoint, options);
  RETURN_IF_ERROR(connection.Open());
  for (const std::string& statement : statements) RETURN_IF_ERROR(connection.RunQuery(statement));
  return MakeOkStatus();
}

}  // namespace

Result<std::vector<PaymentReport>> ReconcileFleet(const Topology& topology,
                                                  const ReconciliationOptions& options) {
  ASSIGN_OR_RETURN(const auto primaries, ConnectToPrimaries(topology, options.timeout));
  Snapshots snapshots(primaries.size());
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(snapshots[index], OpenCurrentSnapshot(*primaries[index], options.timeout));
    return MakeOkStatus();
  }));
  ASSIGN_OR_RETURN(Payments payments, FindUnsettledPayments(snapshots, options));
  snapshots.clear();
  Duration retention = Duration::max();
  for (const auto& primary : primaries) {
    retention = std::min<Duration>(retention,
                                   std::chrono::seconds(primary->report.outcome_retention_seconds));
  }
  std::vector<PaymentReport> reports;
  for (auto& [id, branches] : payments) {
    EraseForeignRollbacks(branches);
    const PaymentState state = ClassifyPayment(branches, options.maximum_age.value_or(retention));
    // The other branches of a gid in another format are unknown.
    const bool is_matched = !options.matches_xa_ids || GetXaPrefixSize(id) > 0;
    reports.push_back(
        {std::move(branches), state, is_matched ? ChooseDecision(state, options) : std::nullopt});
  }
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) {
    return ApplyDecisions(topology.groups[index], index, primaries[index]->report.sql_address,
                          reports);
  }));
  return reports;
}

}  // namespace tallydb::cli

#include "cli/fleet_reconciliation.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "cli/client_environment.h"
#include "cli/fleet_groups.h"
#include "cli/fleet_sync_point.h"
#include "cli/snapshot_keepalive.h"
#include "client/connection.h"
#include "server/change_stream/snapshot_service.h"
#include "server/node_directory.h"
#include "transaction/engine_reads.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb::cli {
namespace {

using Snapshots = std::vector<std::shared_ptr<const EngineSnapshot>>;
using Payments = std::map<std::string, std::vector<PaymentBranch>>;  // By payment id.

// pgJDBC encodes each part of an XA id as Base64 with padding.
bool IsCanonicalBase64(std::string_view text) {
  std::string bytes;
  return absl::Base64Unescape({text.data(), text.size()}, &bytes) &&
         absl::Base64Escape(bytes) == text;
}

// Returns the size of "FORMAT_GLOBALID_", or 0 if `gid` does not start as an XA id.
size_t GetXaPrefixSize(std::string_view gid) {
  int32_t format = 0;
  std::from_chars(gid.data(), gid.data() + gid.size(), format);
  const std::string format_prefix = fmt::format("{}_", format);
  if (!gid.starts_with(format_prefix)) return 0;
  gid.remove_prefix(format_prefix.size());
  const size_t global_id_size = gid.find('_');
  if (global_id_size == std::string_view::npos || !IsCanonicalBase64(gid.substr(0, global_id_size)))
    return 0;
  return format_prefix.size() + global_id_size + 1;
}

bool IsXaId(std::string_view gid) {
  const size_t prefix_size = GetXaPrefixSize(gid);
  return prefix_size > 0 && IsCanonicalBase64(gid.substr(prefix_size));
}

// Equal for all branches of a payment. It is a prefix of `gid`, and ascends with it.
std::string GetMergeKey(const std::string& gid, const ReconciliationOptions& options) {
  const size_t prefix_size = options.matches_xa_ids ? GetXaPrefixSize(gid) : 0;
  return prefix_size == 0 ? gid : gid.substr(0, prefix_size);
}

std::string GetPaymentId(const std::string& gid, const ReconciliationOptions& options) {
  return options.matches_xa_ids && IsXaId(gid) ? GetMergeKey(gid, options) : gid;
}

bool HasTrustedOwner(const PaymentBranch& branch, const ReconciliationOptions& options) {
  return branch.owner.empty() || branch.owner == kAdministratorName ||
         std::ranges::count(options.coordinator_roles, branch.owner) > 0;
}

bool HasDecision(const std::vector<PaymentBranch>& branches, std::optional<Decision> decision) {
  return std::ranges::count(branches, decision, &PaymentBranch::decision) > 0;
}

// Every role can read a gid, and store an outcome for it in a group that has no branch of it.
// Removes such outcomes, but never a commit whose absence would permit a rollback.
void EraseForeignOutcomes(std::vector<PaymentBranch>& branches,
                          const ReconciliationOptions& options) {
  std::set<std::string> preparing_roles;
  std::set<std::pair<size_t, std::string>> prepared_gids;  // With their group index.
  bool has_trusted_decision = false;
  for (const PaymentBranch& branch : branches) {
    if (branch.is_role_rollback) continue;
    preparing_roles.insert(branch.owner);
    prepared_gids.emplace(branch.group_index, branch.gid);
    has_trusted_decision |= branch.decision && HasTrustedOwner(branch, options);
  }
  const bool is_open = HasDecision(branches, std::nullopt);
  std::erase_if(branches, [&](const PaymentBranch& branch) {
    if (branch.is_role_rollback && prepared_gids.contains({branch.group_index, branch.gid}))
      return true;
    if (!branch.decision || HasTrustedOwner(branch, options)) return false;
    return (is_open && !preparing_roles.contains(branch.owner)) ||
           (has_trusted_decision && !options.coordinator_roles.empty());
  });
}

bool HasOppositeDecisions(const std::vector<PaymentBranch>& branches) {
  return HasDecision(branches, Decision::kCommit) && HasDecision(branches, Decision::kRollback);
}

// Each XA branch has its own qualifier, so these are plain gids that only have the form of XA ids.
bool HasRepeatedAndDistinctGids(const std::vector<PaymentBranch>& branches) {
  std::set<std::string_view> gids;
  bool has_repeated_gid = false;
  for (const PaymentBranch& branch : branches) {
    if (branch.decision != Decision::kRollback) has_repeated_gid |= !gids.insert(branch.gid).second;
  }
  return has_repeated_gid && gids.size() > 1;
}

// True if each prepared branch has a decided one whose owner is its own, or is trusted.
bool IsDecidedByCoordinator(const std::vector<PaymentBranch>& branches,
                            const ReconciliationOptions& options) {
  return std::ranges::all_of(branches, [&](const PaymentBranch& branch) {
    return branch.decision || std::ranges::any_of(branches, [&](const PaymentBranch& other) {
             return other.decision &&
                    (other.owner == branch.owner || HasTrustedOwner(other, options));
           });
  });
}

PaymentState ClassifyPayment(const std::vector<PaymentBranch>& branches,
                             const ReconciliationOptions& options) {
  if (HasOppositeDecisions(branches)) return PaymentState::kOppositeDecisions;
  for (const PaymentBranch& branch : branches) {
    if (!branch.decision && options.maximum_age &&
        GetSystemWallTime() - branch.time > *options.maximum_age)
      return PaymentState::kTooOld;
  }
  if (HasDecision(branches, Decision::kRollback)) return PaymentState::kPartlyRolledBack;
  if (!HasDecision(branches, Decision::kCommit)) return PaymentState::kUndecided;
  if (!IsDecidedByCoordinator(branches, options)) return PaymentState::kCommittedByOtherRole;
  return HasRepeatedAndDistinctGids(branches) ? PaymentState::kCommittedWithOtherGid
                                              : PaymentState::kPartlyCommitted;
}

// Returns whether `gid`, if it is an XA id, belongs to a payment with a committed branch.
Result<bool> HasCommittedXaBranch(const Snapshots& snapshots, std::string_view gid) {
  const KeyRange range =
      MakePrefixRange(MakeKey(kOutcomeKeyspace, gid.substr(0, GetXaPrefixSize(gid))));
  for (const auto& snapshot : snapshots) {
    const auto cursor = snapshot->OpenCursor(range, ScanDirection::kForward);
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
      if (!has_row) break;
      ASSIGN_OR_RETURN(const auto outcome, DecodeOutcomeRow(cursor->GetKey(), cursor->GetValue()));
      if (outcome.decision == Decision::kCommit) return true;
    }
  }
  return false;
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
    next_branches.emplace(
        GetMergeKey(outcome.gid, options),
        PaymentBranch{
            index, outcome.gid, outcome.decision, outcome.decided_at, outcome.owner,
            cursors[index]->GetKey().size() > kKeyspacePrefixSizeBytes + outcome.gid.size()});
    return MakeOkStatus();
  };
  for (const auto& snapshot : snapshots) {
    cursors.push_back(snapshot->OpenCursor(range, ScanDirection::kForward));
    RETURN_IF_ERROR(advance(cursors.size() - 1));
  }
  while (!next_branches.empty()) {
    const std::string merge_key = next_branches.begin()->first;
    Payments payments;
    while (!next_branches.empty() && next_branches.begin()->first == merge_key) {
      PaymentBranch branch = std::move(next_branches.extract(next_branches.begin()).mapped());
      RETURN_IF_ERROR(advance(branch.group_index));
      std::vector<PaymentBranch>& branches = payments[GetPaymentId(branch.gid, options)];
      branches.push_back(std::move(branch));
    }
    for (const auto& [id, branches] : payments) visit(id, branches);
  }
  return MakeOkStatus();
}

Result<Payments> FindUnsettledPayments(const Snapshots& snapshots,
                                       const ReconciliationOptions& options) {
  Payments payments;
  for (size_t index = 0; index < snapshots.size(); ++index) {
    RETURN_IF_ERROR(VisitKeyspace(
        *snapshots[index], kPreparedKeyspace,
        [&](std::string_view, std::string_view value) -> Status {
          ASSIGN_OR_RETURN(const PrepareRecord record, DecodePrepareRecord(value));
          payments[GetPaymentId(record.info.gid, options)].push_back(
              {index, record.info.gid, std::nullopt, record.info.prepared_at, record.info.owner,
               /*is_role_rollback=*/false, record.info.transaction_id, record.format});
          return MakeOkStatus();
        }));
  }
  const auto add_branches = [&](const std::string& id, const std::vector<PaymentBranch>& branches) {
    if (payments.contains(id) || HasOppositeDecisions(branches)) {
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
    const bool has_branch_suffix = GetMergeKey(id + "x", options) == id;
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

// `branches` have no commit. With `has_one_gid`, no group can have two branches of the payment.
// Every role can prepare a gid after its commit has expired, so a prepare is evidence only for the
// branches of its owner, unless that owner is trusted.
bool CanHaveExpiredCommit(const std::vector<PaymentBranch>& branches, bool has_one_gid,
                          const std::vector<GroupSyncPoints>& sync_points,
                          const ReconciliationOptions& options) {
  for (const PaymentBranch& prepared : branches) {
    if (prepared.decision) continue;
    for (size_t index = 0; index < sync_points.size(); ++index) {
      const auto excludes_commit = [&](const PaymentBranch& branch) {
        if (branch.decision) return false;
        if (branch.owner != prepared.owner && !HasTrustedOwner(branch, options)) return false;
        return (has_one_gid && branch.group_index == index) ||
               sync_points[index].HasCommitsSincePrepare(
                   sync_points[branch.group_index], branch.transaction_id, branch.record_format);
      };
      if (std::ranges::none_of(branches, excludes_commit)) return true;
    }
  }
  return false;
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
  // The database's defaults can differ. A gid in another encoding is unknown, so its rollback would
  // succeed without an effect.
  RETURN_IF_ERROR(connection.RunQuery("SET client_encoding = 'UTF8'; SET role = none"));
  for (const std::string& statement : statements) RETURN_IF_ERROR(connection.RunQuery(statement));
  return MakeOkStatus();
}

}  // namespace

Result<std::vector<PaymentReport>> ReconcileFleet(const Topology& topology,
                                                  const ReconciliationOptions& options) {
  ASSIGN_OR_RETURN(const auto primaries, ConnectToPrimaries(topology, options.timeout));
  CreateFleetSyncPoint(topology, primaries, options.timeout);
  Snapshots snapshots(primaries.size());
  std::vector<GroupSyncPoints> sync_points(primaries.size());
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(snapshots[index], OpenCurrentSnapshot(*primaries[index], options.timeout));
    const GroupFormat format{primaries[index]->report.group_format};
    ASSIGN_OR_RETURN(sync_points[index], GroupSyncPoints::Read(*snapshots[index], format,
                                                               options.trusts_upgraded_groups));
    return MakeOkStatus();
  }));
  // The merge can take hours, during which it reads no page of a group with few outcomes.
  std::vector<std::jthread> keepalive_threads;
  for (const auto& snapshot : snapshots)
    keepalive_threads.push_back(StartSnapshotKeepalive(snapshot, std::chrono::minutes(1)));
  ASSIGN_OR_RETURN(Payments payments, FindUnsettledPayments(snapshots, options));
  std::vector<PaymentReport> reports;
  for (auto& [id, branches] : payments) {
    EraseForeignOutcomes(branches, options);
    if (!HasDecision(branches, std::nullopt) && !HasOppositeDecisions(branches)) continue;
    PaymentState state = ClassifyPayment(branches, options);
    const bool has_xa_ids = !options.has_only_plain_gids && IsXaId(id);
    const bool lacks_decision =
        state == PaymentState::kUndecided ||
        (state == PaymentState::kPartlyRolledBack && !IsDecidedByCoordinator(branches, options));
    if (lacks_decision &&
        CanHaveExpiredCommit(branches, /*has_one_gid=*/!has_xa_ids, sync_points, options))
      state = PaymentState::kTooOld;
    if (!options.matches_xa_ids && has_xa_ids && !HasDecision(branches, Decision::kCommit)) {
      ASSIGN_OR_RETURN(const bool has_commit, HasCommittedXaBranch(snapshots, id));
      if (has_commit) state = PaymentState::kCommittedWithOtherGid;
    }
    // The other branches of a gid in another format are unknown.
    const bool is_matched = !options.matches_xa_ids || has_xa_ids;
    reports.push_back(
        {std::move(branches), state, is_matched ? ChooseDecision(state, options) : std::nullopt});
  }
  keepalive_threads.clear();
  snapshots.clear();
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) {
    return ApplyDecisions(topology.groups[index], index, primaries[index]->report.sql_address,
                          reports);
  }));
  return reports;
}

}  // namespace tallydb::cli

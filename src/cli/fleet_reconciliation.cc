#include "cli/fleet_reconciliation.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "cli/client_environment.h"
#include "cli/fleet_groups.h"
#include "cli/snapshot_keepalive.h"
#include "client/connection.h"
#include "server/change_stream/snapshot_service.h"
#include "server/node_directory.h"
#include "sql/executor/index_builds/table_verification.h"
#include "transaction/engine_reads.h"
#include "transaction/two_phase/outcome_expiry.h"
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

// An outcome of a payment with a prepare that `is_too_old` can have expired.
PaymentState ClassifyPayment(const std::vector<PaymentBranch>& branches,
                             absl::FunctionRef<bool(const PaymentBranch&)> is_too_old,
                             const ReconciliationOptions& options) {
  if (HasOppositeDecisions(branches)) return PaymentState::kOppositeDecisions;
  for (const PaymentBranch& branch : branches) {
    if (!branch.decision && is_too_old(branch)) return PaymentState::kTooOld;
  }
  if (HasDecision(branches, Decision::kRollback)) return PaymentState::kPartlyRolledBack;
  if (!HasDecision(branches, Decision::kCommit)) return PaymentState::kUndecided;
  for (const PaymentBranch& branch : branches) {
    const auto proves_commit = [&](const PaymentBranch& other) {
      return other.decision && (other.owner == branch.owner || HasTrustedOwner(other, options));
    };
    if (!branch.decision && std::ranges::none_of(branches, proves_commit))
      return PaymentState::kCommittedByOtherRole;
  }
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
               /*is_role_rollback=*/false, record.format});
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

// Estimates for how long a prepare's group has had no primary. Each snapshot time is a stored time
// plus the uptime since then, and lags behind `now` by its group's downtime and clock error. A lag
// that both have is the interval that a restore has skipped, in which no outcome ages.
WallTime::duration EstimateDowntime(WallTime prepare_snapshot_time, WallTime deletion_snapshot_time,
                                    WallTime now) {
  return std::min(std::chrono::abs(now - prepare_snapshot_time),
                  std::chrono::abs(deletion_snapshot_time - prepare_snapshot_time));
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
  // The merge can take hours, during which it reads no page of a group with few outcomes.
  std::vector<std::jthread> keepalive_threads;
  for (const auto& snapshot : snapshots)
    keepalive_threads.push_back(StartSnapshotKeepalive(snapshot, std::chrono::minutes(1)));
  ASSIGN_OR_RETURN(Payments payments, FindUnsettledPayments(snapshots, options));
  Duration retention = Duration::max();
  for (const auto& primary : primaries) {
    retention = std::min<Duration>(retention,
                                   std::chrono::seconds(primary->report.outcome_retention_seconds));
  }
  // Before this time, only options.maximum_age can show that no commit has expired.
  WallTime record_start_time;
  WallTime expiry_bound = GetSystemWallTime() - std::chrono::floor<WallTime::duration>(
                                                    options.maximum_age.value_or(retention));
  std::vector<UptimeAges> uptime_ages(snapshots.size());
  GroupUptime expiry_age = GroupUptime::max();
  WallTime deletion_bound;
  // The time of each group's newest deleted outcome plus its age, which no later clock step
  // affects.
  std::vector<WallTime> deletion_snapshot_times;
  // The same by group index. Omits an outcome of release 0.1.0, which precedes the uptime's start.
  std::vector<std::optional<WallTime>> minimum_snapshot_times(snapshots.size());
  for (size_t index = 0; index < snapshots.size(); ++index) {
    ASSIGN_OR_RETURN(OutcomeExpiryRecord record, ReadOutcomeExpiryRecord(*snapshots[index]));
    const auto format = std::max(static_cast<GroupFormat>(primaries[index]->report.group_format),
                                 GroupFormat::kVersion1);
    ASSIGN_OR_RETURN(const sql::Catalog catalog,
                     sql::ReadSnapshotCatalog(*snapshots[index], format));
    const bool has_version1_origin = catalog.GetDatabase().has_version1_origin;
    // Release 0.1.0 deleted outcomes without storing anything. A later deletion covers those.
    if (has_version1_origin &&
        std::max(record.start_time, record.decision_time_bound) == WallTime())
      record.start_time = WallTime::max();
    deletion_bound = std::max(deletion_bound, record.decision_time_bound);
    record_start_time = std::max(record_start_time, record.start_time);
    ASSIGN_OR_RETURN(uptime_ages[index], ReadUptimeAges(*snapshots[index]));
    const GroupUptime deleted_age = uptime_ages[index].minimum_deleted_outcome_age;
    expiry_age = std::min(expiry_age, deleted_age);
    if (deleted_age == GroupUptime::max()) continue;
    deletion_snapshot_times.push_back(record.decision_time_bound + deleted_age);
    const std::chrono::seconds group_retention(primaries[index]->report.outcome_retention_seconds);
    if (!has_version1_origin || record.decision_uptime_bound > ComputeClockMargin(group_retention))
      minimum_snapshot_times[index] = deletion_snapshot_times.back();
  }
  expiry_bound = std::max(expiry_bound, deletion_bound);
  const auto get_prepare_age = [&](const PaymentBranch& branch) {
    const auto& ages = uptime_ages[branch.group_index].prepare_ages;
    const auto age = ages.find(branch.time);
    return age == ages.end() ? std::nullopt : std::optional(age->second);
  };
  // A clock step invalidates the first comparison, and an outage of the branch's group the second.
  const auto is_too_old = [&](const PaymentBranch& branch) {
    return branch.time < expiry_bound || get_prepare_age(branch) > expiry_age;
  };
  const auto precedes_expiry_records = [&](const PaymentBranch& branch) {
    return branch.prepare_format == GroupFormat::kVersion1 || branch.time < record_start_time;
  };
  // Invariant: an undecided payment is rolled back only if no deleted outcome can be newer than its
  // prepares. A deleted outcome is older than `retention` under any clock, so a prepare must be
  // younger than half of that. The other half is the tolerance for an underestimated downtime.
  const GroupUptime maximum_undecided_age =  // expiry_age is less after an increase of `retention`.
      std::min(std::chrono::floor<GroupUptime>(retention / 2), expiry_age);
  const WallTime now = GetSystemWallTime();
  const auto can_precede_deleted_outcome = [&](const PaymentBranch& branch) {
    const bool has_recorded_deletion = deletion_bound != WallTime();
    if (!has_recorded_deletion && record_start_time == WallTime()) return false;
    // The age of such a prepare counts only from the finalization.
    if (has_recorded_deletion && branch.prepare_format < GroupFormat::kVersion3) return true;
    const GroupUptime age = get_prepare_age(branch).value_or(GroupUptime());
    if (branch.time + age > now + ComputeClockMargin(retention)) return true;
    for (const WallTime snapshot_time : deletion_snapshot_times) {
      const auto downtime = EstimateDowntime(branch.time + age, snapshot_time, now);
      if (age + downtime > maximum_undecided_age) return true;
    }
    const std::optional<WallTime>& minimum_time = minimum_snapshot_times[branch.group_index];
    return minimum_time && *minimum_time - age < deletion_bound;
  };
  std::vector<PaymentReport> reports;
  for (auto& [id, branches] : payments) {
    EraseForeignOutcomes(branches, options);
    if (!HasDecision(branches, std::nullopt) && !HasOppositeDecisions(branches)) continue;
    PaymentState state = ClassifyPayment(branches, is_too_old, options);
    if (state == PaymentState::kUndecided &&
        (std::ranges::any_of(branches, can_precede_deleted_outcome) ||
         (!options.maximum_age && std::ranges::any_of(branches, precedes_expiry_records)))) {
      state = PaymentState::kTooOld;
    }
    const bool has_xa_ids = !options.has_only_plain_gids && IsXaId(id);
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

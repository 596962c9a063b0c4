#pragma once

// The state of one node as administrators see it: the response of the status RPC, and the JSON of
// `cluster status`.

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace tallydb {

struct CommitNodeStatus;
struct Member;
struct NodeComponents;

inline constexpr std::string_view kPrimaryRoleName = "primary";
inline constexpr std::string_view kReplicaRoleName = "replica";
inline constexpr std::string_view kLogOnlyRoleName = "log-only";
inline constexpr std::string_view kUnavailableRoleName = "unavailable";

struct MemberReport {
  uint64_t node_id = 0;
  std::string peer_address;
  std::string sql_address;
  std::string role;  // GetMemberRoleName.
  // Only the primary knows these.
  bool is_active = false;
  uint64_t durable_index = 0;
  uint64_t applied_index = 0;

  bool is_address_reassigned = false;  // Another member has moved to peer_address.
  std::string zone;
  bool is_log_only = false;
  uint64_t successor_id = 0;  // As in Member.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberReport, node_id, peer_address, sql_address,
                                                role, is_active, durable_index, applied_index,
                                                is_address_reassigned, zone, is_log_only,
                                                successor_id)

struct NodeReport {
  std::string version;
  uint32_t group_format = 1;
  uint32_t catalog_format = 0;  // Below group_format during a migration. Zero if unknown.
  std::string upgrade_error;    // On the primary: why the migration is incomplete, or empty.
  int64_t outcome_retention_seconds = 0;
  int pid = 0;
  uint64_t node_id = 0;
  std::string sql_address;
  std::string peer_address;
  std::string role;
  uint64_t epoch = 0;
  uint64_t primary_id = 0;
  std::vector<MemberReport> members;
  bool is_member = true;
  bool is_log_only = false;
  std::string configured_zone;      // The setting `zone`; `members` has the one in effect.
  bool is_confirmed = false;        // Its disk is known not to be an older copy.
  bool needs_confirmation = false;  // The group waits for a missing voter or `member confirm`.
  // Only the primary knows these: whether the group survives one disk that returns to an older
  // state now, or else why not.
  bool tolerates_old_disk = false;
  std::string old_disk_risk;
  // On the primary: `members` is joint or not committed.
  bool is_membership_changing = false;
  // old_disk_risk is only a copy of a former only voter, or an unknown history of the voters.
  bool has_only_voter_copy_risk = false;
  // Only the primary knows its FailureTolerance. Elsewhere, the count is -1.
  int tolerated_machine_count = -1;
  std::vector<std::string> tolerated_zones;
  std::vector<std::string> critical_zones;
  std::vector<std::string> reduced_tolerance_causes;

  uint64_t first_log_index = 0;
  uint64_t last_log_index = 0;
  uint64_t commit_index = 0;
  uint64_t applied_index = 0;
  uint64_t engine_durable_index = 0;
  uint64_t log_size_bytes = 0;
  double apply_lag_seconds = 0;
  bool is_apply_lag_known = true;

  uint64_t open_prepare_count = 0;
  std::string oldest_prepare_gid;
  double oldest_prepare_age_seconds = 0;
  uint64_t session_count = 0;

  bool is_disk_space_low = false;
  uint64_t seed_received_bytes = 0;
  uint64_t seed_total_bytes = 0;      // Zero unless a seed is being downloaded.
  double seed_remaining_seconds = 0;  // Zero if unknown.
  std::string seed_donor;
  bool is_rebuilding = false;
  std::string damage;  // Why the engine must be replaced, or empty.
  uint64_t recovery_committed_count = 0;
  uint64_t recovery_rolled_back_count = 0;
  uint64_t recovery_in_doubt_count = 0;
  std::string error;
  std::string archive_error;  // Why the node does not archive its log, or empty.
  std::string log_loss;       // Why the node does not vote after a loss of entries, or empty.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    NodeReport, version, group_format, outcome_retention_seconds, pid, node_id, sql_address,
    peer_address, role, epoch, primary_id, members, first_log_index, last_log_index, commit_index,
    applied_index, engine_durable_index, log_size_bytes, apply_lag_seconds, is_apply_lag_known,
    is_member, tolerates_old_disk, old_disk_risk, is_membership_changing, has_only_voter_copy_risk,
    open_prepare_count, oldest_prepare_gid, oldest_prepare_age_seconds, session_count,
    is_disk_space_low, seed_received_bytes, seed_total_bytes, seed_remaining_seconds, seed_donor,
    is_rebuilding, damage, recovery_committed_count, recovery_rolled_back_count,
    recovery_in_doubt_count, error, log_loss, catalog_format, upgrade_error, is_confirmed,
    needs_confirmation, tolerated_machine_count, tolerated_zones, critical_zones,
    reduced_tolerance_causes, archive_error, is_log_only, configured_zone)

MemberReport MakeMemberReport(const Member& member, const CommitNodeStatus& status);

// Returns the role in which the node serves clients: "unavailable" until they can log in. Can read
// from disk, as can CollectNodeReport.
std::string_view GetServingRoleName(const NodeComponents& node);
NodeReport CollectNodeReport(const NodeComponents& node);

}  // namespace tallydb

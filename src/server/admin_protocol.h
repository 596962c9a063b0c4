#pragma once

// The administrative RPCs on the peer port. Requests and responses are JSON objects; a missing
// field has its default and an unknown one is ignored, so versions can differ during an upgrade.

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "backup/archive_registry.h"
#include "base/coding.h"
#include "base/status.h"
#include "server/node_report.h"
#include "transaction/two_phase/sync_points.h"

namespace tallydb {
namespace backup {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArchiveReference, path, id, fingerprint)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberArchive, node_id, is_voter, archive)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArchiveRegistration, node_id, archive, is_reachable,
                                                former_archive)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArchiveRegistrationResult, registration,
                                                applied_index, backup_end_indexes)

}  // namespace backup

// A method name, with the types of its request and its response.
template <typename Request, typename Response>
struct AdminMethod {
  std::string_view name;
};

struct EmptyMessage {};
inline void to_json(nlohmann::json& json, const EmptyMessage&) { json = nlohmann::json::object(); }
inline void from_json(const nlohmann::json&, EmptyMessage&) {}

struct MemberRequest {
  uint64_t node_id = 0;
  int64_t timeout_ms = 0;
  // Only for kSetMemberMethod.
  std::string peer_address;
  std::string sql_address;
  bool is_voter = true;
  uint64_t predecessor_id = 0;
  bool are_only_voter_copies_deleted = false;
  bool accepts_reduced_tolerance = false;  // Also for kRemoveMemberMethod.
  bool is_log_only = false;
  std::string zone;  // Used unless the member has one.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberRequest, node_id, zone, timeout_ms,
                                                peer_address, sql_address, is_voter, predecessor_id,
                                                are_only_voter_copies_deleted,
                                                accepts_reduced_tolerance, is_log_only)

struct ZonesRequest {
  std::map<uint64_t, std::string> zones;  // By node id.
  bool accepts_reduced_tolerance = false;
  int64_t timeout_ms = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ZonesRequest, zones, accepts_reduced_tolerance,
                                                timeout_ms)

struct IndexMessage {
  uint64_t index = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(IndexMessage, index)

struct KeyspaceSummary {
  uint32_t keyspace = 0;
  uint64_t row_count = 0;
  uint64_t checksum = 0;

  bool operator==(const KeyspaceSummary&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(KeyspaceSummary, keyspace, row_count, checksum)

struct BackupRequest {
  std::string repository_path;
  std::string repository_id;
  // Only for kRegisterBackupMethod; see backup::BackupRegistration.
  uint64_t end_index = 0;
  uint64_t node_id = 0;
  std::string archive_id;
  bool lists_archives = false;
  std::vector<std::string> archive_fingerprints;
  bool replaces_repository = false;  // See backup::RegisterBackup. A reader cannot set it.
  uint64_t probe_id = 0;  // Only for kDescribeRepositoryMethod; see Repository::GetProbePath.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BackupRequest, repository_path, repository_id,
                                                end_index, node_id, archive_id, lists_archives,
                                                archive_fingerprints, replaces_repository, probe_id)

struct RepositoryReport {
  bool was_used = false;     // The group has had a backup or its archive at the requested path.
  std::string archive_path;  // Empty if the node does not archive.
  uint64_t archived_index = 0;
  bool requires_encryption = false;
  uint64_t node_id = 0;
  std::string archive_id;  // Empty if unknown.
  bool is_archive_diverged = false;
  std::string archive_key_fingerprint;  // Hexadecimal.
  uint64_t registered_index = 0;  // The end of the latest backup with the requested repository_id.
  bool is_archive_available = false;
  bool has_probe = false;  // The archive has the file with the requested probe_id.
  // Release 0.3.0 omits the remaining fields.
  std::string archive_fingerprint;
  bool lists_archives = false;  // Of the backup at `registered_index`.
  std::vector<backup::MemberArchive> registered_archives;
  // Release 0.4.0 omits these too. See backup::NodeGeneration.
  bool has_generation = false;
  uint64_t generation = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RepositoryReport, was_used, archive_path,
                                                archived_index, requires_encryption, node_id,
                                                archive_id, is_archive_diverged,
                                                archive_key_fingerprint, registered_index,
                                                is_archive_available, has_probe,
                                                archive_fingerprint, lists_archives,
                                                registered_archives, has_generation, generation)

// Each of the first three steps runs on all groups before the next. kRelease cancels a hold.
enum class RestorePointStep : uint8_t { kHold = 1, kMark = 2, kValidate = 3, kRelease = 4 };

struct RestorePointRequest {
  RestorePointStep step = RestorePointStep::kRelease;
  std::string name;
  uint64_t attempt_id = 0;
  int64_t hold_ms = 0;
  uint64_t point_index = 0;  // Only for kValidate.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RestorePointRequest, step, name, attempt_id,
                                                hold_ms, point_index)

struct SyncPointRequest {
  SyncPointStep step = SyncPointStep::kStart;
  uint64_t point_id = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SyncPointRequest, step, point_id)

struct PasswordRequest {
  std::string role;
  std::string password_verifier;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PasswordRequest, role, password_verifier)

struct KeyRotationRequest {
  uint32_t step = 0;    // A RotationStep.
  std::string new_key;  // GroupCredentials::pem_text.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(KeyRotationRequest, step, new_key)

struct HostMessage {
  std::string host;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostMessage, host)

struct GroupSettings {
  std::map<std::string, std::string> settings;
  std::map<std::string, std::string> files;  // By their names in the data directory.
  std::vector<std::string> topology_names;   // The settings whose lines have kGroupSettingComment.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupSettings, settings, files, topology_names)

inline constexpr AdminMethod<HostMessage, GroupSettings> kGetGroupSettingsMethod{
    "get_group_settings"};
// ConfigReloader::Reload.
inline constexpr AdminMethod<EmptyMessage, std::vector<std::string>> kReloadMethod{"reload"};
inline constexpr AdminMethod<EmptyMessage, NodeReport> kGetStatusMethod{"get_status"};
inline constexpr AdminMethod<KeyRotationRequest, EmptyMessage> kRotateKeyMethod{"rotate_key"};
// These need the primary.
inline constexpr AdminMethod<PasswordRequest, EmptyMessage> kResetPasswordMethod{"reset_password"};
inline constexpr AdminMethod<MemberRequest, EmptyMessage> kPromoteMethod{"promote"};
inline constexpr AdminMethod<MemberRequest, EmptyMessage> kSetMemberMethod{"set_member"};
inline constexpr AdminMethod<MemberRequest, EmptyMessage> kRemoveMemberMethod{"remove_member"};
inline constexpr AdminMethod<ZonesRequest, EmptyMessage> kSetZonesMethod{"set_zones"};
inline constexpr AdminMethod<MemberRequest, EmptyMessage> kFinalizeUpgradeMethod{
    "finalize_upgrade"};
inline constexpr AdminMethod<BackupRequest, EmptyMessage> kRegisterBackupMethod{"register_backup"};
inline constexpr AdminMethod<backup::ArchiveRegistration, backup::ArchiveRegistrationResult>
    kRegisterArchiveMethod{"register_archive"};
inline constexpr AdminMethod<RestorePointRequest, IndexMessage> kRestorePointMethod{
    "restore_point"};
inline constexpr AdminMethod<SyncPointRequest, EmptyMessage> kSyncPointMethod{"sync_point"};
inline constexpr AdminMethod<EmptyMessage, IndexMessage> kLogComparisonPointMethod{
    "log_comparison_point"};
// kObjectNotInPrerequisiteState until the node has applied the comparison point.
inline constexpr AdminMethod<IndexMessage, std::vector<KeyspaceSummary>> kSummarizeKeyspacesMethod{
    "summarize_keyspaces"};
// ReadIndexService::FetchReadIndex.
inline constexpr AdminMethod<EmptyMessage, IndexMessage> kFetchReadIndexMethod{"fetch_read_index"};
inline constexpr AdminMethod<BackupRequest, RepositoryReport> kDescribeRepositoryMethod{
    "describe_repository"};

// Replaces invalid UTF-8 with U+FFFD.
template <typename Json>
std::string FormatJson(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

template <typename Message>
std::string EncodeAdminMessage(const Message& message) {
  return FormatJson(nlohmann::json(message));
}

template <typename Message>
Result<Message> DecodeAdminMessage(std::string_view text) {
  try {
    return nlohmann::json::parse(text).get<Message>();
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kProtocolViolation, "malformed administrative message: {}",
                     error.what());
  }
}

}  // namespace tallydb

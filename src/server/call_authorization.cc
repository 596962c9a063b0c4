#include "server/call_authorization.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "backup/log_service.h"
#include "base/audit_log.h"
#include "replication/file_transfer/file_transfer.h"
#include "server/admin_protocol.h"
#include "server/change_stream/snapshot_service.h"

namespace tallydb {
namespace {

constexpr std::string_view kReaderMethods[] = {
    kGetStatusMethod.name,          kFetchReadIndexMethod.name,
    kDescribeRepositoryMethod.name, kRegisterBackupMethod.name,
    kExportCheckpointMethod,        kReadFileMethod,
    backup::kReadEntriesMethod,     kSnapshotMethod,
    backup::kHoldEntriesMethod};

constexpr std::string_view kAuditedMethods[] = {
    kPromoteMethod.name,        kSetMemberMethod.name,
    kRemoveMemberMethod.name,   kFinalizeUpgradeMethod.name,
    kRegisterBackupMethod.name, kRestorePointMethod.name,
    kSyncPointMethod.name,      kLogComparisonPointMethod.name,
    kReloadMethod.name,         kResetPasswordMethod.name,
    kRotateKeyMethod.name,      kGetGroupSettingsMethod.name,
    kExportCheckpointMethod,    kSetZonesMethod.name};

// A stream polls the log, so its reads have one record per interval.
bool IsLogReadRecordDue(const std::string& reader_name) {
  constexpr Duration kRecordInterval = std::chrono::minutes(1);
  static std::mutex mutex;
  static std::map<std::string, MonotonicTime> next_record_times;
  const MonotonicTime now = GetSystemMonotonicTime();
  const std::lock_guard lock(mutex);
  MonotonicTime& next_record_time = next_record_times[reader_name];
  if (now < next_record_time) return false;
  next_record_time = now + kRecordInterval;
  return true;
}

bool IsArchiveQuery(std::string_view request) {
  const auto registration = DecodeAdminMessage<backup::ArchiveRegistration>(request);
  return registration.IsOk() && registration->IsQuery();
}

bool ShouldAuditCall(const IncomingCall& call) {
  if (call.method == kSnapshotMethod) return IsSnapshotOpenRequest(call.request);
  if (call.method == backup::kReadEntriesMethod)
    return call.reader != nullptr && IsLogReadRecordDue(call.reader->common_name);
  if (call.method == kRegisterArchiveMethod.name) return !IsArchiveQuery(call.request);
  return std::ranges::count(kAuditedMethods, call.method) > 0;
}

Status AuthorizeReader(const NodeConfig& config, const CertificateSummary& reader,
                       std::string_view method, std::string_view request) {
  const std::vector<std::string> revoked_names =
      absl::StrSplit(config.revoked_readers, absl::ByAnyChar(", "), absl::SkipEmpty());
  const auto refuse = [&](std::string_view reason) {
    return MakeError(StatusCode::kInsufficientPrivilege, "the credentials of reader \"{}\" {}",
                     reader.common_name, reason);
  };
  if (std::ranges::count(revoked_names, reader.common_name) > 0) return refuse("are revoked");
  if (GetSystemWallTime() > reader.expiry) return refuse("have expired");
  if (method == kRegisterArchiveMethod.name && IsArchiveQuery(request)) return MakeOkStatus();
  if (method == kRegisterBackupMethod.name) {
    const auto backup = DecodeAdminMessage<BackupRequest>(request);
    if (backup.IsOk() && backup->replaces_repository)
      return refuse("do not permit abandoning the former repository at this path");
  }
  if (std::ranges::count(kReaderMethods, method) == 0)
    return refuse(fmt::format("do not permit {}", method));
  // The limits of a backup's checkpoint do not apply to a seed.
  if (method == kExportCheckpointMethod && !request.empty()) return refuse("do not permit a seed");
  return MakeOkStatus();
}

std::string FormatArgumentsWithoutSecrets(std::string_view request) {
  nlohmann::json arguments = nlohmann::json::parse(request, nullptr, /*allow_exceptions=*/false);
  if (!arguments.is_object()) return "";
  arguments.erase("password_verifier");
  arguments.erase("new_key");
  return FormatJson(arguments);
}

}  // namespace

Status AuthorizeCall(const ConfigReloader& reloader, const IncomingCall& call) {
  constexpr size_t kMaximumArgumentSizeBytes = 8192;
  Status status =
      call.reader ? AuthorizeReader(*reloader.GetConfig(), *call.reader, call.method, call.request)
                  : MakeOkStatus();
  if (status.IsOk() && !ShouldAuditCall(call)) return status;
  WriteAuditRecord(
      AuditLevel::kChanges, status.IsOk() ? "administration" : "refused_administration",
      {{"client", std::string(call.caller_address)},
       {"reader", call.reader ? call.reader->common_name : ""},
       {"command", std::string(call.method)},
       {"arguments",
        FormatArgumentsWithoutSecrets(call.request.substr(0, kMaximumArgumentSizeBytes))}});
  return status;
}

}  // namespace tallydb

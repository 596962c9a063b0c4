#include "backup/archive_observer.h"

#include <nlohmann/json.hpp>

namespace tallydb::backup {
namespace {

constexpr uint8_t kIdentityFormatVersion = 1;
constexpr Duration kIdentityRequestTimeout = std::chrono::seconds(2);
// The administrative call of release 0.2.0, which lacks kIdentifyArchiveMethod.
constexpr std::string_view kVersion2DescribeMethod = "describe_repository";

// Returns a reference without an id. Only later releases report `node_id`.
std::optional<ArchiveReference> DecodeVersion2Report(std::string_view response) {
  const auto report = nlohmann::json::parse(response, nullptr, /*allow_exceptions=*/false);
  const auto path = report.find("archive_path");
  if (path == report.end() || !path->is_string() || report.contains("node_id")) return std::nullopt;
  ArchiveReference archive{.path = path->get<std::string>()};
  return archive.path.empty() ? std::nullopt : std::optional(std::move(archive));
}

std::optional<ArchiveReference> DecodeArchiveIdentity(std::string_view response) {
  ByteReader reader(response);
  if (reader.ReadBigEndian<uint8_t>() != kIdentityFormatVersion) return std::nullopt;
  ArchiveReference archive;
  archive.path = reader.ReadLengthPrefixed();
  archive.id = reader.ReadLengthPrefixed();
  if (reader.HasFailed() || archive.id.empty()) return std::nullopt;
  return archive;
}

}  // namespace

std::string EncodeArchiveIdentity(const ArchiveReference& archive) {
  std::string response = {kIdentityFormatVersion};
  AppendLengthPrefixed(response, archive.path);
  AppendLengthPrefixed(response, archive.id);
  return response;
}

void ArchiveObserver::RequestIdentity(Transport& transport, const Member& member,
                                      LogIndex applied_index, bool can_run_version2) {
  if (const std::lock_guard lock(mutex_); !requested_ids_.insert(member.id).second) return;
  const auto finish = [self = shared_from_this(), id = member.id,
                       applied_index](const std::optional<ArchiveReference>& archive) {
    if (archive) self->AddObservation({id, *archive, applied_index});
    const std::lock_guard lock(self->mutex_);
    self->requested_ids_.erase(id);
  };
  transport.Call(
      member.peer_address, kIdentifyArchiveMethod, "", kIdentityRequestTimeout,
      [&transport, address = member.peer_address, finish,
       can_run_version2](Result<std::string> response) {
        if (response.IsOk()) return finish(DecodeArchiveIdentity(*response));
        if (!can_run_version2 || response.GetStatus().GetCode() != StatusCode::kCannotConnectNow)
          return finish(std::nullopt);
        transport.Call(address, kVersion2DescribeMethod, "{}", kIdentityRequestTimeout,
                       [finish](Result<std::string> report) {
                         finish(report.IsOk() ? DecodeVersion2Report(*report) : std::nullopt);
                       });
      });
}

void ArchiveObserver::AddObservation(const ObservedArchive& observation) {
  const std::lock_guard lock(mutex_);
  ObservedArchive& latest = observations_[observation.node_id];
  if (observation.applied_index >= latest.applied_index) latest = observation;
}

std::vector<ObservedArchive> ArchiveObserver::ListObservations(
    const std::vector<Member>& members) const {
  const std::lock_guard lock(mutex_);
  std::vector<ObservedArchive> observations;
  for (const Member& member : members) {
    if (const auto found = observations_.find(member.id); found != observations_.end())
      observations.push_back(found->second);
  }
  return observations;
}

}  // namespace tallydb::backup

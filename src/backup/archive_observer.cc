#include "backup/archive_observer.h"

namespace tallydb::backup {
namespace {

constexpr uint8_t kIdentityFormatVersion = 1;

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
                                      LogIndex applied_index) {
  if (const std::lock_guard lock(mutex_); !requested_ids_.insert(member.id).second) return;
  constexpr Duration kRequestTimeout = std::chrono::seconds(2);
  transport.Call(
      member.peer_address, kIdentifyArchiveMethod, "", kRequestTimeout,
      [self = shared_from_this(), id = member.id, applied_index](Result<std::string> response) {
        if (const auto archive = response.IsOk() ? DecodeArchiveIdentity(*response) : std::nullopt)
          self->AddObservation({id, *archive, applied_index});
        const std::lock_guard lock(self->mutex_);
        self->requested_ids_.erase(id);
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

#include "commit/pipeline/epoch_prober.h"

#include <algorithm>
#include <mutex>

#include "base/coding.h"

namespace tallydb {
namespace {

// Exceeds the number of uncommitted entries that the sequencer permits.
constexpr size_t kRecentEntryCount = 64;

}  // namespace

void EpochProber::CopyRecentEntries(const Raft& raft) {
  const LogPosition last = raft.GetLastPosition();
  const LogPosition copied = recent_entries_.back().position;
  const uint64_t last_checksum = raft.FindChecksum(last.index);
  if (last == copied && last_checksum == recent_entries_.back().checksum) return;
  const std::lock_guard lock(mutex_);
  if (raft.GetRole() == RaftRole::kPrimary && last.epoch == copied.epoch && last > copied) {
    for (LogIndex index = copied.index + 1; index < last.index; ++index)
      recent_entries_.push_back({{last.epoch, index}, raft.FindChecksum(index)});
  } else {
    recent_entries_.clear();
  }
  recent_entries_.push_back({last, last_checksum});
  while (recent_entries_.size() > kRecentEntryCount) recent_entries_.pop_front();
}

void EpochProber::CopyState(const Raft& raft) {
  CopyRecentEntries(raft);
  ReadWitnesses witnesses = raft.ListReadWitnesses();
  if (witnesses == witnesses_ && raft.GetEpoch() == epoch_) return;
  const std::lock_guard lock(mutex_);
  epoch_ = raft.GetEpoch();
  boot_nonce_ = raft.GetBootNonce();
  witnesses_ = std::move(witnesses);
  addresses_.clear();
  for (const ReadWitness& witness : witnesses_) {
    if (witness.is_preferred) addresses_.emplace_back(raft.GetPeerAddress(witness.id));
  }
}

void EpochProber::ClearState() {
  const std::lock_guard lock(mutex_);
  epoch_ = Epoch{};
  boot_nonce_ = 0;
  witnesses_.clear();
  addresses_.clear();
}

bool EpochProber::SendProbe(Transport& transport, Epoch epoch, size_t selector,
                            ProbeCallback callback) {
  std::unique_lock lock(mutex_);
  if (addresses_.empty()) return false;
  const std::string address = addresses_[selector % addresses_.size()];
  lock.unlock();
  transport.CallFromLoop(address, kProbeLastEntryMethod,
                         [self = shared_from_this(), epoch, callback = std::move(callback)](
                             const Result<std::string>& response) mutable {
                           callback(response.IsOk() && self->IsConfirmation(epoch, *response));
                         });
  return true;
}

std::string EpochProber::MakeResponse(std::string_view method) const {
  std::string response;
  const std::lock_guard lock(mutex_);
  AppendBigEndian(response, ToInteger(epoch_));
  AppendBigEndian(response, boot_nonce_);
  if (method == kProbeEpochMethod) return response;
  const EntryChecksum& last = recent_entries_.back();
  AppendBigEndian(response, ToInteger(last.position.epoch));
  AppendBigEndian(response, ToInteger(last.position.index));
  AppendBigEndian(response, last.checksum);
  return response;
}

bool EpochProber::IsForgottenEntry(EntryChecksum entry) const {
  if (entry.position.epoch < epoch_) return false;
  if (entry.position > recent_entries_.back().position) return true;
  const size_t distance = recent_entries_.back().position.index - entry.position.index;
  if (distance >= recent_entries_.size()) return false;
  const uint64_t own_checksum = recent_entries_[recent_entries_.size() - 1 - distance].checksum;
  return entry.checksum != 0 && own_checksum != 0 && entry.checksum != own_checksum;
}

bool EpochProber::IsConfirmation(Epoch epoch, std::string_view response) const {
  if (response.size() != 5 * sizeof(uint64_t)) return false;
  ByteReader reader(response);
  const Epoch witness_epoch{reader.ReadBigEndian<uint64_t>()};
  const auto boot_nonce = reader.ReadBigEndian<uint64_t>();
  const EntryChecksum last{
      {Epoch{reader.ReadBigEndian<uint64_t>()}, LogIndex{reader.ReadBigEndian<uint64_t>()}},
      reader.ReadBigEndian<uint64_t>()};
  const std::lock_guard lock(mutex_);
  return witness_epoch == epoch && epoch_ == epoch && !IsForgottenEntry(last) &&
         std::ranges::count(witnesses_, boot_nonce, &ReadWitness::boot_nonce) > 0;
}

}  // namespace tallydb

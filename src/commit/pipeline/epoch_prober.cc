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
  if (witnesses == targets_->witnesses && raft.GetEpoch() == epoch_) return;
  auto targets = std::make_shared<Targets>(Targets{std::move(witnesses)});
  for (const ReadWitness& witness : targets->witnesses.processes)
    targets->addresses.emplace_back(raft.GetPeerAddress(witness.id));
  const std::lock_guard lock(mutex_);
  epoch_ = raft.GetEpoch();
  boot_nonce_ = raft.GetBootNonce();
  targets_ = std::move(targets);
}

void EpochProber::ClearState() {
  const std::lock_guard lock(mutex_);
  epoch_ = Epoch{};
  boot_nonce_ = 0;
  targets_ = std::make_shared<Targets>();
}

bool EpochProber::SendProbe(Transport& transport, Epoch epoch, size_t selector,
                            ProbeCallback callback) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Targets> targets = targets_;
  // The witnesses of another epoch can belong to another membership.
  if (epoch_ != epoch || targets->addresses.empty()) return false;
  lock.unlock();
  struct Probe {
    std::shared_ptr<const EpochProber> prober;
    size_t pending_count = 0;
    ProbeCallback callback;  // Null after its call.
  };
  const size_t required_count = targets->witnesses.required_count;
  const auto probe =
      std::make_shared<Probe>(Probe{shared_from_this(), required_count, std::move(callback)});
  // Every response arrives on this thread.
  for (size_t offset = 0; offset < required_count; ++offset) {
    const size_t index = (selector + offset) % targets->addresses.size();
    const uint64_t boot_nonce = targets->witnesses.processes[index].boot_nonce;
    transport.CallFromLoop(targets->addresses[index], kProbeLastEntryMethod,
                           [probe, epoch, boot_nonce](const Result<std::string>& response) {
                             if (!probe->callback) return;
                             const bool is_confirmed =
                                 response.IsOk() &&
                                 probe->prober->IsConfirmation(epoch, boot_nonce, *response);
                             if (!is_confirmed || --probe->pending_count == 0)
                               std::exchange(probe->callback, nullptr)(is_confirmed);
                           });
  }
  return true;
}

std::string EpochProber::MakeResponse() const {
  std::string response;
  const std::lock_guard lock(mutex_);
  AppendBigEndian(response, ToInteger(epoch_));
  AppendBigEndian(response, boot_nonce_);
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

bool EpochProber::IsConfirmation(Epoch epoch, uint64_t boot_nonce,
                                 std::string_view response) const {
  if (response.size() != 5 * sizeof(uint64_t)) return false;
  ByteReader reader(response);
  const Epoch witness_epoch{reader.ReadBigEndian<uint64_t>()};
  const auto witness_boot_nonce = reader.ReadBigEndian<uint64_t>();
  const EntryChecksum last{
      {Epoch{reader.ReadBigEndian<uint64_t>()}, LogIndex{reader.ReadBigEndian<uint64_t>()}},
      reader.ReadBigEndian<uint64_t>()};
  const std::lock_guard lock(mutex_);
  return witness_epoch == epoch && epoch_ == epoch && !IsForgottenEntry(last) &&
         witness_boot_nonce == boot_nonce;
}

}  // namespace tallydb

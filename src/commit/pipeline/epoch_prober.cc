#include "commit/pipeline/epoch_prober.h"

#include <algorithm>
#include <mutex>

#include "base/coding.h"

namespace tallydb {

void EpochProber::CopyState(const Raft& raft) {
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
  transport.CallFromLoop(address, kProbeEpochMethod,
                         [self = shared_from_this(), epoch, callback = std::move(callback)](
                             const Result<std::string>& response) mutable {
                           callback(response.IsOk() && self->IsConfirmation(epoch, *response));
                         });
  return true;
}

std::string EpochProber::MakeResponse() const {
  std::string response;
  const std::lock_guard lock(mutex_);
  AppendBigEndian(response, ToInteger(epoch_));
  AppendBigEndian(response, boot_nonce_);
  return response;
}

bool EpochProber::IsConfirmation(Epoch epoch, std::string_view response) const {
  if (response.size() != 2 * sizeof(uint64_t)) return false;
  ByteReader reader(response);
  const Epoch witness_epoch{reader.ReadBigEndian<uint64_t>()};
  const auto boot_nonce = reader.ReadBigEndian<uint64_t>();
  const std::lock_guard lock(mutex_);
  return witness_epoch == epoch && epoch_ == epoch &&
         std::ranges::count(witnesses_, boot_nonce, &ReadWitness::boot_nonce) > 0;
}

}  // namespace tallydb

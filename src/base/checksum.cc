#include "base/checksum.h"

#include <xxhash.h>

namespace tallydb {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

struct IncrementalChecksum::State {
  XXH3_state_t hash;
};

IncrementalChecksum::IncrementalChecksum() : state_(std::make_unique<State>()) {
  XXH3_64bits_reset(&state_->hash);
}

IncrementalChecksum::~IncrementalChecksum() = default;

void IncrementalChecksum::AppendBytes(std::string_view bytes) {
  XXH3_64bits_update(&state_->hash, bytes.data(), bytes.size());
}

uint64_t IncrementalChecksum::GetChecksum() const { return XXH3_64bits_digest(&state_->hash); }

}  // namespace tallydb

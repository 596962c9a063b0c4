#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

namespace tallydb {

// XXH3. Pass the checksum of the preceding bytes as `seed` to chain checksums.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

// Computes ComputeChecksum of the concatenation of several parts.
class IncrementalChecksum {
 public:
  IncrementalChecksum();
  ~IncrementalChecksum();

  void AppendBytes(std::string_view bytes);
  uint64_t GetChecksum() const;

 private:
  struct State;
  const std::unique_ptr<State> state_;
};

}  // namespace tallydb

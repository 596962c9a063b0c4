#pragma once

#include <cstdint>
#include <string_view>

namespace tallydb {

// XXH3. Pass the checksum of the preceding bytes as `seed` to chain checksums.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

}  // namespace tallydb

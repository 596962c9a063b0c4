#pragma once

#include <cstdint>
#include <string_view>

namespace tallydb::sql {

// Returns the value of PostgreSQL's hashtextextended on a little-endian machine. With seed 0, the
// low 32 bits are those of hashtext. Applications derive lock keys and shard numbers from both.
uint64_t ComputeTextHash(std::string_view text, uint64_t seed);

}  // namespace tallydb::sql

#pragma once

// A chunk is a mutation list or, since GroupFormat::kVersion2, a compressed one: a zero byte, which
// is no MutationType, the varint size of the list, and an LZ4 block.

#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb {

// Returns false, and keeps `mutation_list`, unless compression saves a quarter.
bool TryCompressChunk(std::string& mutation_list);
// Returns the mutation list: `chunk` itself, or a view of `buffer`. Fails with kDataCorrupted.
Result<std::string_view> DecodeChunk(std::string_view chunk, std::string& buffer);

}  // namespace tallydb

#pragma once

#include <string>
#include <string_view>

#include "engine/keyspace.h"

namespace tallydb {

// Returns `key` + (range.end - range.begin) * `factor`, where the first 64 bytes of a key are the
// digits of a fraction. The result is approximate, so the caller must check its order. Requires
// 0 <= `factor` <= 65536.
std::string AddKeyDistance(std::string_view key, const KeyRange& range, double factor);

}  // namespace tallydb

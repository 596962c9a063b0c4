#pragma once

#include <cstddef>

namespace tallydb {

// Returns the unused stack space of the calling fiber or thread. Defined in fiber.cc.
size_t GetFreeStackSizeBytes();

}  // namespace tallydb

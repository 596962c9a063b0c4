#pragma once

#include <unistd.h>

namespace tallydb {

// True if `descriptor` is in the last sixteenth of the open file limit, which clients and open
// table files leave to the log, flushes and staged files. The kernel assigns the lowest free
// number.
inline bool IsReservedDescriptor(int descriptor) { return descriptor >= getdtablesize() / 16 * 15; }

}  // namespace tallydb

#pragma once

#include <unistd.h>

namespace tallydb {

// True if `descriptor` is in the last sixteenth of the open file limit, which clients and open
// table files leave to the log, flushes and staged files. The kernel assigns the lowest free
// number.
inline bool IsReservedDescriptor(int descriptor) { return descriptor >= getdtablesize() / 16 * 15; }

// Open table files also leave the preceding sixteenth to new clients.
inline bool CanTableFileKeepDescriptor(int descriptor) {
  return descriptor < getdtablesize() / 16 * 14;
}

}  // namespace tallydb

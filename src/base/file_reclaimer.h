#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "base/executor.h"

namespace tallydb {

// Returns 0 if the file is open only as `descriptor`, EAGAIN if it is also open elsewhere, and
// another errno if that is unknown.
int ProbeWriteLease(int descriptor);

// Takes over `descriptor`, which must be writable, and closes it on a background thread. If the
// file has no name, that thread first waits until no other descriptor is left, and truncates it in
// small steps: freeing 64 MiB at once can delay the log's syncs by tens of milliseconds. Does not
// block. Thread-safe.
void ReclaimFileGradually(int descriptor, uint64_t size_bytes);

// Runs `release`, which closes or truncates a file, on a background thread that never pauses. For
// what occupies few blocks of the disk. Thread-safe.
void PostFileRelease(Task release);

// Calls `remove_path`, which unlinks `path`, and leaves a large file to ReclaimFileGradually. Until
// the directory is synced, a crash can restore the name with a part of the content.
void RemoveFileGradually(const std::string& path, absl::FunctionRef<void()> remove_path);

}  // namespace tallydb

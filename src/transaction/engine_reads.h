#pragma once

// Engine reads that never block an event loop: a cache miss continues on the blocking pool.

#include <absl/functional/function_ref.h>

#include "base/disk_read_limiter.h"
#include "base/fiber.h"
#include "base/interrupt_scope.h"
#include "base/wait_event.h"
#include "engine/snapshot.h"

namespace tallydb {

// Runs `read`, which can wait for the disk, on the blocking pool.
inline void RunDiskRead(absl::FunctionRef<void()> read) {
  if (!IsInFiber()) return read();
  const WaitEventScope wait_event(WaitEvent::kDataFileRead);
  const DiskReadLimiter::Permit permit(GetDiskReadLimiter());
  RunBlocking(read);
}

// Calls `read` with kCacheOnly and, if that needs the disk, with kAllowDisk. Returns whether it
// found a row.
template <typename Read>
Result<bool> ReadWithoutBlocking(Read read) {
  Result<ReadOutcome> outcome = read(IsInFiber() ? ReadTier::kCacheOnly : ReadTier::kAllowDisk);
  if (outcome.IsOk() && *outcome == ReadOutcome::kNeedsDisk)
    RunDiskRead([&] { outcome = read(ReadTier::kAllowDisk); });
  if (!outcome.IsOk()) return std::move(outcome).GetStatus();
  return *outcome == ReadOutcome::kFound;
}

inline Result<bool> ReadEngineRow(const EngineSnapshot& snapshot, std::string_view key,
                                  std::string& value) {
  return ReadWithoutBlocking([&](ReadTier tier) {
    return snapshot.Get(key, tier == ReadTier::kCacheOnly ? ReadTier::kAllowSuspension : tier,
                        value);
  });
}

inline Result<bool> AdvanceEngineCursor(EngineCursor& cursor) {
  return ReadWithoutBlocking([&](ReadTier tier) { return cursor.Advance(tier); });
}

// A pass over many deleted or newer rows ends at an interrupt of the calling fiber.
inline Result<bool> AdvanceEngineCursorInterruptibly(EngineCursor& cursor) {
  return ReadWithoutBlocking([&](ReadTier tier) {
    if (tier == ReadTier::kCacheOnly) return cursor.Advance(tier);
    const InterruptScope interrupt_scope;
    return cursor.Advance(tier);
  });
}

// Calls `visit` with the key and value of each row of `keyspace`.
inline Status VisitKeyspace(const EngineSnapshot& snapshot, KeyspaceId keyspace,
                            absl::FunctionRef<Status(std::string_view, std::string_view)> visit) {
  const auto cursor = snapshot.OpenCursor(MakeKeyspaceRange(keyspace), ScanDirection::kForward);
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
    if (!has_row) return {};
    RETURN_IF_ERROR(visit(cursor->GetKey(), cursor->GetValue()));
    YieldIfTimeSliceExpired();
  }
}

}  // namespace tallydb

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file_system.h"
#include "base/ids.h"
#include "base/status.h"
#include "log/log_entry.h"

namespace tallydb {

class Log;

struct LogOptions {
  std::string directory;
  // A segment is closed when the next batch would take it past this size.
  uint64_t segment_size_bytes = uint64_t{64} << 20;
  // Changes no file. Can be used beside a running writer, and shows the entries present at Open.
  bool is_read_only = false;
  // Requires is_read_only. Entries then stay readable after the writer has purged them, if the
  // process has a descriptor for each segment.
  bool keeps_segments_open = false;
  // False: damage inside the synced log fails with kDataCorrupted. True: Open checks every segment
  // and discards the entries from the damage on; the node must then catch up before it votes.
  bool discards_damaged_suffix = false;
  // The caller knows that this entry was synced, so its absence is damage and no torn write.
  LogIndex synced_index{};
  // Without its end marker, a log can lack its last entries. That is kDataCorrupted, except with
  // this option, discards_damaged_suffix or is_read_only.
  bool accepts_lost_end_marker = false;
  // Requires is_read_only. If set to another log of the group, damaged batches fail only the reads
  // of their own entries, provided that they are inside one epoch or that log holds their entries.
  const Log* reference_log = nullptr;
};

// What Open found.
struct LogRecoveryReport {
  // The last batch was incomplete and was discarded. Nothing shows that its Append had returned.
  bool has_torn_tail = false;
  // Not OK if synced entries were discarded because of discards_damaged_suffix.
  Status damage;
};

// What a log has recorded about its end, outside its segments.
struct LogEndMarker {
  // This entry was synced, and no later one was acknowledged.
  LogPosition last_position;
  // The retained entries from this index on have last_position.epoch.
  LogIndex epoch_start_index{};
};

struct SegmentSummary {
  LogIndex first_index{};
  LogIndex last_index{};  // first_index - 1 if the segment is empty.
  WallTime last_entry_time{};
  uint64_t size_bytes = 0;
};

// The durable replication log: the contiguous entries after GetStartPosition.
//
// The writing methods block until their effect is durable; calls to them must not overlap. After
// one fails, every later one fails without I/O: destroy the log and open it again. The const
// methods are thread-safe and show only durable entries; only ReadEntries and VerifyManifest block.
class Log {
 public:
  // Creates the directory and an empty log if there is none. Reads only the last segment.
  static Result<std::unique_ptr<Log>> Open(FileSystem& file_system, LogOptions options);
  ~Log();
  // Works on a log that does not open, and changes no file. Returns nullopt if the marker is
  // damaged or unreadable, or if a release before 0.3.0 was the last to open the log.
  static std::optional<LogEndMarker> ReadEndMarker(FileSystem& file_system,
                                                   const std::string& directory);
  // True if ReadEndMarker succeeds, or if a crash has interrupted the start of the last segment:
  // that one has no batch, and the marker ends where it starts.
  static bool HasUsableEndMarker(FileSystem& file_system, const std::string& directory);
  // Fails if the log has lost its end marker. Must not overlap with a writing method.
  static Status VerifyEndMarker(FileSystem& file_system, const std::string& directory);

  // Commit stage 3: syncs the batch, and then the end marker. `entries` must continue
  // GetLastPosition. After an error or a crash, Open finds all of them or none.
  Status Append(std::span<const LogEntry> entries);
  // The first half of Append. The entries must not be acknowledged until a later call of
  // SyncEndMarker has returned.
  Status AppendWithoutEndMarker(std::span<const LogEntry> entries);
  // The second half, for all earlier batches. Can overlap with every other method, and does no I/O
  // if the marker is current.
  Status SyncEndMarker();
  // As SyncEndMarker, but also writes a marker that is current. Needs no further disk space.
  Status RewriteEndMarker();
  // Records the last entry in the manifest too, in case the end marker is lost. Call it when idle
  // and at shutdown; it does nothing without a new Append.
  Status ConfirmTail();
  // Removes the entries after `last_index`, which must be at least the start index. Atomic.
  Status TruncateAfter(LogIndex last_index);
  // Removes the closed segments whose entries are all at or below `index`.
  Status PurgeThrough(LogIndex index);
  // Closes the last segment unless it is empty, so that it can be purged.
  Status Rotate();
  // Writes the manifest and the end marker again from memory, after a failed verification.
  Status RewriteManifest();
  // Atomically removes every entry; the next one follows `start`.
  Status Reset(LogPosition start);

  // The position before the first retained entry; {0, 0} if nothing was purged.
  LogPosition GetStartPosition() const;
  // Equals GetStartPosition if the log is empty.
  LogPosition GetLastPosition() const;
  // Returns nullopt outside [start index, last index].
  std::optional<Epoch> FindEpoch(LogIndex index) const;
  // The first retained position of each epoch, ascending.
  std::vector<LogPosition> ListEpochStarts() const;
  // Oldest first; the last one is open.
  std::vector<SegmentSummary> ListSegments() const;
  const LogRecoveryReport& GetRecoveryReport() const;

  // Returns consecutive entries from `first_index`: at least one, at most up to `last_index` or the
  // end of a segment, and no further one after `size_limit_bytes`. A `first_index` that is purged,
  // truncated or not yet written is kObjectNotInPrerequisiteState; damage is kDataCorrupted.
  Result<std::vector<LogEntry>> ReadEntries(LogIndex first_index, LogIndex last_index,
                                            size_t size_limit_bytes) const;

  // Reads the manifest from the disk; damage is kDataCorrupted.
  Status VerifyManifest() const;

 private:
  class Implementation;
  explicit Log(std::unique_ptr<Implementation> implementation);

  const std::unique_ptr<Implementation> implementation_;
};

}  // namespace tallydb

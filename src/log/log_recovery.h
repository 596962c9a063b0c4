#pragma once

#include "base/file_system.h"
#include "log/log.h"
#include "log/log_manifest.h"
#include "log/segment_directory.h"
#include "log/segment_file.h"

namespace tallydb {

// Scans the last segment, or all of them with options.discards_damaged_suffix, and makes `manifest`
// describe exactly the valid entries. Unless options.is_read_only, those entries are durable on
// return. Does not write the manifest. Sets `chain_checksum` to that after the last valid batch.
Result<LogRecoveryReport> RecoverSegments(FileSystem& file_system, const LogOptions& options,
                                          const SegmentDirectory& directory, LogManifest& manifest,
                                          uint64_t& chain_checksum);

// `previous_chain_checksum` is that at the end of the previous segment: its salt, if it is empty.
uint64_t ComputeSegmentSalt(uint64_t segment_number, uint64_t previous_chain_checksum);

// As reader.ReadBatch, but takes damaged entries from `reference_log` unless that is null.
Result<BatchState> ReadBatchWithReference(SegmentReader& reader, const Log* reference_log,
                                          std::vector<LogEntry>& entries);

// Returns a manifest of the last segment, whose salt the end marker holds, and of the intact closed
// segments directly before it. Returns nullopt without a current marker or a readable segment.
Result<std::optional<LogManifest>> ReconstructManifest(FileSystem& file_system,
                                                       const std::string& directory);

}  // namespace tallydb

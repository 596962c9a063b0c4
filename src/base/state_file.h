#pragma once

// A small checksummed, versioned file that is replaced atomically: votes, durable indexes,
// manifests.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/status.h"

namespace tallydb {

// Durable on return. A crash leaves the old or the new `payload`.
Status WriteStateFile(FileSystem& file_system, const std::string& path, uint32_t format_version,
                      std::string_view payload);

// Returns the payload, or nullopt if `path` does not exist. A checksum mismatch is kDataCorrupted;
// a version other than `format_version` is kFeatureNotSupported.
Result<std::optional<std::string>> ReadStateFile(FileSystem& file_system, const std::string& path,
                                                 uint32_t format_version);

// The content of a state file, for formats that embed one. `path` is only for error messages.
std::string EncodeState(uint32_t format_version, std::string_view payload);
Result<std::string_view> DecodeState(std::string_view path, uint32_t format_version,
                                     std::string_view content);

}  // namespace tallydb

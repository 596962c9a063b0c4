#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"

namespace tallydb {

// The newest format that a replica group may store or send. It is replicated, and never decreases.
// A new group starts at kLatestGroupFormat; `tallydb upgrade finalize` raises that of an older one.
enum class GroupFormat : uint32_t {
  kVersion1 = 1,  // Release 0.1.0.
  kVersion2 = 2,  // Release 0.2.0.
  kVersion3 = 3,  // Release 0.3.0.
  kVersion4 = 4,  // Release 0.4.0.
  kVersion5 = 5,
};

inline constexpr GroupFormat kLatestGroupFormat = GroupFormat::kVersion5;
// A peer must support this format. A primary raises an older group to it before it serves clients.
inline constexpr GroupFormat kMinimumGroupFormat = GroupFormat::kVersion3;

// Call before storing or sending anything that a release older than `required_format` would refuse
// or misread. `feature` names it in the error.
inline Status RequireGroupFormat(GroupFormat current_format, GroupFormat required_format,
                                 std::string_view feature) {
  if (current_format >= required_format) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "{} needs format version {}, but the replica group has version {}: upgrade "
                   "every node, then run `tallydb upgrade finalize`",
                   feature, static_cast<uint32_t>(required_format),
                   static_cast<uint32_t>(current_format));
}

}  // namespace tallydb

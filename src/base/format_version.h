#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"

namespace tallydb {

// Fails with kFeatureNotSupported unless `found_version` is in [1, supported_version]. `subject` is
// the path of a file, or names a kind of record or message.
inline Status CheckFormatVersion(std::string_view subject, uint32_t found_version,
                                 uint32_t supported_version) {
  if (found_version >= 1 && found_version <= supported_version) return MakeOkStatus();
  return MakeError(StatusCode::kFeatureNotSupported,
                   "{} has format version {}, but this build supports at most version {}", subject,
                   found_version, supported_version);
}

}  // namespace tallydb

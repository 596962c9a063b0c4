#pragma once

#include <optional>

#include "cli/admin_target.h"
#include "server/change_stream/log_formatter.h"

namespace tallydb::cli {

struct FollowOptions {
  // Without any of these three, the stream starts at the first retained entry.
  std::optional<uint64_t> first_index;
  bool starts_now = false;
  std::string resume_token;
  bool ignores_history = false;  // Accepts a `first_index` above 1.
  int timeout_seconds = 60;
};

// Writes the committed changes of `target` as JSON lines. Returns only with an error, at the latest
// when no node has proved for the timeout that the stream is current.
Status FollowChanges(const AdminTarget& target, const FollowOptions& options,
                     OutputWriter write_output);

}  // namespace tallydb::cli

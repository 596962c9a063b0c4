#pragma once

#include <optional>
#include <string>

#include "cli/admin_target.h"
#include "cli/repository_options.h"
#include "server/change_stream/log_formatter.h"

namespace tallydb::cli {

struct ArchiveDumpOptions {
  RepositoryOptions source;
  std::optional<uint64_t> first_index;
  std::optional<uint64_t> last_index;
  std::optional<std::string> first_time;
  std::optional<std::string> last_time;
};

// Writes the archived transactions in the range of `options`. The table definitions are those of
// the running group `target` or, if that is null, of the newest backup.
Status DumpArchive(const ArchiveDumpOptions& options, const AdminTarget* target, LogFormat format,
                   OutputWriter write_output);

}  // namespace tallydb::cli

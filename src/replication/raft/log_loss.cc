#include "replication/raft/log_loss.h"

#include <fmt/format.h>

namespace tallydb {

std::string DescribeRepairCondition(const LogLoss& loss) {
  if (loss.excludes_other_old_disks) {
    return "It waits for a majority of the other voters with intact logs. Start the missing "
           "voters; "
           "if they are lost, follow \"Lost majority\" in runbooks.md.";
  }
  const std::string condition =
      loss.position_bound
          ? fmt::format(
                "It waits for intact voters, of which one has a log that reaches epoch {}, index "
                "{}",
                loss.position_bound->epoch, loss.position_bound->index)
          : "The end of its log is unknown, so it waits until the other voters have a primary";
  return fmt::format(
      "{}. Start the missing voters. If they are lost, and no voter runs on an older copy of its "
      "disk, create the file {} in this node's data directory and restart it; see repair.md.",
      condition, kNoOldDiskFileName);
}

}  // namespace tallydb

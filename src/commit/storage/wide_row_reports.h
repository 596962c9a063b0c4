#pragma once

#include <map>
#include <string>

#include "commit/node_context.h"
#include "commit/pipeline/replication_driver.h"

namespace tallydb {

// The request is the sender's node id, as a varint. The response is empty.
inline constexpr std::string_view kReportWideRowBacklogMethod = "report_wide_row_backlog";

// A replica stops applying at WideValueBacklog::kCritical, and the lag of a majority throttles all
// writers. So replicas report a backlog earlier, and the primary delays only wide rows.
// Thread-safe.
class WideRowReports {
 public:
  WideRowReports(NodeContext& context, Engine& engine, ReplicationDriver& driver)
      : context_(context), engine_(engine), driver_(driver) {}

  // Call every CommitOptions::maintenance_interval.
  void ReportBacklog();
  void HandleReport(const std::string& request);

 private:
  Duration GetReportLifetime() const { return 2 * context_.options.maintenance_interval; }

  NodeContext& context_;
  Engine& engine_;
  ReplicationDriver& driver_;
  std::map<NodeId, MonotonicTime> report_times_;  // Under the driver's mutex.
};

}  // namespace tallydb

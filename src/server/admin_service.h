#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/executor.h"
#include "replication/transport/transport.h"
#include "server/change_stream/snapshot_service.h"
#include "server/node_components.h"

namespace tallydb {

template <typename Request, typename Response>
struct AdminMethod;

// Answers the RPCs of admin_protocol.h. The transport has authenticated every caller.
class AdminService {
 public:
  // The arguments must outlive the service. A task of `scan_executor` can read all rows; it uses
  // only the commit node, whose Shutdown ends it.
  AdminService(Transport& transport, const NodeComponents& node, Executor& scan_executor);
  ~AdminService();

 private:
  // `handler` maps a request to a Result<Response>. It runs on `executor`, and can block.
  template <typename Request, typename Response, typename Handler>
  void Register(AdminMethod<Request, Response> method, Executor& executor, Handler handler);

  Transport& transport_;
  const NodeComponents node_;
  std::vector<std::string_view> method_names_;
  // Separate, so that a slow call of one kind does not delay the others.
  const std::unique_ptr<Executor> status_executor_;
  const std::unique_ptr<Executor> membership_executor_;
  const std::unique_ptr<Executor> restore_point_executor_;
  const std::unique_ptr<Executor> backup_executor_;
  SnapshotService snapshot_service_{transport_, node_.commit_node};
};

}  // namespace tallydb

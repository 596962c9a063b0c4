#include "cli/fleet_groups.h"

#include <atomic>
#include <thread>

#include "base/socket.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

constexpr size_t kParallelGroupCount = 64;

}  // namespace

Status RunForEachGroup(const Topology& topology, absl::FunctionRef<Status(size_t)> function) {
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> failure_count = 0;
  std::vector<std::jthread> threads(std::min(kParallelGroupCount, topology.groups.size()));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index; (index = next_index++) < topology.groups.size();) {
        const Status status = function(index);
        if (status.IsOk()) continue;
        ++failure_count;
        fmt::print(stderr, "{}: {} {}\n", topology.groups[index].name, status.GetMessage(),
                   status.GetFields().detail);
      }
    });
  }
  threads.clear();
  if (failure_count == 0) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState, "{} of {} groups failed",
                   failure_count.load(), topology.groups.size());
}

Result<std::vector<std::unique_ptr<GroupPrimary>>> ConnectToPrimaries(const Topology& topology,
                                                                      Duration timeout) {
  RaiseDescriptorLimit();
  std::vector<std::unique_ptr<GroupPrimary>> primaries(topology.groups.size());
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) -> Status {
    const GroupSpec& group = topology.groups[index];
    ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
    ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(credentials));
    ASSIGN_OR_RETURN(NodeReport report,
                     client.WaitForPrimary(ListContactAddresses(group), timeout));
    primaries[index] =
        std::make_unique<GroupPrimary>(GroupPrimary{std::move(client), std::move(report)});
    return MakeOkStatus();
  }));
  return primaries;
}

}  // namespace tallydb::cli

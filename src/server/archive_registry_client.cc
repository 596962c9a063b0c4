#include "server/archive_registry_client.h"

#include "base/fiber.h"
#include "replication/transport/tcp_transport.h"
#include "server/admin_protocol.h"

namespace tallydb {

Result<backup::ArchiveRegistrationResult> RegisterArchiveOnPrimary(
    CommitNode& node, Transport& transport, const std::string& group_id,
    const backup::ArchiveRegistration& request) {
  constexpr Duration kCallTimeout = std::chrono::seconds(2);
  const CommitNodeStatus status = node.GetStatus();
  if (status.role == NodeRole::kPrimary) return backup::RegisterArchive(node, group_id, request);
  const Member* primary = status.membership.FindMember(status.primary_id);
  if (primary == nullptr) return MakeError(StatusCode::kConnectionFailure, "no primary is known");
  ASSIGN_OR_RETURN(const std::string response,
                   CallAndWait(transport, primary->peer_address, kRegisterArchiveMethod.name,
                               EncodeAdminMessage(request), kCallTimeout));
  return DecodeAdminMessage<backup::ArchiveRegistrationResult>(response);
}

std::jthread StartArchiveUnregistration(CommitNode& node, Transport& transport,
                                        const std::string& group_id) {
  return std::jthread([&node, &transport, group_id](const std::stop_token& stop_token) {
    constexpr Duration kRetryInterval = std::chrono::milliseconds(50);
    for (; !stop_token.stop_requested(); SleepFor(kRetryInterval)) {
      auto registrations = backup::ListArchiveRegistrations(node, group_id);
      if (!registrations.IsOk()) continue;
      const NodeId node_id = node.GetStatus().node_id;
      if ((*registrations)[node_id].archive.path.empty() ||
          RegisterArchiveOnPrimary(node, transport, group_id, {node_id}).IsOk())
        return;
    }
  });
}

}  // namespace tallydb

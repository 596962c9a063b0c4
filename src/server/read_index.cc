#include "server/read_index.h"

#include <algorithm>

#include "base/coding.h"
#include "base/fiber.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb {
namespace {

constexpr std::string_view kReadIndexMethod = "read_index";
constexpr Duration kReadIndexTimeout = std::chrono::seconds(1);

void AnswerReadIndexRequest(CommitNode& node, RpcCallback respond) {
  const CommitNodeStatus status = node.GetStatus();
  const std::shared_ptr<const ReadView> view = node.GetReadView();
  if (status.role != NodeRole::kPrimary || !view) {
    return respond(
        MakeError(StatusCode::kCannotConnectNow, "node {} is not the primary", status.node_id));
  }
  std::string response;
  AppendVarint(response, ToInteger(view->applied_index));
  node.ConfirmEpoch(status.epoch,
                    [response, respond = std::move(respond)](const Status& outcome) mutable {
                      respond(outcome.IsOk() ? Result<std::string>(response) : outcome);
                    });
}

}  // namespace

ReadIndexService::ReadIndexService(Transport& transport, CommitNode& node)
    : transport_(transport), node_(node) {
  transport_.SetRpcHandler(kReadIndexMethod, [&node](const std::string&, RpcCallback respond) {
    AnswerReadIndexRequest(node, std::move(respond));
  });
}

ReadIndexService::~ReadIndexService() { transport_.SetRpcHandler(kReadIndexMethod, nullptr); }

Result<LogIndex> ReadIndexService::FetchReadIndex() const {
  const CommitNodeStatus status = node_.GetStatus();
  const auto primary = std::ranges::find(status.membership.members, status.primary_id, &Member::id);
  if (primary == status.membership.members.end()) {
    return MakeError(StatusCode::kCannotConnectNow, "no primary is known in epoch {}",
                     status.epoch);
  }
  Result<std::string> response = std::string();
  RunBlocking([&] {
    response =
        CallAndWait(transport_, primary->peer_address, kReadIndexMethod, "", kReadIndexTimeout);
  });
  RETURN_IF_ERROR(response.GetStatus());
  return LogIndex{ByteReader(*response).ReadVarint()};
}

}  // namespace tallydb

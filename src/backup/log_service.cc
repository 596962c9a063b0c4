#include "backup/log_service.h"

#include "base/wait_for_callback.h"
#include "commit/pipeline/publisher.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb::backup {
namespace {

void SendEntries(CommitNode& node, LogIndex first_index, RpcCallback respond) {
  node.ReadCommittedEntries(
      first_index, kEntryFileSizeBytes,
      [commit_index = node.GetStatus().commit_index,
       respond = std::move(respond)](const Result<std::vector<LogEntry>>& entries) mutable {
        respond(EncodeEntriesResponse(commit_index, entries));
      });
}

Status CheckOwnEntry(CommitNode& node, LogIndex index, EntryChecksum checksum,
                     UncheckedHistory unchecked_history) {
  constexpr std::string_view kSubject = "the reader and the node";
  const auto entries = WaitForCallback<Result<std::vector<LogEntry>>>([&](auto callback) {
    node.ReadCommittedEntries(index, /*size_limit_bytes=*/1, std::move(callback));
  });
  if (entries.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState) {
    if (const std::optional<EntryChecksum> purged_checksum = node.FindPurgedChecksum(index))
      return CheckSameHistory(index, checksum, *purged_checksum, kSubject);
    return unchecked_history == UncheckedHistory::kAccept ? MakeOkStatus() : entries.GetStatus();
  }
  RETURN_IF_ERROR(entries.GetStatus());
  if (entries->empty()) return MakeUnavailableError();
  return CheckSameHistory(index, checksum, entries->front().GetChecksum(), kSubject);
}

void AnswerReadRequest(CommitNode& node, std::string_view request, RpcCallback respond) {
  ByteReader reader(request);
  const LogIndex first_index{reader.ReadVarint()};
  if (reader.IsAtEnd()) return SendEntries(node, first_index, std::move(respond));
  if (const CommitNodeStatus status = node.GetStatus(); status.applied_index < first_index) {
    return respond(EncodeEntriesResponse(status.commit_index, std::vector<LogEntry>()));
  }
  const auto checksum = reader.ReadBigEndian<EntryChecksum>();
  Status status =
      CheckOwnEntry(node, first_index - 1, checksum,
                    reader.IsAtEnd() ? UncheckedHistory::kAccept : UncheckedHistory::kReject);
  if (!status.IsOk()) return respond(std::move(status));
  SendEntries(node, first_index, std::move(respond));
}

}  // namespace

LogService::LogService(Transport& transport, CommitNode& node)
    : transport_(transport), executor_(GetThreadExecutorFactory().CreateExecutor("log-service")) {
  transport_.SetRpcHandler(kReadEntriesMethod, [this, &node](std::string request,
                                                             RpcCallback respond) {
    executor_->Post([&node, request = std::move(request), respond = std::move(respond)]() mutable {
      AnswerReadRequest(node, request, std::move(respond));
    });
  });
  transport_.SetRpcHandler(kHoldEntriesMethod,
                           [&node](const std::string& request, RpcCallback respond) {
                             ByteReader reader(request);
                             const LogIndex first_index{reader.ReadVarint()};
                             if (!reader.HasFailed()) node.HoldEntries(first_index);
                             respond(std::string());
                           });
}

LogService::~LogService() {
  transport_.SetRpcHandler(kReadEntriesMethod, nullptr);
  transport_.SetRpcHandler(kHoldEntriesMethod, nullptr);
}

std::string EncodeEntriesRequest(LogIndex first_index, EntryChecksum previous_checksum) {
  std::string request;
  AppendVarint(request, ToInteger(first_index));
  if (previous_checksum != kUnknownChecksum) AppendBigEndian(request, previous_checksum);
  return request;
}

Result<std::string> EncodeEntriesResponse(LogIndex commit_index,
                                          const Result<std::vector<LogEntry>>& entries) {
  RETURN_IF_ERROR(entries.GetStatus());
  std::string response;
  AppendVarint(response, ToInteger(commit_index));
  for (const LogEntry& entry : *entries) response += entry.GetEncoded();
  return response;
}

Result<RemoteEntries> DecodeEntriesResponse(std::string response) {
  const auto owner = std::make_shared<const std::string>(std::move(response));
  ByteReader reader(*owner);
  RemoteEntries result{.commit_index = LogIndex{reader.ReadVarint()}};
  RETURN_IF_ERROR(LogEntry::DecodeEntries(owner, reader.GetRemaining(), result.entries));
  return result;
}

Result<RemoteEntries> ReadRemoteEntries(Transport& transport, const std::string& peer_address,
                                        LogIndex first_index, EntryChecksum previous_checksum,
                                        Duration timeout, UncheckedHistory unchecked_history) {
  std::string request = EncodeEntriesRequest(first_index, previous_checksum);
  if (previous_checksum != kUnknownChecksum && unchecked_history == UncheckedHistory::kReject)
    request += static_cast<char>(unchecked_history);
  ASSIGN_OR_RETURN(std::string response, CallAndWait(transport, peer_address, kReadEntriesMethod,
                                                     std::move(request), timeout));
  return DecodeEntriesResponse(std::move(response));
}

void RequestEntryHold(Transport& transport, const std::string& peer_address, LogIndex first_index) {
  transport.Call(peer_address, kHoldEntriesMethod,
                 EncodeEntriesRequest(first_index, kUnknownChecksum), kReadEntriesTimeout,
                 [](const Result<std::string>&) {});
}

}  // namespace tallydb::backup

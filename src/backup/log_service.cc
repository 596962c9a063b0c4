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

// Succeeds if the node has purged the entry at `index`.
Status CheckOwnEntry(CommitNode& node, LogIndex index, EntryChecksum checksum) {
  const auto entries = WaitForCallback<Result<std::vector<LogEntry>>>([&](auto callback) {
    node.ReadCommittedEntries(index, /*size_limit_bytes=*/1, std::move(callback));
  });
  if (entries.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState)
    return MakeOkStatus();
  RETURN_IF_ERROR(entries.GetStatus());
  if (entries->empty()) return MakeUnavailableError();
  return CheckSameHistory(index, checksum, entries->front().GetChecksum(),
                          "the reader and the node");
}

void AnswerReadRequest(CommitNode& node, std::string_view request, RpcCallback respond) {
  ByteReader reader(request);
  const LogIndex first_index{reader.ReadVarint()};
  if (reader.IsAtEnd()) return SendEntries(node, first_index, std::move(respond));
  if (const CommitNodeStatus status = node.GetStatus(); status.applied_index < first_index) {
    return respond(EncodeEntriesResponse(status.commit_index, std::vector<LogEntry>()));
  }
  Status status = CheckOwnEntry(node, first_index - 1, reader.ReadBigEndian<uint64_t>());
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
}

LogService::~LogService() { transport_.SetRpcHandler(kReadEntriesMethod, nullptr); }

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
                                        Duration timeout) {
  ASSIGN_OR_RETURN(std::string response,
                   CallAndWait(transport, peer_address, kReadEntriesMethod,
                               EncodeEntriesRequest(first_index, previous_checksum), timeout));
  return DecodeEntriesResponse(std::move(response));
}

}  // namespace tallydb::backup

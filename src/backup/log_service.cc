#include "backup/log_service.h"

#include "backup/entry_files.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb::backup {
namespace {

constexpr std::string_view kReadEntriesMethod = "read_entries";
constexpr Duration kReadTimeout = std::chrono::seconds(30);

Result<std::string> EncodeResponse(LogIndex commit_index,
                                   const Result<std::vector<LogEntry>>& entries) {
  RETURN_IF_ERROR(entries.GetStatus());
  std::string response;
  AppendVarint(response, ToInteger(commit_index));
  for (const LogEntry& entry : *entries) response += entry.GetEncoded();
  return response;
}

}  // namespace

LogService::LogService(Transport& transport, CommitNode& node) : transport_(transport) {
  transport_.SetRpcHandler(
      kReadEntriesMethod, [&node](const std::string& request, RpcCallback respond) {
        node.ReadCommittedEntries(
            LogIndex{ByteReader(request).ReadVarint()}, kEntryFileSizeBytes,
            [commit_index = node.GetStatus().commit_index,
             respond = std::move(respond)](const Result<std::vector<LogEntry>>& entries) mutable {
              respond(EncodeResponse(commit_index, entries));
            });
      });
}

LogService::~LogService() { transport_.SetRpcHandler(kReadEntriesMethod, nullptr); }

Result<RemoteEntries> ReadRemoteEntries(Transport& transport, const std::string& peer_address,
                                        LogIndex first_index) {
  std::string request;
  AppendVarint(request, ToInteger(first_index));
  ASSIGN_OR_RETURN(std::string response,
                   CallAndWait(transport, peer_address, kReadEntriesMethod, request, kReadTimeout));
  const auto owner = std::make_shared<const std::string>(std::move(response));
  ByteReader reader(*owner);
  RemoteEntries result{.commit_index = LogIndex{reader.ReadVarint()}};
  RETURN_IF_ERROR(LogEntry::DecodeEntries(owner, reader.GetRemaining(), result.entries));
  return result;
}

}  // namespace tallydb::backup

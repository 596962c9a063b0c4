#include "server/change_stream/snapshot_service.h"

#include "base/format_version.h"
#include "base/scram.h"
#include "engine/mutation.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb {
namespace {

// A request is the format version, the operation, the snapshot id and, for kRead, a key range. The
// response to kRead is a mutation list with the first rows of the range.
constexpr uint8_t kSnapshotProtocolVersion = 1;
enum class SnapshotOperation : uint8_t { kOpen = 1, kRead = 2, kClose = 3 };

constexpr size_t kMaximumOpenSnapshotCount = 64;
constexpr size_t kSnapshotPageSizeBytes = 1 << 20;
constexpr Duration kSnapshotIdleTimeout = std::chrono::minutes(5);
constexpr Duration kSnapshotSpaceCheckInterval = std::chrono::seconds(1);
constexpr Duration kSnapshotCallTimeout = std::chrono::seconds(10);
constexpr Duration kSnapshotReadTimeout = std::chrono::seconds(60);

std::string MakeSnapshotRequest(SnapshotOperation operation, uint64_t id) {
  std::string request = {kSnapshotProtocolVersion, static_cast<char>(operation)};
  AppendBigEndian(request, id);
  return request;
}

Result<std::string> ReadPage(const EngineSnapshot& snapshot, KeyRange range) {
  const auto cursor = snapshot.OpenCursor(std::move(range), ScanDirection::kForward);
  std::string page;
  while (page.size() < kSnapshotPageSizeBytes) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) break;
    AppendMutation(page, {MutationType::kPut, cursor->GetKey(), cursor->GetValue()});
  }
  return page;
}

class SnapshotClient final : public EngineSnapshot {
 public:
  SnapshotClient(Transport& transport, std::string peer_address, uint64_t id)
      : transport_(transport), peer_address_(std::move(peer_address)), id_(id) {}
  ~SnapshotClient() override {
    std::ignore =
        CallAndWait(transport_, peer_address_, kSnapshotMethod,
                    MakeSnapshotRequest(SnapshotOperation::kClose, id_), kSnapshotCallTimeout);
  }

  Result<ReadOutcome> Get(std::string_view key, ReadTier tier, std::string& value) const override {
    Cursor cursor(*this, {std::string(key), std::string(key) + '\0'});
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor.Advance(tier));
    if (outcome == ReadOutcome::kFound) value = cursor.GetValue();
    return outcome;
  }

  std::unique_ptr<EngineCursor> OpenCursor(KeyRange range, ScanDirection direction) const override {
    CHECK(direction == ScanDirection::kForward, "remote snapshot {} cannot scan backward", id_);
    return std::make_unique<Cursor>(*this, std::move(range));
  }

  Result<bool> HasNewerVersion(std::string_view) const override {
    return MakeError(StatusCode::kFeatureNotSupported, "a remote snapshot knows no newer state");
  }

 private:
  class Cursor final : public EngineCursor {
   public:
    Cursor(const SnapshotClient& client, KeyRange range)
        : client_(client), range_(std::move(range)) {}

    Result<ReadOutcome> Advance(ReadTier) override {
      if (reader_.IsAtEnd()) {
        std::string request = MakeSnapshotRequest(SnapshotOperation::kRead, client_.id_);
        AppendLengthPrefixed(request, range_.begin);
        AppendLengthPrefixed(request, range_.end);
        ASSIGN_OR_RETURN(page_, CallAndWait(client_.transport_, client_.peer_address_,
                                            kSnapshotMethod, request, kSnapshotReadTimeout));
        reader_ = ByteReader(page_);
      }
      const std::optional<Mutation> row = ReadMutation(reader_);
      if (reader_.HasFailed())
        return MakeError(StatusCode::kProtocolViolation, "malformed snapshot page");
      if (!row) return ReadOutcome::kNotFound;
      row_ = *row;
      range_.begin = std::string(row_.key) + '\0';
      return ReadOutcome::kFound;
    }
    std::string_view GetKey() const override { return row_.key; }
    std::string_view GetValue() const override { return row_.value; }

   private:
    const SnapshotClient& client_;
    KeyRange range_;  // The keys that Advance has not returned.
    std::string page_;
    ByteReader reader_{page_};
    Mutation row_{};
  };

  Transport& transport_;
  const std::string peer_address_;
  const uint64_t id_;
};

}  // namespace

bool IsSnapshotOpenRequest(std::string_view request) {
  return request.size() > 1 && request[1] == static_cast<char>(SnapshotOperation::kOpen);
}

SnapshotService::SnapshotService(Transport& transport, CommitNode& node)
    : transport_(transport),
      node_(node),
      executor_(GetThreadExecutorFactory().CreateExecutor("admin-changes")) {
  transport_.SetRpcHandler(kSnapshotMethod, [this](std::string request, RpcCallback respond) {
    executor_->Post([this, request = std::move(request), respond = std::move(respond)]() mutable {
      respond(HandleRequest(request));
    });
  });
}

SnapshotService::~SnapshotService() { transport_.SetRpcHandler(kSnapshotMethod, nullptr); }

Result<std::string> SnapshotService::HandleRequest(std::string_view request) {
  ByteReader reader(request);
  RETURN_IF_ERROR(CheckFormatVersion("snapshot request", reader.ReadBigEndian<uint8_t>(),
                                     kSnapshotProtocolVersion));
  const SnapshotOperation operation{reader.ReadBigEndian<uint8_t>()};
  if (operation == SnapshotOperation::kOpen) return OpenSnapshot();
  const auto entry = views_.find(reader.ReadBigEndian<uint64_t>());
  if (entry == views_.end()) {
    return MakeError(StatusCode::kConnectionFailure, "the node has released the snapshot");
  }
  if (operation == SnapshotOperation::kClose) {
    views_.erase(entry);
    return std::string();
  }
  entry->second.expiry = GetSystemMonotonicTime() + kSnapshotIdleTimeout;
  return ReadPage(*entry->second.view->snapshot, {std::string(reader.ReadLengthPrefixed()),
                                                  std::string(reader.ReadLengthPrefixed())});
}

Result<std::string> SnapshotService::OpenSnapshot() {
  const LogIndex first_log_index = node_.GetStatus().first_log_index;
  const std::shared_ptr<const ReadView> view = node_.GetReadView();
  if (!view || first_log_index == LogIndex{}) {
    return MakeError(StatusCode::kCannotConnectNow, "the node is catching up");
  }
  const auto id = LoadBigEndian<uint64_t>(GenerateRandomBytes(sizeof(uint64_t)).data());
  // A refusal would let the abandoned snapshots of a crashing client block all other clients.
  if (views_.size() >= kMaximumOpenSnapshotCount)
    views_.erase(std::ranges::min_element(views_, {},
                                          [](const auto& entry) { return entry.second.expiry; }));
  views_[id] = {view, GetSystemMonotonicTime() + kSnapshotIdleTimeout,
                node_.GetStatus().is_disk_space_low};
  ReleaseAtExpiry(id);
  std::string response;
  AppendBigEndian(response, id);
  AppendVarint(response, ToInteger(view->applied_index));
  AppendVarint(response, ToInteger(first_log_index));
  return response;
}

void SnapshotService::ReleaseAtExpiry(uint64_t id) {
  const auto entry = views_.find(id);
  if (entry == views_.end()) return;
  const Duration delay = entry->second.expiry - GetSystemMonotonicTime();
  const bool is_space_low = node_.GetStatus().is_disk_space_low;
  const bool was_space_low = std::exchange(entry->second.was_space_low, is_space_low);
  if (delay > Duration() && (was_space_low || !is_space_low))
    return executor_->PostAfter(std::min(delay, kSnapshotSpaceCheckInterval),
                                [this, id] { ReleaseAtExpiry(id); });
  views_.erase(entry);
}

Result<RemoteSnapshot> OpenRemoteSnapshot(Transport& transport, const std::string& peer_address) {
  ASSIGN_OR_RETURN(
      const std::string response,
      CallAndWait(transport, peer_address, kSnapshotMethod,
                  MakeSnapshotRequest(SnapshotOperation::kOpen, 0), kSnapshotCallTimeout));
  ByteReader reader(response);
  return RemoteSnapshot{
      std::make_unique<SnapshotClient>(transport, peer_address, reader.ReadBigEndian<uint64_t>()),
      LogIndex{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}};
}

}  // namespace tallydb

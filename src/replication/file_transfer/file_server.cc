#include <absl/container/btree_map.h>

#include <mutex>
#include <utility>

#include "base/checksum.h"
#include "replication/file_transfer/file_transfer.h"
#include "replication/wire_format.h"

namespace tallydb {

struct FileServer::State {
  struct Export {
    std::string directory;
    wire::FileManifest manifest;
    Duration idle_timeout;
    MonotonicTime last_read_time;
    Task release;
  };

  Result<std::string> HandleRequest(std::string_view encoded_request);
  void ScheduleExpiry(uint64_t export_id, Duration delay);
  void ReleaseExport(uint64_t export_id);
  // The result stays valid on `executor`, which alone removes exports.
  Export* FindExport(uint64_t export_id);

  Transport& transport;
  FileSystem& file_system;
  const Clock& clock;
  const uint64_t server_id;
  std::mutex mutex;  // Guards the next two fields.
  absl::btree_map<uint64_t, std::unique_ptr<Export>> exports;
  uint64_t last_export_id = 0;
  const std::unique_ptr<Executor> executor;
};

Result<std::string> FileServer::State::HandleRequest(std::string_view encoded_request) {
  wire::ReadFileRequest request;
  if (!request.ParseFromArray(encoded_request.data(), static_cast<int>(encoded_request.size())) ||
      request.size_bytes() > kFileChunkSizeBytes) {
    return MakeError(StatusCode::kProtocolViolation, "malformed file read request");
  }
  Export* const exported =
      request.server_id() == server_id ? FindExport(request.export_id()) : nullptr;
  if (exported == nullptr) {
    return MakeError(StatusCode::kUndefinedObject, "export {} has expired", request.export_id());
  }
  if (request.releases_export()) {
    ReleaseExport(request.export_id());
    return std::string();
  }
  if (request.file_index() >= static_cast<uint32_t>(exported->manifest.files_size())) {
    return MakeError(StatusCode::kProtocolViolation, "export {} has no file_index={}",
                     request.export_id(), request.file_index());
  }
  exported->last_read_time = clock.GetMonotonicTime();
  const std::string path = JoinPath(
      exported->directory, exported->manifest.files(static_cast<int>(request.file_index())).name());
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                   file_system.OpenFile(path, OpenMode::kReadOnly));
  std::string chunk(request.size_bytes(), '\0');
  ASSIGN_OR_RETURN(const size_t size_bytes, file->Read(request.offset(), chunk));
  chunk.resize(size_bytes);
  return chunk;
}

void FileServer::State::ScheduleExpiry(uint64_t export_id, Duration delay) {
  executor->PostAfter(delay, [this, export_id] {
    const Export* const exported = FindExport(export_id);
    if (exported == nullptr) return;
    const Duration remaining =
        exported->last_read_time + exported->idle_timeout - clock.GetMonotonicTime();
    if (remaining > Duration::zero()) {
      ScheduleExpiry(export_id, remaining);
    } else {
      ReleaseExport(export_id);
    }
  });
}

void FileServer::State::ReleaseExport(uint64_t export_id) {
  std::unique_lock lock(mutex);
  const std::unique_ptr<Export> exported = std::move(exports.extract(export_id).mapped());
  lock.unlock();
  if (exported->release) exported->release();
}

FileServer::State::Export* FileServer::State::FindExport(uint64_t export_id) {
  const std::lock_guard lock(mutex);
  const auto iterator = exports.find(export_id);
  return iterator == exports.end() ? nullptr : iterator->second.get();
}

FileServer::FileServer(Transport& transport, FileSystem& file_system, const Clock& clock,
                       ExecutorFactory& executor_factory)
    : state_(new State{.transport = transport,
                       .file_system = file_system,
                       .clock = clock,
                       .server_id = ComputeChecksum(
                           fmt::format("{} {}", clock.GetWallTime().time_since_epoch().count(),
                                       clock.GetMonotonicTime().time_since_epoch().count())),
                       .executor = executor_factory.CreateExecutor("file-server")}) {
  State* const state = state_.get();
  transport.SetRpcHandler(kReadFileMethod, [state](std::string request, RpcCallback respond) {
    state->executor->Post(
        [state, request = std::move(request), respond = std::move(respond)]() mutable {
          respond(state->HandleRequest(request));
        });
  });
}

FileServer::~FileServer() { state_->transport.SetRpcHandler(kReadFileMethod, nullptr); }

Result<std::string> FileServer::ExportDirectory(const std::string& directory, Duration idle_timeout,
                                                Task release) {
  FileSystem& file_system = state_->file_system;
  wire::FileManifest manifest;
  manifest.set_format_version(kReplicationFormatVersion);
  manifest.set_server_id(state_->server_id);
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(directory));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                     file_system.OpenFile(JoinPath(directory, name), OpenMode::kReadOnly));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSizeBytes());
    wire::FileManifest::File& description = *manifest.add_files();
    description.set_name(name);
    description.set_size_bytes(size_bytes);
    std::string tail(std::min<uint64_t>(size_bytes, 4096), '\0');
    RETURN_IF_ERROR(file->Read(size_bytes - tail.size(), tail).GetStatus());
    description.set_tail_checksum(ComputeChecksum(tail));
  }
  const std::lock_guard lock(state_->mutex);
  manifest.set_export_id(++state_->last_export_id);
  state_->exports[manifest.export_id()] = std::make_unique<State::Export>(State::Export{
      directory, manifest, idle_timeout, state_->clock.GetMonotonicTime(), std::move(release)});
  state_->ScheduleExpiry(manifest.export_id(), idle_timeout);
  return manifest.SerializeAsString();
}

}  // namespace tallydb

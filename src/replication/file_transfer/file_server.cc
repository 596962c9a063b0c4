#include <absl/container/btree_map.h>

#include <mutex>
#include <utility>

#include "base/checksum.h"
#include "base/coding.h"
#include "base/file_set.h"
#include "base/scram.h"
#include "replication/file_transfer/file_transfer.h"
#include "replication/wire_format.h"

namespace tallydb {

Result<uint64_t> ComputeTailChecksum(FileSystem& file_system, const std::string& path,
                                     uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                   file_system.OpenFile(path, OpenMode::kReadOnly));
  const size_t tail_size_bytes = std::min<uint64_t>(size_bytes, 4096);
  std::string tail(tail_size_bytes + 1, '\0');  // The additional byte reveals a longer file.
  ASSIGN_OR_RETURN(const size_t read_bytes, file->Read(size_bytes - tail_size_bytes, tail));
  if (read_bytes == tail_size_bytes) return ComputeChecksum({tail.data(), read_bytes});
  return MakeError(StatusCode::kDataCorrupted, "file {} does not have the expected {} bytes", path,
                   size_bytes);
}

struct FileServer::State {
  struct Export {
    std::string directory;
    wire::FileManifest manifest;
    Duration idle_timeout;
    MonotonicTime last_read_time;
    Task release;
    bool removes_copied_files = false;
    std::function<Status()> check_can_continue;
    uint32_t removed_file_count = 0;
    // The last read, which serves the small requests that follow it.
    DirectReader reader;
    uint32_t read_file_index = 0;
    uint64_t read_offset = 0;
    std::string_view read_bytes;
  };

  Result<std::string> HandleRequest(std::string_view encoded_request);
  Result<std::string> ReadChunk(Export& exported, const std::string& name,
                                const wire::ReadFileRequest& request);
  void ReportSuspectFile(const std::string& name) const {
    if (handle_suspect_file) handle_suspect_file(name);
  }
  void ScheduleExpiry(uint64_t export_id, Duration delay);
  void ReleaseExport(uint64_t export_id);
  // The result stays valid on `executor`, which alone removes exports.
  Export* FindExport(uint64_t export_id);

  Transport& transport;
  FileSystem& file_system;
  const Clock& clock;
  const uint64_t server_id;
  const std::function<void(const std::string&)> handle_suspect_file;
  std::mutex mutex;  // Guards `exports`.
  absl::btree_map<uint64_t, std::unique_ptr<Export>> exports;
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
  if (request.file_index() >= static_cast<uint32_t>(exported->manifest.files_size())) {
    return MakeError(StatusCode::kProtocolViolation, "export {} has no file_index={}",
                     request.export_id(), request.file_index());
  }
  const std::string& name = exported->manifest.files(static_cast<int>(request.file_index())).name();
  if (request.reports_damage()) ReportSuspectFile(name);
  if (request.releases_export()) {
    ReleaseExport(request.export_id());
    return std::string();
  }
  if (Status status =
          exported->check_can_continue ? exported->check_can_continue() : MakeOkStatus();
      !status.IsOk()) {
    ReleaseExport(request.export_id());
    return status;
  }
  exported->last_read_time = clock.GetMonotonicTime();
  if (request.file_index() < exported->removed_file_count) {  // A delayed duplicate.
    return MakeError(StatusCode::kUndefinedObject, "file \"{}\" was already copied", name);
  }
  while (exported->removes_copied_files &&
         exported->removed_file_count <
             std::min(request.first_needed_file_index(), request.file_index())) {
    const int file_index = static_cast<int>(exported->removed_file_count++);
    // After a failure, `release` removes the file.
    std::ignore = file_system.RemoveGradually(
        JoinPath(exported->directory, exported->manifest.files(file_index).name()));
  }
  Result<std::string> chunk = ReadChunk(*exported, name, request);
  if (!chunk.IsOk() || chunk->size() != request.size_bytes()) ReportSuspectFile(name);
  return chunk;
}

// A copy through the page cache would evict every row that this node reads.
Result<std::string> FileServer::State::ReadChunk(Export& exported, const std::string& name,
                                                 const wire::ReadFileRequest& request) {
  const bool is_buffered =
      request.file_index() == exported.read_file_index &&
      request.offset() >= exported.read_offset &&
      request.offset() - exported.read_offset < exported.read_bytes.size() &&
      request.offset() - exported.read_offset + request.size_bytes() <= exported.read_bytes.size();
  if (!is_buffered) {
    exported.read_bytes = {};
    exported.read_file_index = request.file_index();
    exported.read_offset = request.offset();
    ASSIGN_OR_RETURN(
        const std::unique_ptr<File> file,
        file_system.OpenFile(JoinPath(exported.directory, name), OpenMode::kDirectReadOnly));
    ASSIGN_OR_RETURN(exported.read_bytes,
                     exported.reader.ReadRange(*file, request.offset(), kFileChunkSizeBytes));
  }
  return std::string(
      exported.read_bytes.substr(request.offset() - exported.read_offset, request.size_bytes()));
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
                       ExecutorFactory& executor_factory,
                       std::function<void(const std::string&)> handle_suspect_file)
    : state_(new State{.transport = transport,
                       .file_system = file_system,
                       .clock = clock,
                       .server_id = ComputeChecksum(
                           fmt::format("{} {}", clock.GetWallTime().time_since_epoch().count(),
                                       clock.GetMonotonicTime().time_since_epoch().count())),
                       .handle_suspect_file = std::move(handle_suspect_file),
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
                                                Task release, bool removes_copied_files,
                                                std::function<Status()> check_can_continue) {
  FileSystem& file_system = state_->file_system;
  wire::FileManifest manifest;
  manifest.set_format_version(kReplicationFormatVersion);
  manifest.set_server_id(state_->server_id);
  const std::string record_path = JoinPath(directory, kFileSetRecordName);
  ASSIGN_OR_RETURN(const std::string record, ReadWholeFile(file_system, record_path));
  ASSIGN_OR_RETURN(std::optional<FileSet> set, ReadFileSet(file_system, record_path));
  if (!set) return MakeSystemError(ENOENT, "open", record_path);
  set->members.push_back({std::string(kFileSetRecordName), record.size(), ComputeChecksum(record)});
  for (const FileSetMember& member : set->members) {
    const Result<uint64_t> tail_checksum =
        ComputeTailChecksum(file_system, JoinPath(directory, member.name), member.size_bytes);
    if (!tail_checksum.IsOk()) {
      state_->ReportSuspectFile(member.name);
      return tail_checksum.GetStatus();
    }
    wire::FileManifest::File& description = *manifest.add_files();
    description.set_name(member.name);
    description.set_size_bytes(member.size_bytes);
    description.set_tail_checksum(*tail_checksum);
    if (member.checksum) description.set_checksum(*member.checksum);
  }

  // A holder of reader credentials must not guess, and then release, the export of another caller.
  // The top bit gives the id a constant encoded size, which keeps the simulator deterministic.
  manifest.set_export_id(LoadBigEndian<uint64_t>(GenerateRandomBytes(sizeof(uint64_t)).data()) |
                         uint64_t{1} << 63);
  const std::lock_guard lock(state_->mutex);
  state_->exports[manifest.export_id()] = std::make_unique<State::Export>(
      State::Export{directory, manifest, idle_timeout, state_->clock.GetMonotonicTime(),
                    std::move(release), removes_copied_files, std::move(check_can_continue)});
  state_->ScheduleExpiry(manifest.export_id(), idle_timeout);
  return manifest.SerializeAsString();
}

}  // namespace tallydb

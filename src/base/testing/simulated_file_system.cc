#include "base/testing/simulated_file_system.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <mutex>
#include <random>

namespace tallydb {
// Not anonymous, because these types are fields of SimulatedFileSystem::State.
inline namespace simulated_files {

struct Inode;
using InodePointer = std::shared_ptr<Inode>;
using DirectoryEntries = std::map<std::string, InodePointer, std::less<>>;

struct FileChange {
  uint64_t offset = 0;  // The new size, for a truncation.
  std::string bytes;
  bool is_truncation = false;
};

struct Inode {
  bool is_directory = false;
  std::string content;
  std::string durable_content;
  std::vector<FileChange> unsynced_changes;
  DirectoryEntries entries;
  DirectoryEntries durable_entries;
};

struct Link {
  InodePointer directory;  // Null if the operation has no such side.
  std::string name;
};

// A creation (only `to`), a removal (only `from`) or a rename.
struct DirectoryChange {
  Link from;
  Link to;
  InodePointer inode;

  bool HasSource(DirectoryEntries Inode::*entries) const {
    const DirectoryEntries& source_entries = (*from.directory).*entries;
    const auto found = source_entries.find(from.name);
    return found != source_entries.end() && found->second == inode;
  }
  void ApplyTo(DirectoryEntries Inode::*entries) const {
    if (from.directory && HasSource(entries)) ((*from.directory).*entries).erase(from.name);
    if (to.directory) ((*to.directory).*entries)[to.name] = inode;
  }
};

void WriteBytes(std::string& content, uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return;
  content.resize(std::max<uint64_t>(content.size(), offset + bytes.size()));
  std::ranges::copy(bytes, content.begin() + offset);
}

void ApplyFileChange(std::string& content, const FileChange& change) {
  if (change.is_truncation) content.resize(change.offset);
  WriteBytes(content, change.offset, change.bytes);
}

void KeepRandomSectors(std::string& content, const FileChange& change, std::mt19937_64& random) {
  for (size_t begin = 0; begin < change.bytes.size();) {
    const size_t size_bytes = kSectorSizeBytes - (change.offset + begin) % kSectorSizeBytes;
    if (random() % 4 != 0) {
      WriteBytes(content, change.offset + begin,
                 std::string_view(change.bytes).substr(begin, size_bytes));
    }
    begin += size_bytes;
  }
}

void RevertToDurableState(Inode& inode, PowerLossMode mode, std::mt19937_64& random) {
  for (const FileChange& change : inode.unsynced_changes) {
    if (mode == PowerLossMode::kDropUnsynced) break;
    const uint64_t outcome = random() % 3;
    if (outcome == 1) ApplyFileChange(inode.durable_content, change);
    if (outcome == 2) KeepRandomSectors(inode.durable_content, change, random);
  }
  inode.unsynced_changes.clear();
  inode.content = inode.durable_content;
  inode.entries = inode.durable_entries;
  for (const auto& [name, child] : inode.entries) RevertToDurableState(*child, mode, random);
}

InodePointer CloneInode(const Inode& source) {
  auto copy = std::make_shared<Inode>(Inode{source.is_directory, source.content, source.content});
  for (const auto& [name, child] : source.entries) copy->entries[name] = CloneInode(*child);
  copy->durable_entries = copy->entries;
  return copy;
}

}  // namespace simulated_files

struct SimulatedFileSystem::State {
  Status InjectFault(FileOperation operation, const std::string& path) const {
    const int error_number = injector ? injector(operation, path) : 0;
    if (error_number == 0) return MakeOkStatus();
    // IsReadError recognizes the operation name "read".
    return MakeSystemError(error_number, operation == FileOperation::kRead ? "read" : "access",
                           path);
  }

  InodePointer FindInode(const std::string& path) const {
    InodePointer inode = root;
    for (const absl::string_view name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
      const auto found = inode->entries.find(std::string_view(name.data(), name.size()));
      if (found == inode->entries.end()) return nullptr;
      inode = found->second;
    }
    return inode;
  }

  Result<InodePointer> GetInode(const std::string& path) const {
    InodePointer inode = FindInode(path);
    if (!inode) return MakeSystemError(ENOENT, "open", path);
    return inode;
  }

  Result<Link> GetLink(const std::string& path) const {
    const size_t separator_index = path.rfind('/');
    ASSIGN_OR_RETURN(InodePointer directory, GetInode(path.substr(0, separator_index)));
    return Link{std::move(directory), path.substr(separator_index + 1)};
  }

  Status ChangeDirectory(const std::string& path, DirectoryChange change) {
    RETURN_IF_ERROR(InjectFault(FileOperation::kChangeDirectory, path));
    change.ApplyTo(&Inode::entries);
    unsynced_directory_changes.push_back(std::move(change));
    return MakeOkStatus();
  }

  Status CreateIfMissing(const std::string& path, bool is_directory) {
    if (FindInode(path)) return MakeOkStatus();
    ASSIGN_OR_RETURN(Link link, GetLink(path));
    return ChangeDirectory(
        path, {.to = std::move(link), .inode = std::make_shared<Inode>(Inode{is_directory})});
  }

  std::mutex mutex;
  std::mt19937_64 random;
  InodePointer root = std::make_shared<Inode>(Inode{.is_directory = true});
  std::vector<DirectoryChange> unsynced_directory_changes;
  FaultInjector injector;
  uint64_t power_loss_count = 0;
  DiskSpace space{.available_bytes = uint64_t{1} << 40, .total_bytes = uint64_t{1} << 40};
};

class SimulatedFileSystem::SimulatedFile final : public File {
 public:
  SimulatedFile(std::shared_ptr<State> state, InodePointer inode, std::string path, OpenMode mode)
      : state_(std::move(state)),
        inode_(std::move(inode)),
        path_(std::move(path)),
        mode_(mode),
        power_loss_count_(state_->power_loss_count) {}

  Result<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    const std::lock_guard lock(state_->mutex);
    RETURN_IF_ERROR(CheckIsValid());
    RETURN_IF_ERROR(state_->InjectFault(FileOperation::kRead, path_));
    if (offset >= inode_->content.size()) return 0;
    return inode_->content.copy(buffer.data(), buffer.size(), offset);
  }

  Status Write(uint64_t offset, std::string_view bytes) override {
    CHECK(mode_ != OpenMode::kDirect ||
              ((offset | bytes.size()) % kSectorSizeBytes == 0 &&
               reinterpret_cast<uintptr_t>(bytes.data()) % kDirectBufferAlignment == 0),
          "unaligned direct write: offset={}, size_bytes={}", offset, bytes.size());
    return ChangeContent({.offset = offset, .bytes = std::string(bytes)});
  }

  Status Truncate(uint64_t size_bytes) override {
    return ChangeContent({.offset = size_bytes, .is_truncation = true});
  }

  Status Sync() override {
    const std::lock_guard lock(state_->mutex);
    RETURN_IF_ERROR(CheckIsValid());
    Status status = state_->InjectFault(FileOperation::kSync, path_);
    for (const FileChange& change : inode_->unsynced_changes) {
      if (status.IsOk() || state_->random() % 2 == 0) {
        ApplyFileChange(inode_->durable_content, change);
      }
    }
    inode_->unsynced_changes.clear();
    return status;
  }

  Result<uint64_t> GetSizeBytes() override {
    const std::lock_guard lock(state_->mutex);
    RETURN_IF_ERROR(CheckIsValid());
    return inode_->content.size();
  }

 private:
  Status CheckIsValid() const {
    if (power_loss_count_ == state_->power_loss_count) return MakeOkStatus();
    return MakeError(StatusCode::kIoError, "{} was opened before a power loss", path_);
  }

  Status ChangeContent(FileChange change) {
    const std::lock_guard lock(state_->mutex);
    RETURN_IF_ERROR(CheckIsValid());
    if (mode_ == OpenMode::kReadOnly) return MakeSystemError(EBADF, "write", path_);
    Status status = state_->InjectFault(FileOperation::kWrite, path_);
    if (!status.IsOk()) {
      if (change.is_truncation) return status;
      const size_t sector_count = state_->random() % (change.bytes.size() / kSectorSizeBytes + 1);
      change.bytes.resize(sector_count * kSectorSizeBytes);
    }
    ApplyFileChange(inode_->content, change);
    inode_->unsynced_changes.push_back(std::move(change));
    return status;
  }

  const std::shared_ptr<State> state_;
  const InodePointer inode_;
  const std::string path_;
  const OpenMode mode_;
  const uint64_t power_loss_count_;
};

SimulatedFileSystem::SimulatedFileSystem(uint64_t seed) : state_(std::make_shared<State>()) {
  state_->random.seed(seed);
}

SimulatedFileSystem::~SimulatedFileSystem() = default;

void SimulatedFileSystem::SetFaultInjector(FaultInjector injector) {
  const std::lock_guard lock(state_->mutex);
  state_->injector = std::move(injector);
}

void SimulatedFileSystem::SetAvailableBytes(uint64_t available_bytes) {
  const std::lock_guard lock(state_->mutex);
  state_->space.available_bytes = available_bytes;
}

void SimulatedFileSystem::LosePower(PowerLossMode mode) {
  const std::lock_guard lock(state_->mutex);
  ++state_->power_loss_count;
  for (const DirectoryChange& change : state_->unsynced_directory_changes) {
    if (mode == PowerLossMode::kDropUnsynced || state_->random() % 3 == 0) continue;
    if (!change.from.directory || change.HasSource(&Inode::durable_entries)) {
      change.ApplyTo(&Inode::durable_entries);
    }
  }
  state_->unsynced_directory_changes.clear();
  RevertToDurableState(*state_->root, mode, state_->random);
}

std::unique_ptr<SimulatedFileSystem> SimulatedFileSystem::Clone(uint64_t seed) const {
  const std::lock_guard lock(state_->mutex);
  auto copy = std::make_unique<SimulatedFileSystem>(seed);
  copy->state_->root = CloneInode(*state_->root);
  return copy;
}

void SimulatedFileSystem::CorruptByte(const std::string& path, uint64_t offset) {
  const std::lock_guard lock(state_->mutex);
  const InodePointer inode = state_->FindInode(path);
  CHECK(inode && offset < inode->content.size(), "path={}, offset={}", path, offset);
  inode->content[offset] ^= 1;
  if (offset < inode->durable_content.size()) inode->durable_content[offset] ^= 1;
}

bool SimulatedFileSystem::HasUnsyncedContent(const std::string& path) const {
  const std::lock_guard lock(state_->mutex);
  const InodePointer inode = state_->FindInode(path);
  return inode && inode->content != inode->durable_content;
}

Result<std::unique_ptr<File>> SimulatedFileSystem::OpenFile(const std::string& path,
                                                            OpenMode mode) {
  const std::lock_guard lock(state_->mutex);
  RETURN_IF_ERROR(state_->InjectFault(FileOperation::kOpen, path));
  if (mode == OpenMode::kCreate) RETURN_IF_ERROR(state_->CreateIfMissing(path, false));
  ASSIGN_OR_RETURN(InodePointer inode, state_->GetInode(path));
  if (inode->is_directory) return MakeSystemError(EISDIR, "open", path);
  if (mode == OpenMode::kCreate && !inode->content.empty()) {
    inode->content.clear();
    inode->unsynced_changes.push_back({.is_truncation = true});
  }
  return std::make_unique<SimulatedFile>(state_, std::move(inode), path, mode);
}

Result<bool> SimulatedFileSystem::HasPath(const std::string& path) {
  const std::lock_guard lock(state_->mutex);
  return state_->FindInode(path) != nullptr;
}

Result<std::vector<std::string>> SimulatedFileSystem::ListDirectory(const std::string& path) {
  const std::lock_guard lock(state_->mutex);
  RETURN_IF_ERROR(state_->InjectFault(FileOperation::kRead, path));
  ASSIGN_OR_RETURN(const InodePointer directory, state_->GetInode(path));
  if (!directory->is_directory) return MakeSystemError(ENOTDIR, "list", path);
  std::vector<std::string> names;
  for (const auto& [name, child] : directory->entries) names.push_back(name);
  return names;
}

Status SimulatedFileSystem::CreateDirectory(const std::string& path) {
  const std::lock_guard lock(state_->mutex);
  return state_->CreateIfMissing(path, true);
}

Status SimulatedFileSystem::Rename(const std::string& from, const std::string& to) {
  const std::lock_guard lock(state_->mutex);
  DirectoryChange change;
  ASSIGN_OR_RETURN(change.inode, state_->GetInode(from));
  ASSIGN_OR_RETURN(change.from, state_->GetLink(from));
  ASSIGN_OR_RETURN(change.to, state_->GetLink(to));
  if (const InodePointer target = state_->FindInode(to); target && !target->entries.empty()) {
    return MakeSystemError(ENOTEMPTY, "rename", from);
  }
  return state_->ChangeDirectory(to, std::move(change));
}

Status SimulatedFileSystem::Remove(const std::string& path) {
  const std::lock_guard lock(state_->mutex);
  DirectoryChange change{.inode = state_->FindInode(path)};
  if (!change.inode) return MakeOkStatus();
  ASSIGN_OR_RETURN(change.from, state_->GetLink(path));
  // The removal of a directory is not atomic: a crash can leave a part of its content.
  for (const auto& [name, child] : DirectoryEntries(change.inode->entries)) {
    RETURN_IF_ERROR(state_->ChangeDirectory(path, {.from = {change.inode, name}, .inode = child}));
  }
  return state_->ChangeDirectory(path, std::move(change));
}

Status SimulatedFileSystem::SyncDirectory(const std::string& path) {
  const std::lock_guard lock(state_->mutex);
  RETURN_IF_ERROR(state_->InjectFault(FileOperation::kSyncDirectory, path));
  ASSIGN_OR_RETURN(const InodePointer directory, state_->GetInode(path));
  std::erase_if(state_->unsynced_directory_changes, [&](const DirectoryChange& change) {
    if (change.from.directory != directory && change.to.directory != directory) return false;
    change.ApplyTo(&Inode::durable_entries);
    return true;
  });
  return MakeOkStatus();
}

Result<DiskSpace> SimulatedFileSystem::GetDiskSpace(const std::string& /*path*/) {
  const std::lock_guard lock(state_->mutex);
  return state_->space;
}

}  // namespace tallydb

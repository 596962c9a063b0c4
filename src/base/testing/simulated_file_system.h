#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/file_system.h"

namespace tallydb {

enum class FileOperation : uint8_t {
  kOpen,
  kRead,
  kWrite,  // Also Truncate.
  kSync,
  kChangeDirectory,  // Create, rename or remove.
  kSyncDirectory,
};

enum class PowerLossMode : uint8_t {
  kDropUnsynced,
  // Keeps a seeded subset of the unsynced sectors, truncations and directory operations.
  kKeepRandomSubset,
};

// An in-memory file system that tracks what is durable. Paths are absolute; "/" exists.
// Deterministic for one seed and one order of calls. Thread-safe.
class SimulatedFileSystem final : public FileSystem {
 public:
  // Runs before each operation; returns an errno that fails it, or 0. To cut the power inside a
  // call of the code under test, fail every operation from some point on, then call LosePower.
  // A failed write stores a prefix of its bytes. A failed sync leaves the unsynced writes
  // readable, but no later sync makes them durable.
  using FaultInjector = std::function<int(FileOperation operation, const std::string& path)>;

  explicit SimulatedFileSystem(uint64_t seed = 0);
  ~SimulatedFileSystem() override;

  void SetFaultInjector(FaultInjector injector);
  void SetAvailableBytes(uint64_t available_bytes);  // Only changes the result of GetDiskSpace.
  // Files that were open before this call fail with kIoError afterwards.
  void LosePower(PowerLossMode mode = PowerLossMode::kKeepRandomSubset);
  // Returns an independent copy of the current content, all of it durable.
  std::unique_ptr<SimulatedFileSystem> Clone(uint64_t seed = 0) const;
  // Durably inverts one bit.
  void CorruptByte(const std::string& path, uint64_t offset);
  // True if the file at `path` exists and a power loss could change its content.
  bool HasUnsyncedContent(const std::string& path) const;

  Result<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override;
  Result<bool> HasPath(const std::string& path) override;
  Result<std::vector<std::string>> ListDirectory(const std::string& path) override;
  Status CreateDirectory(const std::string& path) override;
  Status Rename(const std::string& from, const std::string& to) override;
  Status Remove(const std::string& path) override;
  Status SyncDirectory(const std::string& path) override;
  Result<DiskSpace> GetDiskSpace(const std::string& path) override;

 private:
  struct State;
  class SimulatedFile;
  const std::shared_ptr<State> state_;
};

}  // namespace tallydb

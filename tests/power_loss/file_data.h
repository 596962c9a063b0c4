#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <random>
#include <string>
#include <string_view>
#include <vector>

namespace tallydb::power_loss {

// Decides which unsynced changes survive a power cut.
class SurvivalPolicy {
 public:
  // Nothing survives unless `keeps_random_subset`.
  SurvivalPolicy(bool keeps_random_subset, uint64_t seed)
      : keeps_random_subset_(keeps_random_subset), engine_(seed) {}

  // Returns which of `count` consecutive changes survive: none, all, a prefix or a random subset.
  std::vector<bool> ChooseSurvivors(size_t count);

 private:
  const bool keeps_random_subset_;
  std::mt19937_64 engine_;
};

// A sparse byte array. Copies share their pages until one of them writes.
class PagedBytes {
 public:
  static constexpr size_t kPageSizeBytes = 4096;

  uint64_t GetSize() const { return size_; }
  std::string Read(uint64_t offset, size_t size) const;
  void Write(uint64_t offset, std::string_view bytes);
  void Resize(uint64_t size);
  // Copies the pages of `source` that overlap the range and lie within both sizes.
  void SharePages(const PagedBytes& source, uint64_t offset, size_t size);

 private:
  using Page = std::array<char, kPageSizeBytes>;
  Page& GetMutablePage(size_t page_index);

  std::vector<std::shared_ptr<Page>> pages_;  // Null is a page of zeros.
  uint64_t size_ = 0;
};

// The content of a regular file: what readers see, and what the disk holds.
class FileData {
 public:
  static constexpr size_t kSectorSizeBytes = 512;

  uint64_t GetSize() const { return cached_.GetSize(); }
  std::string Read(uint64_t offset, size_t size) const { return cached_.Read(offset, size); }
  void Write(uint64_t offset, std::string_view bytes);
  void Resize(uint64_t size);

  void Sync();
  // As Linux does after a failed sync: the unsynced writes stay readable until the next cut, but
  // no later sync persists them.
  void FailSync();
  // Each sector of each unsynced write, and each size change, survives or not by itself.
  void CutPower(SurvivalPolicy& policy);

 private:
  // A write, or a change of the size to `offset` if `bytes` is empty.
  struct Change {
    uint64_t offset;
    std::string bytes;
  };

  PagedBytes cached_;
  PagedBytes durable_;
  std::vector<Change> unsynced_changes_;
};

}  // namespace tallydb::power_loss

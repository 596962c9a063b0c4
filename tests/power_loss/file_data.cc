#include "power_loss/file_data.h"

#include <algorithm>
#include <cstring>

namespace tallydb::power_loss {
namespace {

// Calls visit(offset, size) for the parts of a range, split at multiples of `block_size`.
void VisitBlocks(uint64_t offset, size_t size, size_t block_size, const auto& visit) {
  for (const uint64_t end = offset + size; offset < end;) {
    const size_t part_size = std::min(block_size - offset % block_size, end - offset);
    visit(offset, part_size);
    offset += part_size;
  }
}

}  // namespace

std::vector<bool> SurvivalPolicy::ChooseSurvivors(size_t count) {
  std::vector<bool> survivors(count, false);
  if (!keeps_random_subset_ || count == 0) return survivors;
  switch (engine_() % 5) {
    case 0:
      break;
    case 1:
      survivors.flip();
      break;
    case 2:
      std::fill_n(survivors.begin(), engine_() % (count + 1), true);
      break;
    case 3:  // A single hole.
      survivors.flip();
      survivors[engine_() % count] = false;
      break;
    default:
      std::generate(survivors.begin(), survivors.end(), [&] { return engine_() % 2 == 0; });
  }
  return survivors;
}

std::string PagedBytes::Read(uint64_t offset, size_t size) const {
  std::string bytes(offset < size_ ? std::min(size, size_ - offset) : 0, '\0');
  VisitBlocks(offset, bytes.size(), kPageSizeBytes, [&](uint64_t part_offset, size_t part_size) {
    if (const std::shared_ptr<Page>& page = pages_[part_offset / kPageSizeBytes]) {
      std::memcpy(&bytes[part_offset - offset], &(*page)[part_offset % kPageSizeBytes], part_size);
    }
  });
  return bytes;
}

void PagedBytes::Write(uint64_t offset, std::string_view bytes) {
  Resize(std::max(size_, offset + bytes.size()));
  VisitBlocks(offset, bytes.size(), kPageSizeBytes, [&](uint64_t part_offset, size_t part_size) {
    Page& page = GetMutablePage(part_offset / kPageSizeBytes);
    std::memcpy(&page[part_offset % kPageSizeBytes], &bytes[part_offset - offset], part_size);
  });
}

void PagedBytes::Resize(uint64_t size) {
  pages_.resize((size + kPageSizeBytes - 1) / kPageSizeBytes);
  if (size < size_ && size % kPageSizeBytes != 0) {
    Page& page = GetMutablePage(pages_.size() - 1);
    std::fill(page.begin() + size % kPageSizeBytes, page.end(), '\0');
  }
  size_ = size;
}

void PagedBytes::SharePages(const PagedBytes& source, uint64_t offset, size_t size) {
  VisitBlocks(offset, size, kPageSizeBytes, [&](uint64_t part_offset, size_t) {
    const size_t index = part_offset / kPageSizeBytes;
    if (index < std::min(pages_.size(), source.pages_.size())) pages_[index] = source.pages_[index];
  });
}

PagedBytes::Page& PagedBytes::GetMutablePage(size_t page_index) {
  std::shared_ptr<Page>& page = pages_[page_index];
  if (page.use_count() != 1) page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
  return *page;
}

void FileData::Write(uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return;
  cached_.Write(offset, bytes);
  unsynced_changes_.push_back({offset, std::string(bytes)});
}

void FileData::Resize(uint64_t size) {
  cached_.Resize(size);
  unsynced_changes_.push_back({size, ""});
}

void FileData::Sync() {
  for (const Change& change : unsynced_changes_) {
    if (change.bytes.empty()) durable_.Resize(change.offset);
  }
  durable_.Resize(cached_.GetSize());
  for (const Change& change : unsynced_changes_) {
    durable_.SharePages(cached_, change.offset, change.bytes.size());
  }
  unsynced_changes_.clear();
}

void FileData::FailSync() {
  std::erase_if(unsynced_changes_, [](const Change& change) { return !change.bytes.empty(); });
}

void FileData::CutPower(SurvivalPolicy& policy) {
  std::vector<std::pair<uint64_t, std::string_view>> parts;
  for (const Change& change : unsynced_changes_) {
    if (change.bytes.empty()) parts.emplace_back(change.offset, "");
    VisitBlocks(change.offset, change.bytes.size(), kSectorSizeBytes,
                [&](uint64_t offset, size_t size) {
                  parts.emplace_back(
                      offset, std::string_view(change.bytes).substr(offset - change.offset, size));
                });
  }
  const std::vector<bool> survivors = policy.ChooseSurvivors(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    if (!survivors[index]) continue;
    const auto [offset, bytes] = parts[index];
    bytes.empty() ? durable_.Resize(offset) : durable_.Write(offset, bytes);
  }
  unsynced_changes_.clear();
  cached_ = durable_;
}

}  // namespace tallydb::power_loss

#include "transaction/writes/memory_table.h"

#include <algorithm>

#include "base/fiber.h"

namespace tallydb {
namespace {

constexpr size_t kNodeOverheadBytes = sizeof(Write) + 40;

// Precedes every write of `key` whose number is below `write_limit`.
Write MakeSearchWrite(std::string_view key, uint64_t write_limit = UINT64_MAX) {
  return {{.key = key}, write_limit - 1};
}

}  // namespace

class MemoryTable::TreeIterator final : public WriteIterator {
 public:
  TreeIterator(std::shared_ptr<MemoryTable> table, const Write& boundary, bool is_forward)
      : table_(std::move(table)),
        position_(table_->tree_->lower_bound(boundary)),
        is_forward_(is_forward) {}

  Result<const Write*> ReadWrite() override {
    if (is_forward_) return position_ == table_->tree_->end() ? nullptr : &*position_++;
    return position_ == table_->tree_->begin() ? nullptr : &*--position_;
  }

 private:
  const std::shared_ptr<MemoryTable> table_;
  std::pmr::set<Write>::const_iterator position_;
  const bool is_forward_;
};

class MemoryTable::ListIterator final : public WriteIterator {
 public:
  ListIterator(std::shared_ptr<const std::deque<Write>> writes, const Write& boundary,
               bool is_forward)
      : writes_(std::move(writes)),
        index_(std::lower_bound(writes_->begin(), writes_->end(), boundary) - writes_->begin()),
        end_index_(writes_->size()),
        is_forward_(is_forward) {}

  Result<const Write*> ReadWrite() override {
    if (is_forward_) return index_ == end_index_ ? nullptr : &(*writes_)[index_++];
    return index_ == 0 ? nullptr : &(*writes_)[--index_];
  }

 private:
  const std::shared_ptr<const std::deque<Write>> writes_;
  size_t index_;
  const size_t end_index_;
  const bool is_forward_;
};

void MemoryTable::Clear() {
  arena_.release();
  tree_ = std::pmr::polymorphic_allocator<>(&arena_).new_object<std::pmr::set<Write>>();
  lists_.clear();
  size_bytes_ = 0;
}

Write MemoryTable::CopyWrite(const Write& write) {
  size_bytes_ += write.mutation.key.size() + write.mutation.value.size() + kNodeOverheadBytes;
  return {CopyMutation(write.mutation, arena_), write.number};
}

void MemoryTable::AppendWrite(const Write& write) {
  Lists& lists = lists_[GetKeyspace(write.mutation.key)];
  const bool is_ascending = lists.sorted.empty() || lists.sorted.back() < write;
  (is_ascending ? lists.sorted : lists.unordered).push_back(CopyWrite(write));
}

void MemoryTable::MoveToTree(std::deque<Write>& writes) {
  for (; !writes.empty(); writes.pop_front()) {
    tree_->insert(tree_->end(), writes.front());
    if (writes.size() % 64 == 0) YieldIfTimeSliceExpired();
  }
}

const Write* MemoryTable::FindWrite(std::string_view key, uint64_t write_limit,
                                    absl::FunctionRef<bool(uint64_t)> is_discarded) {
  const auto find_visible = [&](auto write, auto end) -> const Write* {
    for (; write != end && write->mutation.key == key; ++write) {
      if (!is_discarded(write->number)) return &*write;
    }
    return nullptr;
  };
  const Write boundary = MakeSearchWrite(key, write_limit);
  const Write* listed = nullptr;
  if (const auto entry = lists_.find(GetKeyspace(key)); entry != lists_.end()) {
    auto& [sorted, unordered] = entry->second;
    MoveToTree(unordered);
    listed = find_visible(std::lower_bound(sorted.begin(), sorted.end(), boundary), sorted.end());
  }
  const Write* inserted = find_visible(tree_->lower_bound(boundary), tree_->end());
  return listed && (!inserted || listed->number > inserted->number) ? listed : inserted;
}

void MemoryTable::AddSources(const std::shared_ptr<MemoryTable>& table, const KeyRange& range,
                             ScanDirection direction, WriteMerger& merger) {
  const bool is_forward = direction == ScanDirection::kForward;
  const Write boundary = MakeSearchWrite(is_forward ? range.begin : range.end);
  auto entry = range.begin.size() < kKeyspacePrefixSizeBytes
                   ? table->lists_.begin()
                   : table->lists_.lower_bound(GetKeyspace(range.begin));
  for (; entry != table->lists_.end() && MakeKey(entry->first) < range.end; ++entry) {
    table->MoveToTree(entry->second.unordered);
    merger.AddSource(std::make_unique<ListIterator>(
        std::shared_ptr<const std::deque<Write>>(table, &entry->second.sorted), boundary,
        is_forward));
  }
  merger.AddSource(std::make_unique<TreeIterator>(table, boundary, is_forward));
}

void MemoryTable::SortLists() {
  for (auto& [keyspace, lists] : lists_) {
    if (lists.unordered.empty()) continue;
    std::vector<WriteReference> writes(lists.sorted.begin(), lists.sorted.end());
    for (const Write& write : lists.unordered) writes.emplace_back(write);
    SortWrites(writes);
    Lists sorted_lists;
    for (const WriteReference& reference : writes) sorted_lists.sorted.push_back(*reference.write);
    lists = std::move(sorted_lists);
  }
}

size_t MemoryTable::CountUnorderedWrites() const {
  size_t write_count = 0;
  for (const auto& [keyspace, lists] : lists_) write_count += lists.unordered.size();
  return write_count;
}

std::map<KeyspaceId, std::vector<WriteReference>> MemoryTable::ListWrites() const {
  std::map<KeyspaceId, std::vector<WriteReference>> writes;
  for (const Write& write : *tree_) writes[GetKeyspace(write.mutation.key)].emplace_back(write);
  for (const auto& [keyspace, lists] : lists_) {
    std::vector<WriteReference>& references = writes[keyspace];
    references.reserve(references.size() + lists.sorted.size() + lists.unordered.size());
    for (const Write& write : lists.sorted) references.emplace_back(write);
    for (const Write& write : lists.unordered) references.emplace_back(write);
  }
  return writes;
}

}  // namespace tallydb

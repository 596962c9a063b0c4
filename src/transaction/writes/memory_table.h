#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <memory>
#include <memory_resource>
#include <set>
#include <vector>

#include "transaction/writes/write_merger.h"

namespace tallydb {

// The writes of a WriteSet that are in memory. A short transaction keeps them in a tree. A long one
// appends them to two lists for each keyspace: one for ascending keys, and one for the others,
// which enter the tree only if that keyspace is read.
class MemoryTable {
 public:
  MemoryTable() { Clear(); }

  size_t GetSizeBytes() const { return size_bytes_; }
  // Has every write until the first AppendWrite.
  const std::pmr::set<Write>& GetTree() const { return *tree_; }
  void Clear();

  // Both copy the key and the value.
  void InsertWrite(const Write& write) { tree_->insert(tree_->end(), CopyWrite(write)); }
  void AppendWrite(const Write& write);

  // FindWrite and AddSources can yield the fiber.
  // Returns the newest write of `key` below `write_limit` that `is_discarded` does not reject.
  const Write* FindWrite(std::string_view key, uint64_t write_limit,
                         absl::FunctionRef<bool(uint64_t number)> is_discarded);
  // Adds iterators that start at one end of `range`. They share `table`, and tolerate later writes.
  static void AddSources(const std::shared_ptr<MemoryTable>& table, const KeyRange& range,
                         ScanDirection direction, WriteMerger& merger);

  // Makes AddSources cheap. Requires that no iterator exists. Can compute for long.
  void SortLists();
  size_t CountUnorderedWrites() const;
  // Returns every write, by keyspace, in no particular order.
  std::map<KeyspaceId, std::vector<WriteReference>> ListWrites() const;

 private:
  class TreeIterator;
  class ListIterator;
  struct Lists {
    std::deque<Write> sorted;
    std::deque<Write> unordered;
  };

  Write CopyWrite(const Write& write);
  void MoveToTree(std::deque<Write>& writes);

  alignas(16) char initial_buffer_[3072];
  std::pmr::monotonic_buffer_resource arena_{initial_buffer_, sizeof(initial_buffer_)};
  std::pmr::set<Write>* tree_ = nullptr;  // In the arena, so Clear does not visit its nodes.
  std::map<KeyspaceId, Lists> lists_;
  size_t size_bytes_ = 0;
};

}  // namespace tallydb

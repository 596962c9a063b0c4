#pragma once

#include <array>
#include <atomic>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <span>
#include <string_view>

#include "engine/rocks/bump_allocator.h"

namespace tallydb::rocks {

// Returns the internal key of a memtable entry: the user key, then eight little-endian bytes of
// sequence number and type. The entry starts with that key's size as a varint.
std::string_view GetInternalKey(const char* entry);

inline constexpr size_t kTrailerSizeBytes = 8;
inline std::string_view GetUserKey(std::string_view internal_key) {
  return {internal_key.data(), internal_key.size() - kTrailerSizeBytes};
}
// Returns the sequence number times 256, plus the type.
inline uint64_t GetTrailer(std::string_view internal_key) {
  return boost::endian::load_little_u64(
      reinterpret_cast<const unsigned char*>(GetUserKey(internal_key).end()));
}

// The first 16 bytes of a user key as a number, padded with zeros.
using KeyPrefix = unsigned __int128;
KeyPrefix MakeKeyPrefix(std::string_view user_key);

// An insert-only B+tree of memtable entries, ordered by user key and then newest first. Nodes hold
// the first 16 bytes of each key, so a search rarely reads an entry, and costs about two cache
// misses where a skip list takes twenty. Thread-safe by optimistic lock coupling: a reader writes
// no shared memory, and restarts if the version of a node changes while it reads that node.
class EntryTree {
 public:
  static constexpr int kNodeCapacity = 31;
  static constexpr size_t kMaximumPrefetchCount = 16;
  struct Node;

  // A consistent copy of one leaf.
  struct LeafCopy {
    std::array<const char*, kNodeCapacity> entries;
    int entry_count = 0;
    const Node* next_leaf = nullptr;
  };

  EntryTree();

  // `entry` must outlive the tree, and no entry may have the same internal key.
  void Insert(const char* entry);
  // Brings the nodes on the paths to at most kMaximumPrefetchCount keys into the CPU cache. The
  // paths advance together, so their cache misses overlap.
  void PrefetchPaths(std::span<const KeyPrefix> prefixes) const;

  // Copies the leaf that has the last entry before `internal_key`, or else the first leaf, and
  // returns how many of its entries are before `internal_key`.
  int FindLeaf(std::string_view internal_key, LeafCopy& copy) const;
  // The same, but the copy can be empty, without a next leaf, if no entry from `internal_key` on
  // has its user key. That saves the cache miss on the next entry.
  int FindLeafOfUserKey(std::string_view internal_key, LeafCopy& copy) const;
  void CopyFirstLeaf(LeafCopy& copy) const;
  void CopyLastLeaf(LeafCopy& copy) const;
  // Replaces `copy` with copy.next_leaf, which must not be null. Can skip the entries that were
  // inserted after `copy` was made.
  static void CopyNextLeaf(LeafCopy& copy);

  // Returns the approximate number of entries before `internal_key`, from its path in the tree.
  double EstimateRank(std::string_view internal_key) const;

  size_t GetMemoryBytes() const { return allocator_.GetMappedBytes(); }

 private:
  struct SearchKey;

  Node* CreateNode(bool is_leaf);
  bool TryInsert(const SearchKey& key, const char* entry);
  void SplitNode(Node* parent, int child_index, Node& node);
  // Calls `read_leaf(leaf, index)` until the leaf has not changed during that call.
  template <typename IndexSelector, typename LeafReader>
  int DescendToLeaf(const IndexSelector& select_index, const LeafReader& read_leaf) const;

  BumpAllocator allocator_;
  std::atomic<Node*> root_;
  alignas(64) std::atomic<size_t> leaf_count_ = 1;  // Every search reads the cache line of root_.
};

}  // namespace tallydb::rocks

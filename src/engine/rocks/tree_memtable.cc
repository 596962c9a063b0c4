#include "engine/rocks/tree_memtable.h"

#include <algorithm>
#include <new>
#include <string>

#include "engine/rocks/bump_allocator.h"
#include "engine/rocks/entry_tree.h"

namespace tallydb::rocks {
namespace {

thread_local rocksdb::SequenceNumber thread_visible_sequence = 0;
thread_local std::span<const KeyPrefix> unprefetched_keys;
thread_local size_t prefetched_key_count = 0;  // Not yet inserted.

void PrefetchUpcomingKeys(const EntryTree& tree) {
  if (unprefetched_keys.empty()) return;
  if (prefetched_key_count == 0) {
    prefetched_key_count = std::min(unprefetched_keys.size(), EntryTree::kMaximumPrefetchCount);
    tree.PrefetchPaths(unprefetched_keys.first(prefetched_key_count));
    unprefetched_keys = unprefetched_keys.subspan(prefetched_key_count);
  }
  --prefetched_key_count;
}

class TreeIterator : public rocksdb::MemTableRep::Iterator {
 public:
  explicit TreeIterator(const EntryTree& tree) : tree_(tree) {}

  bool Valid() const override { return index_ >= 0 && index_ < leaf_.entry_count; }
  const char* key() const override { return leaf_.entries[index_]; }

  void Next() override {
    const char* const previous_entry = key();
    AdvanceEntry();
    if (visible_sequence_ == 0) return;
    const std::string_view previous_key = GetInternalKey(previous_entry);
    if (GetTrailer(previous_key) >> 8 <= visible_sequence_) SkipVersions(GetUserKey(previous_key));
  }

  void Prev() override {
    if (index_ == 0) index_ = tree_.FindLeaf(GetInternalKey(key()), leaf_);
    --index_;
  }

  void Seek(const rocksdb::Slice& internal_key, const char* /*entry*/) override {
    index_ = tree_.FindLeaf(internal_key.ToStringView(), leaf_);
    if (index_ == leaf_.entry_count) EnterNextLeaf();
  }

  void SeekForPrev(const rocksdb::Slice& internal_key, const char* /*entry*/) override {
    Seek(internal_key, nullptr);
    if (Valid() && GetInternalKey(key()) == internal_key.ToStringView()) return;
    index_ = tree_.FindLeaf(internal_key.ToStringView(), leaf_) - 1;
  }

  void SeekToFirst() override {
    tree_.CopyFirstLeaf(leaf_);
    index_ = 0;
  }

  void SeekToLast() override {
    tree_.CopyLastLeaf(leaf_);
    index_ = leaf_.entry_count - 1;
  }

 protected:
  // As Seek, but can end the iteration if the next entry has another user key.
  void SeekUserKey(std::string_view internal_key) {
    index_ = tree_.FindLeafOfUserKey(internal_key, leaf_);
    if (index_ == leaf_.entry_count) EnterNextLeaf();
  }

 private:
  void AdvanceEntry() {
    if (++index_ < leaf_.entry_count || !EnterNextLeaf()) return;
    // Entries lie in insertion order, so a scan would miss the cache on each of them.
    for (int index = 0; index < leaf_.entry_count; ++index) {
      __builtin_prefetch(leaf_.entries[index]);
      __builtin_prefetch(leaf_.entries[index] + 64);
    }
  }

  void SkipVersions(std::string_view user_key) {
    const auto is_version = [&](int index) {
      return GetUserKey(GetInternalKey(leaf_.entries[index])) == user_key;
    };
    if (!Valid() || !is_version(index_)) return;
    if (is_version(leaf_.entry_count - 1)) {
      // A zero trailer follows every version.
      Seek(std::string(user_key).append(kTrailerSizeBytes, '\0'), nullptr);
    } else {
      while (is_version(index_)) ++index_;
    }
  }

  bool EnterNextLeaf() {
    if (leaf_.next_leaf == nullptr) return false;
    EntryTree::CopyNextLeaf(leaf_);
    index_ = 0;
    return true;
  }

  const EntryTree& tree_;
  const rocksdb::SequenceNumber visible_sequence_ = thread_visible_sequence;
  EntryTree::LeafCopy leaf_;
  int index_ = 0;
};

// RocksDB destroys an iterator that it expects in its Arena, but does not free it, and Arena is not
// a public class. This iterator is on the heap; the thread's next destruction frees its memory.
class ArenaModeIterator final : public TreeIterator {
 public:
  using TreeIterator::TreeIterator;
  ~ArenaModeIterator() override {
    thread_local std::unique_ptr<void, MemoryDeleter> retired_memory;
    retired_memory.reset(this);
  }

 private:
  struct MemoryDeleter {
    void operator()(void* memory) const { ::operator delete(memory); }
  };
};

// MemTableRep::Get requests an iterator for each lookup and never deletes it. It cannot be
// overridden, because its key class is not public. Each thread therefore reuses one memory block.
class LookupIterator final : public TreeIterator {
 public:
  using TreeIterator::TreeIterator;
  void Seek(const rocksdb::Slice& internal_key, const char* /*entry*/) override {
    SeekUserKey(internal_key.ToStringView());
  }
  static void* operator new(size_t /*size_bytes*/) {
    alignas(LookupIterator) thread_local char memory[sizeof(LookupIterator)];
    return memory;
  }
  static void operator delete(void* /*memory*/) {}
};

class TreeMemtable final : public rocksdb::MemTableRep {
 public:
  using MemTableRep::MemTableRep;

  rocksdb::KeyHandle Allocate(const size_t size_bytes, char** buffer) override {
    return *buffer = entries_.Allocate(size_bytes);
  }
  void Insert(rocksdb::KeyHandle entry) override {
    PrefetchUpcomingKeys(tree_);
    tree_.Insert(static_cast<const char*>(entry));
  }
  void InsertConcurrently(rocksdb::KeyHandle entry) override { Insert(entry); }

  bool Contains(const char* entry) const override {
    TreeIterator iterator(tree_);
    iterator.Seek(GetInternalKey(entry), nullptr);
    return iterator.Valid() && GetInternalKey(iterator.key()) == GetInternalKey(entry);
  }

  uint64_t ApproximateNumEntries(const rocksdb::Slice& begin, const rocksdb::Slice& end) override {
    return static_cast<uint64_t>(std::max(
        0.0, tree_.EstimateRank(end.ToStringView()) - tree_.EstimateRank(begin.ToStringView())));
  }

  size_t ApproximateMemoryUsage() override {
    return entries_.GetMappedBytes() + tree_.GetMemoryBytes();
  }

  Iterator* GetIterator(rocksdb::Arena* arena) override {
    return arena == nullptr ? new TreeIterator(tree_) : new ArenaModeIterator(tree_);
  }

  // Without a prefix extractor, only MemTableRep::Get calls this.
  Iterator* GetDynamicPrefixIterator(rocksdb::Arena* /*arena*/) override {
    return new LookupIterator(tree_);
  }

 private:
  BumpAllocator entries_;
  EntryTree tree_;
};

class TreeMemtableFactory final : public rocksdb::MemTableRepFactory {
 public:
  using MemTableRepFactory::CreateMemTableRep;
  rocksdb::MemTableRep* CreateMemTableRep(const rocksdb::MemTableRep::KeyComparator& /*comparator*/,
                                          rocksdb::Allocator* allocator,
                                          const rocksdb::SliceTransform* /*prefix_extractor*/,
                                          rocksdb::Logger* /*logger*/) override {
    return new TreeMemtable(allocator);
  }
  const char* Name() const override { return "TreeMemtableFactory"; }
  bool IsInsertConcurrentlySupported() const override { return true; }
};

}  // namespace

std::shared_ptr<rocksdb::MemTableRepFactory> CreateTreeMemtableFactory() {
  return std::make_shared<TreeMemtableFactory>();
}

VisibleSequenceScope::VisibleSequenceScope(rocksdb::SequenceNumber sequence) {
  thread_visible_sequence = sequence;
}

VisibleSequenceScope::~VisibleSequenceScope() { thread_visible_sequence = 0; }

UpcomingKeysScope::UpcomingKeysScope(std::span<const KeyPrefix> prefixes) {
  unprefetched_keys = prefixes;
  prefetched_key_count = 0;
}

UpcomingKeysScope::~UpcomingKeysScope() { unprefetched_keys = {}; }

}  // namespace tallydb::rocks

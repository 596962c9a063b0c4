#include "engine/rocks/entry_tree.h"

#include <algorithm>
#include <new>
#include <thread>

#include "base/coding.h"

namespace tallydb::rocks {
namespace {

constexpr size_t kCacheLineSizeBytes = 64;
constexpr size_t kMaximumVarintSizeBytes = 5;

}  // namespace

// A field that readers load while a writer changes it; the node's version validates the result.
template <typename T>
class SharedField {
 public:
  T Load() const { return value_.load(std::memory_order_acquire); }
  void Store(T value) { value_.store(value, std::memory_order_release); }

 private:
  std::atomic<T> value_;
};

KeyPrefix MakeKeyPrefix(std::string_view user_key) {
  constexpr size_t kWordSizeBytes = sizeof(uint64_t);
  if (user_key.size() > kWordSizeBytes) {  // A load from a padded copy would stall.
    const size_t offset = std::min(user_key.size() - kWordSizeBytes, kWordSizeBytes);
    return KeyPrefix{LoadBigEndian<uint64_t>(user_key.data())} << 64 |
           LoadBigEndian<uint64_t>(user_key.data() + offset) << 8 * (kWordSizeBytes - offset);
  }
  char padded[kWordSizeBytes] = {};
  user_key.copy(padded, sizeof(padded));
  return KeyPrefix{LoadBigEndian<uint64_t>(padded)} << 64;
}

// Copies of a slot are not atomic, but `entry` always points to some entry.
struct Slot {
  KeyPrefix LoadPrefix() const { return KeyPrefix{prefix_high.Load()} << 64 | prefix_low.Load(); }
  void Store(KeyPrefix prefix, const char* new_entry) {
    prefix_high.Store(static_cast<uint64_t>(prefix >> 64));
    prefix_low.Store(static_cast<uint64_t>(prefix));
    entry.Store(new_entry);
  }
  void CopyFrom(const Slot& source) { Store(source.LoadPrefix(), source.entry.Load()); }

  SharedField<uint64_t> prefix_high;
  SharedField<uint64_t> prefix_low;
  SharedField<const char*> entry;
};

std::string_view GetInternalKey(const char* entry) {
  ByteReader reader({entry, kMaximumVarintSizeBytes});
  const uint64_t size_bytes = reader.ReadVarint();
  return {reader.GetRemaining().data(), size_bytes};
}

struct EntryTree::SearchKey {
  explicit SearchKey(std::string_view internal_key)
      : user_key(GetUserKey(internal_key)),
        trailer(GetTrailer(internal_key)),
        prefix(MakeKeyPrefix(user_key)) {}

  bool IsAfter(const Slot& slot) const {
    if (const KeyPrefix slot_prefix = slot.LoadPrefix(); slot_prefix != prefix)
      return prefix > slot_prefix;
    const std::string_view slot_key = GetInternalKey(slot.entry.Load());
    const int order = user_key.compare(GetUserKey(slot_key));
    return order != 0 ? order > 0 : trailer < GetTrailer(slot_key);
  }

  std::string_view user_key;
  uint64_t trailer;
  KeyPrefix prefix;
};

// In an inner node, slot i is the first entry under child i + 1.
struct alignas(kCacheLineSizeBytes) EntryTree::Node {
  using Children = std::array<SharedField<Node*>, kNodeCapacity + 1>;

  // Only an inner node has memory for its children.
  Children& GetChildren() { return *reinterpret_cast<Children*>(this + 1); }

  // The cache misses of all lines overlap, whereas those of a binary search do not.
  void Prefetch() const {
#pragma GCC unroll 16
    for (size_t offset = 0; offset < sizeof(Node); offset += kCacheLineSizeBytes) {
      __builtin_prefetch(reinterpret_cast<const char*>(this) + offset);
    }
  }

  uint64_t WaitUntilUnlocked() const {
    for (int attempt_count = 0;; ++attempt_count) {
      const uint64_t current = version.load(std::memory_order_acquire);
      if (current % 2 == 0) return current;
      if (attempt_count > 200) std::this_thread::yield();
    }
  }
  bool HasVersion(uint64_t expected) const {
    return version.load(std::memory_order_acquire) == expected;
  }
  bool TryLock(uint64_t expected) {
    return version.compare_exchange_strong(expected, expected + 1);
  }
  void Unlock() {
    version.store(version.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

  // Among the first `count` slots. It has no branch that depends on a key.
  int CountLowerPrefixes(KeyPrefix prefix, int count) const {
    static_assert(kNodeCapacity == 31);
    int index = 0;
#pragma GCC unroll 5
    for (int step = 16; step > 0; step /= 2) {
      const int last_index = index + step - 1;
      index += step & -(int{last_index < count} & int{slots[last_index].LoadPrefix() < prefix});
    }
    return index;
  }

  int CountSlotsBefore(const SearchKey& key) const {
    const int count = slot_count.Load();
    const int index = CountLowerPrefixes(key.prefix, count);
    if (index == count || slots[index].LoadPrefix() != key.prefix || !key.IsAfter(slots[index]))
      return index;
    // Not std::partition_point, whose precondition a concurrent writer can violate.
    int begin = index;
    for (int size = count - index; size > 1; size -= size / 2)
      begin += key.IsAfter(slots[begin + size / 2]) * (size / 2);
    return begin + 1;
  }

  // Requires the lock and a free slot.
  void InsertSlot(int index, KeyPrefix prefix, const char* entry) {
    const int count = slot_count.Load();
    for (int target = count; target > index; --target) slots[target].CopyFrom(slots[target - 1]);
    slots[index].Store(prefix, entry);
    slot_count.Store(count + 1);
  }

  void CopyTo(LeafCopy& copy) const {
    copy.entry_count = slot_count.Load();
    for (int index = 0; index < copy.entry_count; ++index) {
      copy.entries[index] = slots[index].entry.Load();
    }
    copy.next_leaf = next_leaf.Load();
  }

  std::atomic<uint64_t> version;  // Odd while a writer holds the lock.
  SharedField<int> slot_count;
  bool is_leaf;
  SharedField<Node*> next_leaf;
  std::array<Slot, kNodeCapacity> slots;
};

EntryTree::EntryTree() : root_(CreateNode(/*is_leaf=*/true)) {}

EntryTree::Node* EntryTree::CreateNode(bool is_leaf) {
  char* const memory = allocator_.Allocate(sizeof(Node) + (is_leaf ? 0 : sizeof(Node::Children)));
  if (!is_leaf) new (memory + sizeof(Node)) Node::Children;
  return new (memory) Node{.is_leaf = is_leaf};
}

// Requires the locks of `node`, which is full, and of `parent`, which is not. A null `parent` means
// that `node` is the root.
void EntryTree::SplitNode(Node* parent, int child_index, Node& node) {
  constexpr int kMiddleIndex = kNodeCapacity / 2;
  Node& sibling = *CreateNode(node.is_leaf);
  if (node.is_leaf) leaf_count_.fetch_add(1, std::memory_order_relaxed);
  const int first_moved_index = node.is_leaf ? kMiddleIndex : kMiddleIndex + 1;
  for (int index = first_moved_index; index < kNodeCapacity; ++index) {
    sibling.slots[index - first_moved_index].CopyFrom(node.slots[index]);
  }
  for (int index = first_moved_index; !node.is_leaf && index <= kNodeCapacity; ++index) {
    sibling.GetChildren()[index - first_moved_index].Store(node.GetChildren()[index].Load());
  }
  sibling.slot_count.Store(kNodeCapacity - first_moved_index);
  sibling.next_leaf.Store(node.next_leaf.Load());
  node.next_leaf.Store(&sibling);
  node.slot_count.Store(kMiddleIndex);

  Node& target = parent != nullptr ? *parent : *CreateNode(/*is_leaf=*/false);
  Node::Children& children = target.GetChildren();
  for (int index = target.slot_count.Load(); index > child_index; --index) {
    children[index + 1].Store(children[index].Load());
  }
  children[child_index].Store(&node);
  children[child_index + 1].Store(&sibling);
  const Slot& separator = node.slots[kMiddleIndex];
  target.InsertSlot(child_index, separator.LoadPrefix(), separator.entry.Load());
  if (parent == nullptr) root_.store(&target, std::memory_order_release);
}

// Splits full nodes on the way down, so a split never propagates upward.
bool EntryTree::TryInsert(const SearchKey& key, const char* entry) {
  Node* parent = nullptr;
  uint64_t parent_version = 0;
  int child_index = 0;
  for (Node* node = root_.load(std::memory_order_acquire);;) {
    const uint64_t version = node->WaitUntilUnlocked();
    if (parent != nullptr ? !parent->HasVersion(parent_version) : node != root_) return false;
    if (node->slot_count.Load() == kNodeCapacity) {
      if (parent != nullptr && !parent->TryLock(parent_version)) return false;
      if (node->TryLock(version)) {
        SplitNode(parent, child_index, *node);
        node->Unlock();
      }
      if (parent != nullptr) parent->Unlock();
      return false;
    }
    child_index = node->CountSlotsBefore(key);
    if (node->is_leaf) {
      if (!node->TryLock(version)) return false;
      node->InsertSlot(child_index, key.prefix, entry);
      node->Unlock();
      return true;
    }
    parent = node;
    parent_version = version;
    node = node->GetChildren()[child_index].Load();
    node->Prefetch();
  }
}

void EntryTree::Insert(const char* entry) {
  const SearchKey key(GetInternalKey(entry));
  while (!TryInsert(key, entry)) {
  }
}

void EntryTree::PrefetchPaths(std::span<const KeyPrefix> prefixes) const {
  struct Path {
    KeyPrefix prefix;
    Node* node;
  };
  std::array<Path, kMaximumPrefetchCount> storage;
  const std::span paths(storage.data(), prefixes.size());
  Node* const root = root_.load(std::memory_order_acquire);
  for (size_t index = 0; index < paths.size(); ++index) paths[index] = {prefixes[index], root};
  // No version is checked: a concurrent writer can only lead a path to another node of its level.
  for (bool is_at_leaves = paths.empty(); !is_at_leaves;) {
    is_at_leaves = paths.front().node->is_leaf;
    for (Path& path : paths) {
      const int index = path.node->CountLowerPrefixes(path.prefix, path.node->slot_count.Load());
      // A search reads the entry of a slot with an equal prefix.
      if (index < kNodeCapacity && path.node->slots[index].LoadPrefix() == path.prefix) {
        __builtin_prefetch(path.node->slots[index].entry.Load());
      }
      if (is_at_leaves) continue;
      path.node = path.node->GetChildren()[index].Load();
      if (&path == paths.data() || path.node != (&path - 1)->node) path.node->Prefetch();
    }
  }
}

template <typename IndexSelector, typename LeafReader>
int EntryTree::DescendToLeaf(const IndexSelector& select_index, const LeafReader& read_leaf) const {
  while (true) {
    Node* node = root_.load(std::memory_order_acquire);
    uint64_t version = node->WaitUntilUnlocked();
    if (node != root_) continue;
    while (true) {
      const int index = select_index(*node);
      if (node->is_leaf) {
        read_leaf(*node, index);
        if (node->HasVersion(version)) return index;
        break;
      }
      Node* const child = node->GetChildren()[index].Load();
      child->Prefetch();
      const uint64_t child_version = child->WaitUntilUnlocked();
      if (!node->HasVersion(version)) break;
      node = child;
      version = child_version;
    }
  }
}

int EntryTree::FindLeaf(std::string_view internal_key, LeafCopy& copy) const {
  const SearchKey key(internal_key);
  return DescendToLeaf([&key](const Node& node) { return node.CountSlotsBefore(key); },
                       [&copy](const Node& leaf, int /*index*/) { leaf.CopyTo(copy); });
}

int EntryTree::FindLeafOfUserKey(std::string_view internal_key, LeafCopy& copy) const {
  const SearchKey key(internal_key);
  const auto read_leaf = [&](const Node& leaf, int index) {
    if (index >= leaf.slot_count.Load() || leaf.slots[index].LoadPrefix() == key.prefix)
      return leaf.CopyTo(copy);
    copy.entry_count = 0;
    copy.next_leaf = nullptr;
  };
  const int index =
      DescendToLeaf([&key](const Node& node) { return node.CountSlotsBefore(key); }, read_leaf);
  return std::min(index, copy.entry_count);
}

double EntryTree::EstimateRank(std::string_view internal_key) const {
  // Ascending keys leave a leaf half full, and random keys about two thirds.
  constexpr double kMeanLeafEntryCount = kNodeCapacity * 0.58;
  const SearchKey key(internal_key);
  double preceding_fraction = 0;
  double subtree_fraction = 1;
  DescendToLeaf(
      [&](const Node& node) {
        if (&node == root_) {  // The descent has started again.
          preceding_fraction = 0;
          subtree_fraction = 1;
        }
        const int index = node.CountSlotsBefore(key);
        subtree_fraction /= node.slot_count.Load() + 1;
        preceding_fraction += subtree_fraction * index;
        return index;
      },
      [](const Node& /*leaf*/, int /*index*/) {});
  return preceding_fraction * static_cast<double>(leaf_count_) * kMeanLeafEntryCount;
}

void EntryTree::CopyFirstLeaf(LeafCopy& copy) const {
  DescendToLeaf([](const Node& /*node*/) { return 0; },
                [&copy](const Node& leaf, int /*index*/) { leaf.CopyTo(copy); });
}

void EntryTree::CopyLastLeaf(LeafCopy& copy) const {
  DescendToLeaf([](const Node& node) { return node.slot_count.Load(); },
                [&copy](const Node& leaf, int /*index*/) { leaf.CopyTo(copy); });
}

void EntryTree::CopyNextLeaf(LeafCopy& copy) {
  const Node& leaf = *copy.next_leaf;
  uint64_t version = 0;
  do {
    version = leaf.WaitUntilUnlocked();
    leaf.CopyTo(copy);
  } while (!leaf.HasVersion(version));
  if (copy.next_leaf != nullptr) copy.next_leaf->Prefetch();
}

}  // namespace tallydb::rocks

#include "engine/rocks/entry_tree.h"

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
  char padded[sizeof(KeyPrefix)] = {};
  user_key.copy(padded, sizeof(padded));
  return KeyPrefix{LoadBigEndian<uint64_t>(padded)} << 64 | LoadBigEndian<uint64_t>(padded + 8);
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
    const KeyPrefix slot_prefix = slot.LoadPrefix();
    if (slot_prefix != prefix) [[likely]] {
      return prefix > slot_prefix;
    }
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

  template <typename Key>
  int CountSlotsBefore(const Key& key) const {
    int begin = 0;
    int size = slot_count.Load();
    for (; size > 1; size -= size / 2) begin += key.IsAfter(slots[begin + size / 2]) * (size / 2);
    return begin + (size == 1 && key.IsAfter(slots[begin]));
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
    bool IsAfter(const Slot& slot) const { return prefix > slot.LoadPrefix(); }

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
      const int index = path.node->CountSlotsBefore(path);
      // A search reads the entry of a slot with an equal prefix.
      if (index < kNodeCapacity && path.node->slots[index].LoadPrefix() == path.prefix) {
        __builtin_prefetch(path.node->slots[index].entry.Load());
      }
      if (is_at_leaves) continue;
      path.node = path.node->GetChildren()[index].Load();
      path.node->Prefetch();
    }
  }
}

template <typename IndexSelector>
int EntryTree::DescendToLeaf(const IndexSelector& select_index, LeafCopy& copy) const {
  while (true) {
    Node* node = root_.load(std::memory_order_acquire);
    uint64_t version = node->WaitUntilUnlocked();
    if (node != root_) continue;
    while (true) {
      const int index = select_index(*node);
      if (node->is_leaf) {
        node->CopyTo(copy);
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
  return DescendToLeaf([&key](const Node& node) { return node.CountSlotsBefore(key); }, copy);
}

double EntryTree::EstimateRank(std::string_view internal_key) const {
  // Ascending keys leave a leaf half full, and random keys about two thirds.
  constexpr double kMeanLeafEntryCount = kNodeCapacity * 0.58;
  const SearchKey key(internal_key);
  double preceding_fraction = 0;
  double subtree_fraction = 1;
  LeafCopy leaf;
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
      leaf);
  return preceding_fraction * static_cast<double>(leaf_count_) * kMeanLeafEntryCount;
}

void EntryTree::CopyFirstLeaf(LeafCopy& copy) const {
  DescendToLeaf([](const Node& /*node*/) { return 0; }, copy);
}

void EntryTree::CopyLastLeaf(LeafCopy& copy) const {
  DescendToLeaf([](const Node& node) { return node.slot_count.Load(); }, copy);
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

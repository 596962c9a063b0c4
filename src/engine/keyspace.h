#pragma once

// The database is one ordered map of byte strings. Every key starts with a big-endian KeyspaceId.

#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/ids.h"

namespace tallydb {

inline constexpr size_t kKeyspacePrefixSizeBytes = sizeof(KeyspaceId);

// Local to each node: never replicated, never compared between nodes.
inline constexpr KeyspaceId kEngineMetadataKeyspace{0};
// gid -> prepare record of an external transaction.
inline constexpr KeyspaceId kPreparedKeyspace{1};
// gid -> outcome of an external transaction.
inline constexpr KeyspaceId kOutcomeKeyspace{2};
// The locks of spilled external transactions.
inline constexpr KeyspaceId kPreparedLocksKeyspace{3};
// Tables, indexes, sequence definitions and roles. A write changes ReadView::catalog_index.
inline constexpr KeyspaceId kCatalogKeyspace{4};
// Sequence values and identifier counters.
inline constexpr KeyspaceId kCounterKeyspace{5};
// Staging data of large transactions.
inline constexpr KeyspaceId kChunkKeyspace{6};
// Earlier definitions of tables, with which `log dump` decodes the rows of earlier entries.
inline constexpr KeyspaceId kTableHistoryKeyspace{7};
// The clock by which outcomes age, and the record of backups.
inline constexpr KeyspaceId kGroupStateKeyspace{8};
// Uptime and gid -> outcome: the rows of kOutcomeKeyspace in the order of their expiry.
inline constexpr KeyspaceId kOutcomeExpiryKeyspace{9};
// Transaction id -> the outcome of a transaction that had requested an id and has committed.
inline constexpr KeyspaceId kCommitOutcomeKeyspace{10};
// The ranges of transaction ids whose outcomes are all retained.
inline constexpr KeyspaceId kTransactionRangeKeyspace{11};
// The last owners and grants of dropped objects.
inline constexpr KeyspaceId kDroppedObjectKeyspace{12};
// Retention holds of the log, and replication slots.
inline constexpr KeyspaceId kLogConsumerKeyspace{13};
// Log position -> the earlier catalog rows of that commit, and the name of its change segments.
inline constexpr KeyspaceId kChangeHistoryKeyspace{14};
// The change lists of large transactions.
inline constexpr KeyspaceId kChangeSegmentKeyspace{15};
inline constexpr KeyspaceId kFirstUserKeyspace{16384};

inline void AppendKeyspacePrefix(std::string& key, KeyspaceId keyspace) {
  AppendBigEndian(key, ToInteger(keyspace));
}

inline std::string MakeKey(KeyspaceId keyspace, std::string_view suffix = {}) {
  std::string key;
  AppendKeyspacePrefix(key, keyspace);
  return key.append(suffix);
}

// Requires key.size() >= kKeyspacePrefixSizeBytes.
inline KeyspaceId GetKeyspace(std::string_view key) {
  return KeyspaceId{LoadBigEndian<uint32_t>(key.data())};
}

// The keys in [begin, end).
struct KeyRange {
  std::string begin;
  std::string end;

  bool Contains(std::string_view key) const { return key >= begin && key < end; }
};

// Returns the range of the keys that start with `prefix`, which must have a byte other than 0xFF.
inline KeyRange MakePrefixRange(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  ++end.back();
  return {std::string(prefix), std::move(end)};
}

inline KeyRange MakeKeyspaceRange(KeyspaceId keyspace) {
  return MakePrefixRange(MakeKey(keyspace));
}

enum class ScanDirection : uint8_t { kForward, kBackward };

}  // namespace tallydb

#pragma once

// The changes of a transaction that logical replication publishes, in execution order.
// src/sql/publication/README.md gives the formats.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/group_format.h"
#include "base/status.h"
#include "engine/keyspace.h"

namespace tallydb {

class StatementWaiter;
class WriteSet;

// The OID of pg_publication. A transaction that adds tables to a publication holds kShare on it,
// which conflicts with no other lock, and during which every write of a permanent table is listed.
inline constexpr uint32_t kPublicationBarrierLockId = 6104;

// The values are stored.
enum class ChangeType : uint8_t {
  kInsert = 1,
  kUpdate = 2,
  kDelete = 3,
  kTruncate = 4,  // `old_row` has the varint ids of the tables, and `new_row` pgoutput's options.
  kCatalog = 5,   // `new_row` is a mutation list of the definitions that later changes use.
};

// The values are stored in the place of a table id, and no table has one of them.
enum class ChangeListFlag : uint8_t {
  // The transaction has published a table whose changes an open prepare has not listed.
  kPassesIncompletePrepare = 1,
  kHasOrigin = 2,          // A subscription has applied the transaction.
  kOmitsReservations = 3,  // They would have exceeded the size of a log record.
};

// Does not own its bytes.
struct Change {
  ChangeType type = ChangeType::kInsert;
  uint32_t table_id = 0;
  std::string_view old_row;
  std::string_view new_row;
};

// Returns nullopt at the end or, with reader.HasFailed(), for malformed bytes.
std::optional<Change> ReadChange(ByteReader& reader);

// The leading changes of a large list, which are rows of kChangeSegmentKeyspace.
struct ChangeSegments {
  uint64_t segment_count = 0;
  uint64_t list_id = 0;
  uint64_t change_count = 0;
  uint64_t size_bytes = 0;

  std::string MakeSegmentKey(uint64_t segment_index) const;
};

// GroupRecord::change_list.
struct LoggedChanges {
  bool HasFlag(ChangeListFlag flag) const;

  uint8_t version = 0;
  ChangeSegments segments;
  std::string_view marked_tables;
  std::string_view inline_changes;  // They follow those of the segments.
};
Result<LoggedChanges> DecodeLoggedChanges(std::string_view bytes);

// A row of kChangeHistoryKeyspace.
struct ChangeHistory {
  ChangeSegments segments;
  std::string_view catalog_undo;  // A mutation list that restores the catalog before the commit.
};
Result<ChangeHistory> DecodeChangeHistory(std::string_view value);

// Adds the commit of a reservation to a result of ChangeList::Stage, if its table is published.
void AppendReservedUpdate(std::string& staged_list, KeyspaceId keyspace, std::string_view old_row,
                          std::string_view new_row);

// Removes the bytes of a result of ChangeList::Stage that follow `size_bytes`, which
// AppendReservedUpdate has added, and sets kOmitsReservations.
void OmitReservedUpdates(std::string& staged_list, size_t size_bytes);

// Returns TransactionRecord::segment_change_count for a result of ChangeList::Stage, which can be
// empty.
uint64_t GetSegmentChangeCount(std::string_view staged_list);

// Tests a result of ChangeList::Stage, which can be empty, for MarkTableAsComplete.
bool IsTableComplete(std::string_view staged_list, uint32_t table_id);

// Tests a result of ChangeList::Stage, which can be empty, for ChangeList::HasReservedTable.
bool ListsReservations(std::string_view staged_list);

class ChangeList {
 public:
  struct Position {
    uint64_t size_bytes = 0;
    uint64_t change_count = 0;
  };

  // `write_set` is that of the transaction.
  explicit ChangeList(WriteSet& write_set);
  ~ChangeList();

  Status AddChange(const Change& change);
  // Has the commit list the reservations in `keyspace`.
  void AddReservedTable(KeyspaceId keyspace, uint32_t table_id);
  // Declares that the list has every change that the transaction has made to the table. Ignores
  // the id of a lock that no table can have, because it can equal a ChangeListFlag.
  void MarkTableAsComplete(uint32_t table_id);
  // A rollback to a savepoint keeps the flag.
  void SetFlag(ChangeListFlag flag);
  bool HasReservedTable() const;
  void SetCatalogUndo(std::string mutation_list) { catalog_undo_ = std::move(mutation_list); }

  Position GetPosition() const { return position_; }
  void RollbackToPosition(Position position);

  bool HasSegments() const { return !segments_.empty(); }
  uint64_t GetSegmentSizeBytes() const { return HasSegments() ? position_.size_bytes : 0; }
  // Adds the segments to the write set, and returns TransactionRecord::change_list. `list_id` must
  // be unique if HasSegments.
  Result<std::string> Stage(uint64_t list_id, GroupFormat format, StatementWaiter& waiter);

 private:
  struct Segment {
    std::string key;    // In spilled_segments_.
    size_t size_bytes;  // A rollback can shorten it.
  };

  Status CloseSegment();

  WriteSet& write_set_;
  // Separate from write_set_, because a segment can outlive a savepoint that precedes its write.
  std::unique_ptr<WriteSet> spilled_segments_;
  std::vector<Segment> segments_;
  std::string open_segment_;
  Position position_;
  std::vector<std::pair<KeyspaceId, uint32_t>> reserved_tables_;
  std::string catalog_undo_;
};

}  // namespace tallydb

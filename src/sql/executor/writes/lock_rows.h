#pragma once

#include <functional>

#include "sql/executor/key_ranges.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/writes/escrow_writer.h"

namespace tallydb::sql {

// Locks the rows that its input has read from the snapshot, and replaces them by their newest
// versions. As in PostgreSQL's READ COMMITTED, a row that has changed must pass the conditions
// again, joined with the same rows of the other tables.
//
// An UPDATE or DELETE calls the two steps of Next itself.
class LockRows final : public BasicOperator<LockRowsPlan> {
 public:
  enum class Outcome : uint8_t {
    kSkipped,
    kUnchanged,  // The slots are as FindCandidate has left them.
    kChanged,
    kReserved,  // The update is written as a reservation; the slots hold the new row.
  };

  LockRows(const PlanNode& node, Execution& execution);

  Status Open() override;
  Result<bool> Next() override;
  void Close() override;

  Result<bool> FindCandidate();
  // False if only the key of the candidate is known, so that its slots are not set.
  bool IsCandidateRead() const { return !is_direct_; }
  // Can be repeated for one candidate. Sets the key slots to the keys of the locked versions.
  Result<Outcome> LockCandidate(RowLockMode minimum_mode = RowLockMode::kKeyShare);
  const RowAccessPlan& GetAccessPlan() const { return node_; }
  // Unless `writer` is null, LockCandidate first tries a reservation with it.
  void SetEscrowWriter(EscrowWriter* writer) { escrow_writer_ = writer; }
  // Before a wait for a candidate that is not read, `needs_read` gets a recent version in its
  // slots. If it returns true, the candidate is skipped, and FindCandidate reads it from the
  // snapshot.
  void SetReadPredicate(std::function<Result<bool>()> needs_read) {
    needs_read_ = std::move(needs_read);
  }

 private:
  struct LockedRow {
    std::string_view GetKey(std::string_view original_key) const {
      return moved_key.empty() ? original_key : moved_key;
    }

    std::string value;
    std::string moved_key;  // Empty unless the primary key has been updated concurrently.
    bool has_changed = false;
  };

  void AddOverwrittenSlots(SlotRange range);
  void AddOverwrittenSlots(const Recheck& recheck);
  void RestoreInputSlots();
  // `bytes` is a version of the row whose key is in source.key_slot.
  Status DecodeSourceRow(const Source& source, std::string_view bytes, std::span<Value> row);
  Status LoadRow(const Source& source, const LockedRow& row);
  Result<bool> IsUsable(const Source& source, LockedRowState state, const LockedRow& row);
  Result<bool> RunRecheck(const Recheck& recheck);
  // `original_key` is the key at which the row of the first source was found.
  Result<bool> TestLockedVersions(std::string_view original_key);
  // Replaces the old versions in the slots by those of rows_, and tests them.
  Result<bool> RecheckChangedRows(std::string_view original_key);
  // Returns nothing if the update needs the exclusive lock.
  Result<std::optional<Outcome>> TryReserve(std::string_view key, RemovalPosition read_position,
                                            bool expects_row);

  bool CanLockDirectly() const;
  // `recent_value` is empty if it is unknown.
  Result<bool> MustReadBeforeWait(std::string_view recent_value);
  // Makes FindCandidate read the candidate of a direct lock from the snapshot. Returns kSkipped.
  Result<Outcome> FallBackToScan();
  Result<Outcome> LockDirectly(RowLockMode minimum_mode);
  Result<Outcome> LockScannedRows(RowLockMode minimum_mode);
  Result<Outcome> LockSnapshotRow(const Source& source, RowLockRequest request, LockedRow& row);
  Result<Outcome> LockLatestRow(const Source& source, const RowLockRequest& request,
                                LockedRow& row);
  // Fails unless the locked, unchanged row passes the conditions by which a scan has found it.
  Status VerifyScannedRow(std::string_view key);
  Result<bool> HasChangedKey(const Source& source, const LockedRow& row);
  RowLockRequest MakeRequest(const Source& source, RowLockMode minimum_mode) const;

  const std::vector<Source*>& sources_;
  const AccessPath* direct_access_ = nullptr;  // Set if the plan allows a lock without a snapshot.
  std::optional<KeyRanges> direct_keys_;
  std::shared_ptr<RelationUsage> direct_usage_;
  EscrowWriter* escrow_writer_ = nullptr;
  std::function<Result<bool>()> needs_read_;
  std::string direct_row_key_;
  bool is_direct_ = false;
  std::vector<LockedRow> rows_;                                 // Parallel to sources_.
  std::vector<std::pair<SlotIndex, Value>> overwritten_slots_;  // With the input's values.
  bool has_overwritten_slots_ = false;
};

// Handles a write to the row `key` that the transaction has made since the statement read the row.
// Fails with 27000 for the write of a nested statement. Otherwise the caller skips the row.
Status CheckRepeatedWrite(StatementScope& statement, std::string_view key);

}  // namespace tallydb::sql

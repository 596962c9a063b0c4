// Snapshot reads of Transaction.

#include "transaction/engine_reads.h"
#include "transaction/transaction_state.h"

namespace tallydb {
namespace {

// Larger reads would displace the rows that other transactions use.
constexpr size_t kMaximumCachedRowsPerStatement = 2048;
constexpr size_t kMaximumCachedRowSizeBytes = 2048;

class MergedCursor final : public RowCursor {
 public:
  MergedCursor(TransactionState& state, std::shared_ptr<const ReadView> view, KeyRange range,
               ScanDirection direction, uint64_t write_limit, bool records_reads)
      : state_(state), view_(std::move(view)), is_forward_(direction == ScanDirection::kForward) {
    if (records_reads) recorded_range_ = range;
    if (state.write_set.GetWriteCount() > 0 && write_limit > 0) {
      write_cursor_ = state.write_set.OpenCursor(range, direction, write_limit);
    }
    engine_cursor_ = view_->snapshot->OpenCursor(std::move(range), direction);
  }

  ~MergedCursor() override {
    if (!recorded_range_ || !state_.footprint) return;
    // A scan that stopped early, for a LIMIT, depends only on the keys that it passed.
    if (is_on_row_ && is_forward_) recorded_range_->end = last_key_ + '\0';
    if (is_on_row_ && !is_forward_) recorded_range_->begin = last_key_;
    state_.footprint->reads.AddRange(*std::move(recorded_range_));
  }

  Result<bool> Advance() override {
    is_on_row_ = false;
    while (true) {
      RETURN_IF_ERROR(state_.CheckInterrupts());
      if (std::exchange(is_engine_row_consumed_, false)) {
        ASSIGN_OR_RETURN(has_engine_row_, AdvanceEngineCursor(*engine_cursor_));
      }
      if (write_cursor_ && std::exchange(is_write_consumed_, false)) {
        ASSIGN_OR_RETURN(write_, write_cursor_->ReadMutation());
      }
      if (!has_engine_row_ && !write_) return false;

      int order = write_ ? 1 : -1;  // Negative if the engine's row comes first.
      if (has_engine_row_ && write_) {
        order = engine_cursor_->GetKey().compare(write_->key);
        if (!is_forward_) order = order < 0 ? 1 : -std::min(order, 1);
      }
      is_engine_row_consumed_ = order <= 0;
      is_write_consumed_ = order >= 0;
      if (order >= 0 && write_->type == MutationType::kDelete) continue;
      key_ = order < 0 ? engine_cursor_->GetKey() : write_->key;
      value_ = order < 0 ? engine_cursor_->GetValue() : write_->value;
      if (recorded_range_) last_key_ = key_;
      is_on_row_ = true;
      return true;
    }
  }

  std::string_view GetKey() const override { return key_; }
  std::string_view GetValue() const override { return value_; }

 private:
  TransactionState& state_;
  const std::shared_ptr<const ReadView> view_;
  const bool is_forward_;
  std::unique_ptr<EngineCursor> engine_cursor_;
  std::unique_ptr<WriteCursor> write_cursor_;
  const Mutation* write_ = nullptr;
  bool has_engine_row_ = false;
  bool is_engine_row_consumed_ = true;
  bool is_write_consumed_ = true;
  bool is_on_row_ = false;
  std::string_view key_;
  std::string_view value_;
  std::optional<KeyRange> recorded_range_;
  std::string last_key_;
};

Result<std::shared_ptr<const ReadView>> GetPublishedView(const TransactionState& state) {
  if (state.primary) return state.primary->GetReadView();
  if (auto view = state.commit_service.GetReadView()) return view;
  return MakeRecoveringError();
}

Result<std::shared_ptr<const ReadView>> GetScopeView(TransactionState& state, ReadScope scope) {
  if (scope == ReadScope::kLatest) return state.GetLatestView();
  RETURN_IF_ERROR(state.EnsureSnapshot());
  return state.snapshot;
}

uint64_t GetWriteLimit(const TransactionState& state, ReadScope scope) {
  return scope == ReadScope::kLatest ? WriteSet::kAllWrites : state.statement_write_count;
}

bool UsesLatestCatalog(const TransactionState& state) {
  return state.primary && state.isolation_level == IsolationLevel::kReadCommitted;
}

}  // namespace

Result<std::shared_ptr<const ReadView>> TransactionState::GetLatestView() {
  if (primary) {
    RETURN_IF_ERROR(primary->WaitForPublication(dependency_index));
    has_unconfirmed_read = true;
  }
  return GetPublishedView(*this);
}

Status TransactionState::EnsureSnapshot() {
  if (snapshot) return {};
  if (primary && isolation_level == IsolationLevel::kSerializable && !footprint) {
    footprint.emplace();
    validator_reader_index = primary->validator.RegisterReader();
  }
  ASSIGN_OR_RETURN(snapshot, GetLatestView());
  return {};
}

Result<bool> TransactionState::ReadCommittedRow(const ReadView& view, std::string_view key,
                                                std::string& value) {
  // The cache is not valid for a view of a later epoch, but then no reply passes the barrier.
  const RowPresence presence =
      primary ? primary->rows.ReadAtIndex(key, view.applied_index, value) : RowPresence::kUnknown;
  if (presence != RowPresence::kUnknown) return presence == RowPresence::kPresent;
  ASSIGN_OR_RETURN(const bool is_present, ReadEngineRow(*view.snapshot, key, value));
  if (is_present && primary && GetKeyspace(key) >= kFirstUserKeyspace &&
      key.size() + value.size() <= kMaximumCachedRowSizeBytes &&
      ++statement_engine_read_count <= kMaximumCachedRowsPerStatement) {
    primary->rows.CacheRow(key, view.applied_index, value);
  }
  return is_present;
}

Result<bool> Transaction::Get(std::string_view key, std::string& value, ReadScope scope) {
  TransactionState& state = *state_;
  RETURN_IF_ERROR(state.CheckInterrupts());
  ASSIGN_OR_RETURN(const auto write, state.write_set.FindWrite(key, GetWriteLimit(state, scope)));
  if (write) {
    value.assign(write->mutation.value);
    return write->mutation.type == MutationType::kPut;
  }
  if (scope == ReadScope::kLatest) {
    ASSIGN_OR_RETURN(const auto view, state.GetLatestView());
    return state.ReadCommittedRow(*view, key, value);
  }
  RETURN_IF_ERROR(state.EnsureSnapshot());
  if (state.footprint) state.footprint->reads.AddKey(key);
  return state.ReadCommittedRow(*state.snapshot, key, value);
}

Result<std::unique_ptr<RowCursor>> Transaction::Scan(KeyRange range, ScanDirection direction,
                                                     ReadScope scope) {
  TransactionState& state = *state_;
  ASSIGN_OR_RETURN(auto view, GetScopeView(state, scope));
  return std::make_unique<MergedCursor>(state, std::move(view), std::move(range), direction,
                                        GetWriteLimit(state, scope),
                                        state.footprint && scope == ReadScope::kStatement);
}

Result<LogIndex> Transaction::GetSnapshotIndex() {
  RETURN_IF_ERROR(state_->EnsureSnapshot());
  return state_->snapshot->applied_index;
}

Result<LogIndex> Transaction::GetPublishedIndex() const {
  ASSIGN_OR_RETURN(const auto view, GetPublishedView(*state_));
  return view->applied_index;
}

Result<LogIndex> Transaction::GetCatalogVersion() {
  if (UsesLatestCatalog(*state_)) return GetLatestCatalogVersion();
  RETURN_IF_ERROR(state_->EnsureSnapshot());
  return state_->snapshot->catalog_index;
}

LogIndex Transaction::GetLatestCatalogVersion() const { return state_->GetLatestCatalogVersion(); }

Result<std::unique_ptr<RowCursor>> Transaction::ScanCatalog(ReadScope scope, LogIndex& version) {
  TransactionState& state = *state_;
  const bool is_latest =
      scope == ReadScope::kLatest || !state.is_active || UsesLatestCatalog(state);
  ASSIGN_OR_RETURN(auto view, is_latest ? GetPublishedView(state) : GetScopeView(state, scope));
  version = view->catalog_index;
  return std::make_unique<MergedCursor>(state, std::move(view), MakeKeyspaceRange(kCatalogKeyspace),
                                        ScanDirection::kForward,
                                        state.has_catalog_writes ? WriteSet::kAllWrites : 0,
                                        /*records_reads=*/false);
}

}  // namespace tallydb

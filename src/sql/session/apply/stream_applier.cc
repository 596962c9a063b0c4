#include "sql/session/apply/stream_applier.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <set>

#include "sql/names/name_resolver.h"
#include "sql/session/apply/pgoutput_decoder.h"
#include "sql/session/apply/stream_receiver.h"
#include "sql/session/apply/table_applier.h"
#include "sql/subscription/source_tables.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

// A batch within these limits is an ordinary small transaction.
constexpr size_t kBatchSizeBytes = 512 << 10;
constexpr Duration kBatchDuration = std::chrono::milliseconds(10);
// A position that no change accompanies is stored less often.
constexpr Duration kPositionCommitInterval = std::chrono::milliseconds(100);
// How long the complete transactions of a batch keep their locks while a later one waits.
constexpr auto kBatchLockTimeout = std::chrono::milliseconds(500);
constexpr size_t kMaximumUnfinishedRangeCount = 1000;

class PgoutputApplier final : public StreamApplier {
 public:
  PgoutputApplier(ApplySession& session, Lsn& failed_lsn)
      : session_(session), subscription_(session.GetSubscription()), failed_lsn_(failed_lsn) {}

  Status OpenStream(SourceServer& source) {
    ASSIGN_OR_RETURN(stored_progress_, session_.LockProgress(std::nullopt, RowLockMode::kShare));
    progress_ = stored_progress_;
    RETURN_IF_ERROR(session_.Commit(progress_.applied_lsn));
    for (const EarlierAnchor& anchor : progress_.earlier_anchors)
      RETURN_IF_ERROR(VerifyEarlierAnchor(source, anchor));
    RETURN_IF_ERROR(StartReceiver(source, subscription_.publication_names));
    return CommitBatch();
  }

  Lsn GetAppliedLsn() const override { return progress_.applied_lsn; }

  Status CheckSourceAnswers() override {
    // A source also ends a stream that nobody has read during a long copy.
    Status status = receiver_->GetError();
    return status.IsOk() || receiver_->UseControlConnection(FetchEndLsn).IsOk() ? Status() : status;
  }

  Status ApplyUntil(Lsn limit_lsn) override {
    limit_lsn_ = limit_lsn;
    if (IsFinished()) return {};
    ASSIGN_OR_RETURN(const auto tables, ReadSubscribedTables(session_));
    for (const SubscribedTable& table : tables) relations_[table.source_oid].table = table;
    while (!IsFinished()) {
      RETURN_IF_ERROR(session_.CheckNotStopped());
      if (unread_messages_.empty()) {
        const Result<std::string_view> messages = receiver_->TakeMessages(
            session_.IsInTransaction() && !open_commit_ ? std::chrono::milliseconds(1)
                                                        : kBatchDuration);
        // The same error can follow these transactions in every attempt.
        if (!messages.IsOk() && open_commit_) return AttributeToOpenCommit(messages.GetStatus());
        if (!messages.IsOk() && is_history_verified_) RETURN_IF_ERROR(CommitBatch());
        ASSIGN_OR_RETURN(messages_, messages);
        unread_messages_ = messages_;
      }
      now_ = GetSystemMonotonicTime();
      for (ByteReader reader(unread_messages_); !reader.IsAtEnd() && !IsFinished();) {
        RETURN_IF_ERROR(HandleMessage(reader.ReadLengthPrefixed()));
        // The next call begins a transaction that is at or after the limit.
        if (message_.kind != StreamMessage::Kind::kBegin || open_commit_)
          unread_messages_ = reader.GetRemaining();
      }
      if (!is_history_verified_) continue;
      if (!open_commit_ &&
          (session_.IsInTransaction() ? messages_.empty() || IsBatchFull()
                                      : now_ >= commit_time_ + kPositionCommitInterval))
        RETURN_IF_ERROR(CommitBatch());
      ASSIGN_OR_RETURN(const Lsn published_lsn, session_.GetPublishedLsn());
      receiver_->ConfirmPosition(published_lsn);
    }
    return CommitBatch();
  }

 private:
  struct PartitionIdentity {
    bool is_primary_key = false;
    // The columns of the root that its old rows can lack. After DDL, an entry is outdated until the
    // next change of its partition, so it must not affect a column that is new or renamed.
    std::set<std::string> excluded_names;
  };
  struct SourceRelation {
    SubscribedTable table;
    std::vector<SourceColumn> columns;  // Of the last Relation message.
    char replica_identity = 0;
    // Fetched at the first update or delete after that message.
    std::optional<UnsentKey> unsent_key;
    // By the OID of each partition whose changes are sent as this table's.
    std::map<Oid, PartitionIdentity> partition_identities;
    std::optional<TableApplier> applier;  // From the first Relation message.
  };
  struct DescribedRelation {
    Oid oid = 0;
    char replica_identity = 0;
    std::vector<SourceColumn> columns;
  };
  struct OpenCommit {
    Lsn lsn = 0;
    bool is_skipped = false;
  };

  bool IsFinished() const { return progress_.applied_lsn >= limit_lsn_; }
  bool IsBatchFull() const {
    return batch_size_bytes_ >= kBatchSizeBytes || now_ >= commit_time_ + kBatchDuration;
  }

  Status CheckSourceIdentity(client::Connection& connection) {
    ASSIGN_OR_RETURN(const SourceIdentity identity, IdentifySource(connection));
    if (!progress_.system_id.empty() && identity.system_id != progress_.system_id) {
      return MakeDivergenceError(fmt::format("the source has system identifier {}, expected {}",
                                             identity.system_id, progress_.system_id));
    }
    if (progress_.timeline != 0 && identity.timeline != progress_.timeline) {
      ASSIGN_OR_RETURN(const Lsn end_lsn,
                       FetchTimelineEnd(connection, identity.timeline, progress_.timeline));
      if (end_lsn < progress_.applied_lsn) {
        return MakeDivergenceError(
            fmt::format("timeline {} of the source lacks position {} of timeline {}",
                        identity.timeline, FormatLsn(progress_.applied_lsn), progress_.timeline));
      }
    }
    if (identity.end_lsn < progress_.applied_lsn) {  // A replica can still catch up.
      return MakeError(StatusCode::kCannotConnectNow,
                       "the source ends at {}, before the applied position {}",
                       FormatLsn(identity.end_lsn), FormatLsn(progress_.applied_lsn));
    }
    progress_.system_id = identity.system_id;
    progress_.timeline = identity.timeline;
    return {};
  }

  Status StartReceiver(SourceServer& source, std::span<const std::string> publication_names) {
    ASSIGN_OR_RETURN(SourceConnection stream, source.OpenConnection(/*is_replication=*/true));
    if (!source.IsTallyDb()) {
      ASSIGN_OR_RETURN(const std::string is_standby,
                       stream->QueryValue("SELECT pg_is_in_recovery()"));
      is_source_standby_ = is_standby == "t";
    }
    RETURN_IF_ERROR(CheckSourceIdentity(*stream));
    can_send_partial_keys_ = !source.IsTallyDb() && source.GetMajorVersion() < 18;
    const std::string names =
        absl::StrJoin(publication_names, ",", [](std::string* output, const std::string& name) {
          *output += absl::StrReplaceAll(QuoteRemoteName(name), {{"'", "''"}});
        });
    RETURN_IF_ERROR(RunSlotCommand(
        *stream,
        fmt::format(
            "START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names '{}')",
            QuoteRemoteName(subscription_.slot_name), FormatLsn(progress_.anchor_lsn), names)));
    // A source silently starts at this position if it is higher. Now only `stream` can change it.
    ASSIGN_OR_RETURN(SourceConnection control,
                     source.OpenConnection(/*is_replication=*/is_source_standby_));
    ASSIGN_OR_RETURN(const Lsn confirmed_lsn, FetchConfirmedLsn(*control, subscription_.slot_name));
    if (progress_.applied_lsn == 0) progress_.applied_lsn = progress_.anchor_lsn = confirmed_lsn;
    RETURN_IF_ERROR(
        CheckSlotHasNoGap(subscription_.slot_name, confirmed_lsn, progress_.applied_lsn));
    expects_anchor_ = progress_.anchor_timestamp != 0 && confirmed_lsn <= progress_.anchor_lsn;
    progress_.process_id = session_.GetContext().GetProcessId();
    progress_.error_code = progress_.error_message = "";
    return receiver_.emplace(std::move(stream), std::move(control), prefetcher_).Start();
  }

  Status VerifyEarlierAnchor(SourceServer& source, const EarlierAnchor& anchor) {
    ASSIGN_OR_RETURN(const SourceConnection control, source.OpenConnection());
    ASSIGN_OR_RETURN(Lsn confirmed_lsn, FetchConfirmedLsn(*control, subscription_.slot_name));
    if (confirmed_lsn >= anchor.applied_lsn) return {};
    Status status =
        PgoutputApplier(session_, failed_lsn_).ReadPastAnchor(source, progress_, anchor);
    if (status.IsOk()) return {};
    // The stream of the previous worker can store its last confirmation only when it ends.
    ASSIGN_OR_RETURN(confirmed_lsn, FetchConfirmedLsn(*control, subscription_.slot_name));
    return confirmed_lsn >= anchor.applied_lsn ? Status() : status;
  }

  // Reads the stream of the publications of `anchor` up to its position, and applies nothing.
  Status ReadPastAnchor(SourceServer& source, const SubscriptionProgress& progress,
                        const EarlierAnchor& anchor) {
    progress_ = progress;
    progress_.anchor_lsn = anchor.anchor_lsn;
    progress_.anchor_timestamp = anchor.anchor_timestamp;
    progress_.applied_lsn = limit_lsn_ = anchor.applied_lsn;
    RETURN_IF_ERROR(StartReceiver(source, anchor.publication_names));
    while (!is_history_verified_) {
      RETURN_IF_ERROR(session_.CheckNotStopped());
      const Result<std::string_view> messages = receiver_->TakeMessages(kBatchDuration);
      // The stream ends where the source has dropped one of those publications.
      if (messages.GetStatus().GetCode() == StatusCode::kUndefinedObject && !expects_anchor_) break;
      RETURN_IF_ERROR(messages.GetStatus());
      for (ByteReader reader(*messages); !reader.IsAtEnd() && !is_history_verified_;)
        RETURN_IF_ERROR(HandleMessage(reader.ReadLengthPrefixed()));
    }
    return {};
  }

  Status HandleMessage(std::string_view bytes) {
    using enum StreamMessage::Kind;
    RETURN_IF_ERROR(DecodeStreamMessage(bytes, message_));
    if (message_.kind == kOther) return {};
    if (message_.kind == kKeepalive)
      return open_commit_ ? Status() : AdvancePosition(message_.end_lsn);
    if ((message_.kind == kBegin) == open_commit_.has_value() ||
        (message_.kind == kCommit &&
         (message_.commit_lsn != open_commit_->lsn || message_.end_lsn <= message_.commit_lsn)))
      return {StatusCode::kProtocolViolation, "the source has sent a message out of order"};
    if (message_.kind == kBegin) return HandleBegin();
    if (message_.kind == kCommit) return HandleCommit();
    if (message_.kind == kRelation) return HandleRelation();
    if (!described_relations_.empty()) RecordPartitionIdentity();
    if (open_commit_->is_skipped) return {};
    if (message_.kind == kDiscarded)
      return AttributeToOpenCommit(MakeSourceMessageSizeError(message_.discarded_size_bytes));
    batch_size_bytes_ += bytes.size();
    Status status = session_.BeginTransaction();
    if (status.IsOk() && HasCompleteTransaction())
      status = session_.LimitLockWaits(kBatchLockTimeout);
    if (status.IsOk())
      status = message_.kind == kRowChange ? HandleRowChange() : HandleTruncation();
    return status.IsOk() ? Status() : AttributeToOpenCommit(std::move(status));
  }

  // Concerns the open batch.
  bool HasCompleteTransaction() const {
    return progress_.transaction_count != stored_progress_.transaction_count;
  }

  Status AttributeToOpenCommit(Status error) {
    if (HasCompleteTransaction() || progress_.anchor_lsn != stored_progress_.anchor_lsn)
      failed_lsn_ = open_commit_->lsn;
    error.GetMutableFields().context =
        fmt::format("The source transaction has LSN {}.", FormatLsn(open_commit_->lsn));
    return error;
  }

  // Call when every commit before `lsn` has been received.
  Status AdvancePosition(Lsn lsn) {
    if (expects_anchor_ && lsn > progress_.anchor_lsn)
      return MakeDivergenceError(fmt::format("the source lacks the applied commit at {}",
                                             FormatLsn(progress_.anchor_lsn)));
    if (lsn < progress_.applied_lsn) return {};
    is_history_verified_ = true;
    progress_.applied_lsn = std::min(lsn, limit_lsn_);
    return {};
  }

  Status HandleBegin() {
    const Lsn lsn = message_.commit_lsn;
    if (expects_anchor_ && lsn == progress_.anchor_lsn &&
        message_.commit_timestamp == progress_.anchor_timestamp) {
      expects_anchor_ = false;
      open_commit_ = {lsn, /*is_skipped=*/true};
      return {};
    }
    if (lsn < progress_.applied_lsn) {
      return MakeDivergenceError(
          fmt::format("the source has a new commit at {}, before the applied position {}",
                      FormatLsn(lsn), FormatLsn(progress_.applied_lsn)));
    }
    RETURN_IF_ERROR(AdvancePosition(lsn));
    if (!IsFinished()) open_commit_ = {lsn, lsn == subscription_.skip_lsn};
    return {};
  }

  Status HandleCommit() {
    if (Status status = session_.GetContext().GetBlock().RunDeferredChecks(/*is_commit=*/true);
        !status.IsOk())
      return AttributeToOpenCommit(std::move(status));
    progress_.transaction_count += open_commit_->is_skipped ? 0 : 1;
    open_commit_.reset();
    progress_.anchor_lsn = message_.commit_lsn;
    progress_.anchor_timestamp = message_.commit_timestamp;
    progress_.earlier_anchors.clear();
    RETURN_IF_ERROR(AdvancePosition(message_.end_lsn));
    return session_.IsInTransaction() && IsBatchFull() ? CommitBatch() : Status();
  }

  Status HandleRelation() {
    if (const auto entry = relations_.find(message_.relation_oid); entry != relations_.end()) {
      entry->second.columns = message_.columns;
      entry->second.replica_identity = message_.replica_identity;
      entry->second.unsent_key.reset();
      ReplaceApplier(entry->second);
      prefetcher_.SetRelation(entry->first, entry->second.table.table_id, message_.columns);
    } else {
      unchecked_names_[message_.relation_oid] = {std::string(message_.schema_name),
                                                 std::string(message_.table_name)};
    }
    if (described_relations_.size() == 2) described_relations_.pop_front();
    described_relations_.push_back(
        {message_.relation_oid, message_.replica_identity, message_.columns});
    return {};
  }

  // Before the first change of a partition that it sends as one of its root, PostgreSQL describes
  // the root and then the partition. An old row has only the identity of the partition, and NULL in
  // the other columns. No later change names its partition.
  void RecordPartitionIdentity() {
    const auto described = std::exchange(described_relations_, {});
    // A discarded change does not name its table.
    const auto root =
        relations_.find(message_.kind == StreamMessage::Kind::kDiscarded ? described.front().oid
                                                                         : message_.relation_oid);
    if (message_.kind == StreamMessage::Kind::kTruncate || root == relations_.end() ||
        described.front().oid != root->first || described.back().oid == root->first)
      return;
    root->second.partition_identities[described.back().oid] =
        MakePartitionIdentity(root->second.columns, described.back());
    ReplaceApplier(root->second);
  }

  static PartitionIdentity MakePartitionIdentity(std::span<const SourceColumn> root_columns,
                                                 const DescribedRelation& partition) {
    PartitionIdentity identity{.is_primary_key = partition.replica_identity == 'd'};
    if (partition.replica_identity == 'f' || partition.replica_identity == 'n') return identity;
    // PostgreSQL selects the described columns by the attribute numbers of the root's column list.
    bool can_have_key = std::ranges::any_of(partition.columns, &SourceColumn::is_identity);
    for (const SourceColumn& column : root_columns) {
      const auto own = std::ranges::find(partition.columns, column.name, &SourceColumn::name);
      can_have_key |= own == partition.columns.end();
      if (own == partition.columns.end() || !own->is_identity)
        identity.excluded_names.insert(column.name);
    }
    // Without a key, the source refuses its updates and deletes.
    if (!can_have_key) identity.excluded_names.clear();
    return identity;
  }

  void ReplaceApplier(SourceRelation& relation) {
    IdentityLimits limits{.is_full_identity = relation.replica_identity == 'f'};
    if (relation.unsent_key) {
      limits.unsent_key_inputs = relation.unsent_key->input_names;
      limits.is_key_unverified = relation.unsent_key->is_unverified;
    }
    for (const auto& [oid, identity] : relation.partition_identities) {
      // A partition has the primary key of its root, whatever its last description says.
      if (identity.is_primary_key && relation.replica_identity == 'd') continue;
      for (const SourceColumn& column : relation.columns) {
        if (column.is_identity && identity.excluded_names.contains(column.name))
          limits.excluded_names.insert(column.name);
      }
    }
    relation.applier.emplace(session_, relation.table.table_id, relation.columns,
                             std::move(limits));
  }

  Status LoadUnsentKey(SourceRelation& relation) {
    if (relation.unsent_key || !can_send_partial_keys_ || relation.replica_identity == 'f')
      return {};
    std::set<std::string> identity_names;
    std::set<std::string> sent_names;
    for (const SourceColumn& column : relation.columns) {
      sent_names.insert(column.name);
      if (column.is_identity) identity_names.insert(column.name);
    }
    ASSIGN_OR_RETURN(relation.unsent_key,
                     receiver_->UseControlConnection([&](client::Connection& connection) {
                       return FetchUnsentKey(connection, relation.table.source_oid, identity_names,
                                             sent_names, subscription_.slot_name);
                     }));
    if (relation.unsent_key->is_unverified || !relation.unsent_key->input_names.empty())
      ReplaceApplier(relation);
    return {};
  }

  // As in PostgreSQL, a table that was published later is ignored until the next refresh.
  Status CheckTableCanBeIgnored(Oid oid) {
    const auto unchecked = unchecked_names_.extract(oid);
    if (!unchecked) return {};
    const QualifiedName name{unchecked.mapped().first, unchecked.mapped().second};
    ASSIGN_OR_RETURN(const Table* table, ResolveTable(*session_.GetCatalog(), name));
    if (std::ranges::none_of(relations_, [&](const auto& entry) {
          return entry.second.table.table_id == table->id &&
                 entry.second.table.state != CopyState::kInitial;
        }))
      return {};
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the source has replaced table \"{}\"", name.Format())
        .WithHint("Empty the local table, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
  }

  Status HandleRowChange() {
    const auto entry = relations_.find(message_.relation_oid);
    if (entry == relations_.end()) return CheckTableCanBeIgnored(message_.relation_oid);
    if (entry->second.table.state == CopyState::kInitial) return {};
    const SubscribedTable& table = entry->second.table;
    std::optional<TableApplier>& applier = entry->second.applier;
    if (!applier)
      return MakeError(StatusCode::kProtocolViolation, "the source has not described table {}",
                       entry->first);
    if (message_.change.type != ChangeType::kInsert) RETURN_IF_ERROR(LoadUnsentKey(entry->second));
    ASSIGN_OR_RETURN(const bool is_applied,
                     applier->ApplyChange(message_.change, table.state == CopyState::kReady
                                                               ? ApplyMode::kExact
                                                               : ApplyMode::kPartial));
    if (session_.TakeDiscardRequest()) DiscardCompiledTables();
    return is_applied ? Status() : ScheduleRowCopy(entry->second);
  }

  void DiscardCompiledTables() {
    for (auto& [oid, relation] : relations_) {
      if (relation.applier) relation.applier->DiscardCompiledTable();
    }
  }

  // The new row of the current change can be in a finished range.
  Status ScheduleRowCopy(SourceRelation& relation) {
    std::vector<CopyRange>& ranges = relation.table.unfinished_ranges;
    const std::vector<SourceColumn>& columns = relation.columns;
    std::vector<std::string> values;
    bool has_key = true;
    for (const std::string& name : SplitKeyParts(relation.table.range_column_name)) {
      const size_t index = std::ranges::find(columns, name, &SourceColumn::name) - columns.begin();
      has_key &= index < columns.size() && !message_.change.new_row[index].is_omitted;
      if (has_key) values.emplace_back(message_.change.new_row[index].text);
    }
    const CopyRange range{JoinKeyParts(values), JoinKeyParts(values)};
    if (ranges.size() >= kMaximumUnfinishedRangeCount || !has_key) {
      ranges = {CopyRange()};
    } else if (std::ranges::count(ranges, CopyRange()) == 0 &&
               std::ranges::count(ranges, range) == 0) {
      ranges.push_back(range);
    }
    RETURN_IF_ERROR(
        session_.LockProgress(stored_progress_.applied_lsn, RowLockMode::kUpdate).GetStatus());
    return WriteSubscriptionRow(session_.GetStatement(), relation.table);
  }

  Status HandleTruncation() {
    for (const Oid oid : message_.truncated_oids) RETURN_IF_ERROR(CheckTableCanBeIgnored(oid));
    std::vector<ObjectId> table_ids;
    DiscardCompiledTables();
    for (const auto& [oid, relation] : relations_) {
      if (std::ranges::count(message_.truncated_oids, oid) > 0 &&
          relation.table.state != CopyState::kInitial)
        table_ids.push_back(relation.table.table_id);
    }
    return table_ids.empty() ? Status()
                             : session_.TruncateTables(table_ids, message_.restarts_identity);
  }

  Status CommitBatch() {
    CHECK(!open_commit_, "a batch must end with a commit of the source");
    progress_.synchronized_timestamp =
        std::max({progress_.synchronized_timestamp,
                  receiver_->FindSynchronizedTimestamp(progress_.applied_lsn),
                  std::min(progress_.anchor_timestamp, ConvertToTimestamp(GetSystemWallTime()))});
    if (!session_.IsInTransaction() && progress_ == stored_progress_) return {};
    if (is_source_standby_) {
      ASSIGN_OR_RETURN(const SourceIdentity identity,
                       receiver_->UseControlConnection(IdentifySource));
      progress_.timeline = identity.timeline;
    }
    RETURN_IF_ERROR(
        session_.LockProgress(stored_progress_.applied_lsn, RowLockMode::kUpdate).GetStatus());
    RETURN_IF_ERROR(WriteSubscriptionRow(session_.GetStatement(), progress_));
    RETURN_IF_ERROR(session_.Commit(progress_.applied_lsn));
    stored_progress_ = progress_;
    prefetcher_.SetCatalog(session_.GetContext().GetTransactionCatalog().GetCommitted());
    batch_size_bytes_ = 0;
    commit_time_ = now_ = GetSystemMonotonicTime();
    return {};
  }

  ApplySession& session_;
  const Subscription& subscription_;
  Lsn limit_lsn_ = 0;
  Lsn& failed_lsn_;
  std::map<Oid, SourceRelation> relations_;
  std::map<Oid, std::pair<std::string, std::string>> unchecked_names_;  // Of the other tables.
  std::deque<DescribedRelation> described_relations_;  // The last two since the last change.
  SubscriptionProgress stored_progress_;
  SubscriptionProgress progress_;  // With the complete transactions of the open batch.
  // The stream repeats what the source has not confirmed, from the anchor. Until that has matched
  // the progress row, a confirmation would destroy the evidence of a divergence.
  bool expects_anchor_ = false;
  bool is_history_verified_ = false;
  // The stream of a PostgreSQL standby continues on a new timeline, which no message announces.
  bool is_source_standby_ = false;
  bool can_send_partial_keys_ = false;  // Other sources send no part of a key, or refuse the write.
  std::optional<OpenCommit> open_commit_;  // From a Begin message until its Commit message.
  std::string_view messages_;
  std::string_view unread_messages_;  // The end of messages_.
  StreamMessage message_;
  size_t batch_size_bytes_ = 0;
  MonotonicTime now_;
  MonotonicTime commit_time_;
  RowPrefetcher prefetcher_{session_.GetContext().GetNode().transaction_manager};
  std::optional<StreamReceiver> receiver_;
};

}  // namespace

Result<std::vector<SubscribedTable>> ReadSubscribedTables(ApplySession& session) {
  ASSIGN_OR_RETURN(const auto progress, session.LockProgress(std::nullopt, RowLockMode::kUpdate));
  ASSIGN_OR_RETURN(auto tables,
                   ListSubscriptionRows<SubscribedTable>(session.GetStatement(), progress.id));
  // The last commit of a copy worker can be unpublished.
  for (SubscribedTable& table : tables)
    RETURN_IF_ERROR(LockSubscriptionRow(session.GetStatement(), table));
  RETURN_IF_ERROR(session.Commit(progress.applied_lsn));
  return tables;
}

Result<std::unique_ptr<StreamApplier>> StreamApplier::Start(ApplySession& session,
                                                            SourceServer& source, Lsn& failed_lsn) {
  auto applier = std::make_unique<PgoutputApplier>(session, failed_lsn);
  RETURN_IF_ERROR(applier->OpenStream(source));
  return std::unique_ptr<StreamApplier>(std::move(applier));
}

}  // namespace tallydb::sql

#include "history.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "commit/pipeline/commit_group.h"
#include "commit/storage/offline_log.h"

namespace tallydb {
namespace {

uint64_t HashRow(std::string_view key, std::string_view value) {
  return ComputeChecksum(value, ComputeChecksum(key));
}

void VisitRows(const ReadView& view,
               absl::FunctionRef<void(std::string_view, std::string_view)> visit) {
  const KeyRange ranges[] = {{MakeKey(kPreparedKeyspace), MakeKey(kChunkKeyspace)},
                             {MakeKey(kFirstUserKeyspace), MakeKey(KeyspaceId{UINT32_MAX})}};
  for (const KeyRange& range : ranges) {
    const auto cursor = view.snapshot->OpenCursor(range, ScanDirection::kForward);
    while (true) {
      const Result<ReadOutcome> outcome = cursor->Advance(ReadTier::kAllowDisk);
      CHECK(outcome.IsOk(), "a published view is unreadable: {}", outcome.GetStatus().ToString());
      if (*outcome != ReadOutcome::kFound) break;
      visit(cursor->GetKey(), cursor->GetValue());
    }
  }
}

}  // namespace

void ApplyMutationList(std::string_view mutation_list, Rows& rows) {
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    if (mutation->type == MutationType::kPut) {
      rows[std::string(mutation->key)] = mutation->value;
    } else if (mutation->type == MutationType::kDelete) {
      rows.erase(std::string(mutation->key));
    } else {
      std::erase_if(rows, [&](const auto& row) { return row.first.starts_with(mutation->key); });
    }
  }
}

Rows ReadRows(const ReadView& view) {
  Rows rows;
  VisitRows(view, [&](std::string_view key, std::string_view value) { rows.emplace(key, value); });
  return rows;
}

History::History() : transactions_{{.chain_index = 0}}, chain_{0} {}

std::string History::GetHeadKey() { return MakeKey(kCounterKeyspace, "head"); }

TransactionNumber History::GetHead(const Rows& rows) {
  const auto iterator = rows.find(GetHeadKey());
  return iterator == rows.end() ? 0 : std::stoull(iterator->second);
}

void History::AddTransaction(TransactionNumber parent, LogPosition position, std::string effects,
                             const Rows& rows) {
  Transaction& predecessor = transactions_[parent];
  CHECK(position >= predecessor.position && position.index >= predecessor.position.index,
        "transaction {} at ({}, {}) precedes its parent", GetNextNumber(), position.epoch,
        position.index);
  if (predecessor.position == position) predecessor.is_last_in_entry = false;
  uint64_t digest = 0;
  for (const auto& [key, value] : rows) digest += HashRow(key, value);
  transactions_.push_back({parent, position, std::move(effects), digest});
}

void History::AcknowledgeTransaction(TransactionNumber number) {
  ExtendChain(number);
  last_acknowledged_ = std::max(last_acknowledged_, number);
}

void History::ExtendChain(TransactionNumber number) {
  std::vector<TransactionNumber> extension;
  TransactionNumber ancestor = number;
  for (; !transactions_[ancestor].chain_index; ancestor = transactions_[ancestor].parent) {
    extension.push_back(ancestor);
  }
  CHECK(extension.empty() || ancestor == chain_.back(),
        "P1: the history forks after transaction {}: both {} and {} were acknowledged or visible",
        ancestor, chain_.back(), number);
  for (auto next = extension.rbegin(); next != extension.rend(); ++next) {
    CheckSuccession(transactions_[chain_.back()], *next);
    transactions_[*next].chain_index = chain_.size();
    chain_.push_back(*next);
  }
}

void History::CheckSuccession(const Transaction& predecessor, TransactionNumber successor) const {
  const LogIndex index = transactions_[successor].position.index;
  CHECK(index > predecessor.highest_view_index,
        "P4: a view at index {} lacks transaction {} of index {}", predecessor.highest_view_index,
        successor, index);
}

TransactionNumber History::CheckView(const ReadView& view, std::string_view node_name) {
  static const std::string head_key = GetHeadKey();
  TransactionNumber head = 0;
  uint64_t digest = 0;
  VisitRows(view, [&](std::string_view key, std::string_view value) {
    digest += HashRow(key, value);
    if (key == head_key) head = std::stoull(std::string(value));
  });
  Transaction& transaction = transactions_.at(head);
  CHECK(transaction.position.index <= view.applied_index && transaction.is_last_in_entry,
        "P4: the view of {} at index {} ends with transaction {} of index {}", node_name,
        view.applied_index, head, transaction.position.index);
  ExtendChain(head);
  CHECK(digest == transaction.rows_digest,
        "P2: the view of {} at index {} differs from a replay up to transaction {}:{}", node_name,
        view.applied_index, head, DescribeDifference(view, head));
  transaction.highest_view_index = std::max(transaction.highest_view_index, view.applied_index);
  if (head != chain_.back()) CheckSuccession(transaction, chain_[*transaction.chain_index + 1]);
  return head;
}

std::string History::DescribeDifference(const ReadView& view, TransactionNumber head) const {
  Rows expected_rows;
  for (size_t index = 0; index <= *transactions_[head].chain_index; ++index) {
    ApplyMutationList(transactions_[chain_[index]].effects, expected_rows);
  }
  Rows actual_rows = ReadRows(view);
  for (const auto& [key, value] : actual_rows) expected_rows.try_emplace(key);
  std::string description;
  for (const auto& [key, value] : expected_rows) {
    if (actual_rows[key] == value) continue;
    description += fmt::format(" {}: expected \"{:.12}\", actual \"{:.12}\";", absl::CEscape(key),
                               value, actual_rows[key]);
  }
  return description;
}

void History::CheckLog(const Log& log, std::string_view node_name) const {
  using LoggedTransaction = std::pair<LogPosition, TransactionNumber>;
  const LogIndex first_index = log.GetStartPosition().index + 1;
  std::vector<LoggedTransaction> expected;
  for (const TransactionNumber number : chain_) {
    const LogPosition position = transactions_[number].position;
    if (position.index >= first_index) expected.emplace_back(position, number);
  }
  std::vector<LoggedTransaction> actual;
  const Status status =
      VisitEntries(log, first_index, log.GetLastPosition().index, [&](const LogEntry& entry) {
        if (entry.GetType() != EntryType::kCommitGroup) return MakeOkStatus();
        CommitGroupReader reader(entry.GetPayload());
        while (const std::optional<GroupRecord> record = reader.ReadRecord()) {
          if (record->type > GroupRecordType::kRollbackPrepared) continue;
          Rows rows;
          ApplyMutationList(record->mutation_list, rows);
          actual.emplace_back(entry.GetPosition(), GetHead(rows));
        }
        return reader.GetStatus();
      });
  CHECK(status.IsOk(), "the log of {} is unreadable: {}", node_name, status.ToString());
  CHECK(actual == expected, "P1: the log of {} holds {} transactions from index {}; expected {}",
        node_name, actual.size(), first_index, expected.size());
}

}  // namespace tallydb

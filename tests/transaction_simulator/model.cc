#include "model.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tallydb::transaction_simulator {

ModelTransaction& Model::AddTransaction() {
  return transactions_.emplace_back(ModelTransaction{transactions_.size()});
}

void Model::HandleCommit(const LogEntry& entry) {
  const LogIndex index{state_positions_.size()};
  for (const std::string& mutation_list : entry.mutation_lists) ReplayRecord(mutation_list, index);
  state_positions_.push_back(states_.size() - 1);
}

void Model::ReplayRecord(std::string_view mutation_list, LogIndex index) {
  State logged_state = states_.back();
  State& state = states_.emplace_back(logged_state);
  for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);) {
    if (GetKeyspace(mutation->key) == kRowKeyspace) {
      logged_state[DecodeRowIndex(mutation->key)] = mutation->type == MutationType::kPut
                                                        ? OptionalRow(DecodeRow(mutation->value))
                                                        : std::nullopt;
    }
    if (GetKeyspace(mutation->key) != kMarkerKeyspace) continue;
    ModelTransaction& transaction = transactions_[DecodeRowIndex(mutation->key)];
    spdlog::debug("T{} commits at index {}", transaction.number, index);
    CHECK(transaction.may_commit && !transaction.is_reported_as_aborted &&
              transaction.commit_index == LogIndex{},
          "T{} commits twice, or although its client was told otherwise", transaction.number);
    transaction.commit_index = index;
    for (const Operation& operation : transaction.operations) {
      const OptionalRow row = state[operation.row_index];
      CHECK(!operation.is_valid_until_commit || operation.Replay(state[operation.row_index]),
            "T{} commits on [{}] after the {}", transaction.number, EncodeRow(row),
            operation.ToString());
    }
  }
  for (size_t row_index = 0; row_index < kMaximumRowCount; ++row_index) {
    CHECK(logged_state[row_index] == state[row_index],
          "entry {} leaves row {} as [{}] instead of [{}]", index, row_index,
          EncodeRow(logged_state[row_index]), EncodeRow(state[row_index]));
  }
}

void Model::AcknowledgeCommit(const ModelTransaction& transaction) {
  CHECK(transaction.commit_index != LogIndex{}, "T{} is acknowledged but not committed",
        transaction.number);
  acknowledged_index_ = std::max(acknowledged_index_, transaction.commit_index);
}

void Model::AddLock(ModelTransaction& transaction, ModelLock lock) {
  constexpr std::string_view kConflicts[] = {"...X.", "..XXX", ".XXXX", "XXXXX", ".XXX."};
  std::erase_if(lock_holders_, [&](const ModelTransaction* holder) {
    return holder == &transaction || holder->locks.empty();
  });
  for (const ModelTransaction* holder : lock_holders_) {
    if (holder->epoch != transaction.epoch &&
        !(holder->is_prepared && holder->epoch < transaction.epoch))
      continue;
    for (const ModelLock& held : holder->locks) {
      CHECK(held.resource != lock.resource ||
                kConflicts[ToInteger(held.mode)][ToInteger(lock.mode)] != 'X',
            "T{} gets mode {} on resource {}, on which T{} has mode {}", transaction.number,
            ToInteger(lock.mode), lock.resource, holder->number, ToInteger(held.mode));
    }
  }
  transaction.locks.push_back(lock);
  lock_holders_.push_back(&transaction);
}

void Model::CheckReply(const ModelTransaction& transaction, const Operation& operation,
                       LogIndex first_index, LogIndex last_index) const {
  last_index = std::min(last_index, LogIndex{state_positions_.size() - 1});
  bool is_justified = false;
  for (size_t position = state_positions_[ToInteger(first_index)];
       position <= state_positions_[ToInteger(last_index)] && !is_justified; ++position) {
    OptionalRow row = states_[position][operation.row_index];
    is_justified = std::ranges::all_of(transaction.operations,
                                       [&](const Operation& earlier) {
                                         return earlier.row_index != operation.row_index ||
                                                !earlier.is_valid_until_commit ||
                                                earlier.Replay(row);
                                       }) &&
                   operation.Replay(row);
  }
  CHECK(is_justified, "no committed state from index {} to {} gives T{} the {}", first_index,
        last_index, transaction.number, operation.ToString());
}

}  // namespace tallydb::transaction_simulator

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commit/commit_service.h"
#include "engine/mutation.h"
#include "log/log.h"

namespace tallydb {

// The replicated rows, as the clients expect them.
using Rows = std::map<std::string, std::string, std::less<>>;

void ApplyMutationList(std::string_view mutation_list, Rows& rows);
Rows ReadRows(const ReadView& view);

// Zero stands for the empty database.
using TransactionNumber = uint64_t;

// The oracle. It uses only what clients send and receive, and aborts at the first violation.
//
// Every transaction writes its number to the head row and is recorded with its parent, the
// transaction that the same primary sequenced before it. The head row of any view therefore names
// the exact rows that the view must hold, and all views and acknowledgements together must lie on
// one chain of parents.
class History {
 public:
  History();

  static std::string GetHeadKey();
  static TransactionNumber GetHead(const Rows& rows);

  TransactionNumber GetNextNumber() const { return transactions_.size(); }
  // Records transaction GetNextNumber(). `effects` includes a large write; `rows` is the result.
  void AddTransaction(TransactionNumber parent, LogPosition position, std::string effects,
                      const Rows& rows);
  // P1: the transaction is on the chain.
  void AcknowledgeTransaction(TransactionNumber number);
  // P2, P4: `view` is exactly one prefix of the chain. Returns its last transaction.
  TransactionNumber CheckView(const ReadView& view, std::string_view node_name);

  // Numbers ascend along the chain, so they compare as positions in it do.
  TransactionNumber GetLastAcknowledged() const { return last_acknowledged_; }
  Epoch GetLastCommittedEpoch() const { return transactions_[chain_.back()].position.epoch; }
  uint64_t GetUncommittedCount() const { return transactions_.size() - chain_.size(); }

  // P1: the retained entries hold each transaction of the chain once, in order, and no other.
  // Requires that every entry with a transaction is committed and has been seen in a view.
  void CheckLog(const Log& log, std::string_view node_name) const;

 private:
  struct Transaction {
    TransactionNumber parent = 0;
    LogPosition position;
    std::string effects;
    uint64_t rows_digest = 0;
    bool is_last_in_entry = true;
    std::optional<size_t> chain_index;
    LogIndex highest_view_index{};  // Of the views whose head it was.
  };

  void ExtendChain(TransactionNumber number);
  void CheckSuccession(const Transaction& predecessor, TransactionNumber successor) const;
  std::string DescribeDifference(const ReadView& view, TransactionNumber head) const;

  std::vector<Transaction> transactions_;
  std::vector<TransactionNumber> chain_;  // The transactions known to be committed.
  TransactionNumber last_acknowledged_ = 0;
};

}  // namespace tallydb

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "commit/commit_service.h"
#include "transaction/writes/write_set.h"

namespace tallydb {

// The engine effects of a transaction, ready for commit stage 1.
struct StagedWrites {
  std::string mutation_list;
  std::optional<LargeWriteId> large_write_id;
  // Sorted views of the writes. Empty if the transaction has compact locks.
  std::vector<Mutation> mutations;
  std::string change_list;  // As in TransactionRecord.
};

// The memory that a node lends to each of its transactions, so that they allocate none.
struct TransactionBuffers {
  TransactionBuffers(const TransactionManagerOptions& options, MemoryBudget& budget)
      : write_set(options, budget) {}

  template <typename Container>
  static void ClearBuffer(Container& buffer) {
    constexpr size_t kRetainedSizeBytes = 4096;
    buffer.clear();
    if (buffer.capacity() * sizeof(buffer[0]) > kRetainedSizeBytes) buffer.shrink_to_fit();
  }

  void Clear() {
    write_set.Clear();
    ClearBuffer(staged_writes.mutation_list);
    ClearBuffer(staged_writes.mutations);
    ClearBuffer(staged_writes.change_list);
    staged_writes.large_write_id.reset();
    ClearBuffer(row_value);
  }

  WriteSet write_set;
  StagedWrites staged_writes;
  std::string row_value;
};

}  // namespace tallydb

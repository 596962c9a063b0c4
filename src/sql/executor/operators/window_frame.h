#pragma once

#include <array>

#include "sql/executor/operators/window_partition.h"

namespace tallydb::sql {

// The rows [begin, end) of a partition.
struct RowRange {
  int64_t begin = 0;
  int64_t end = 0;

  int64_t GetSize() const { return end - begin; }
  bool operator==(const RowRange&) const = default;
};

// In ascending order. Without EXCLUDE, only the first range has rows.
using WindowFrame = std::array<RowRange, 3>;

// Finds the peers and the frame of each row of a partition, in time linear in its size.
class FrameFinder {
 public:
  // All arguments outlive this object's use.
  FrameFinder(const WindowCall& window, const WindowPartition& partition, Evaluator& evaluator)
      : window_(window), partition_(partition), evaluator_(evaluator) {}

  // Call before the first partition.
  Status EvaluateOffsets();
  // Call after the partition has changed.
  void Reset();
  // The arguments of these two must not decrease between two calls of Reset.
  Result<RowRange> FindPeers(int64_t group_index);
  // Overwrites the slots of the partition.
  Result<WindowFrame> FindFrame(int64_t row_index, int64_t group_index);

 private:
  // A position between two rows, which only advances.
  struct Boundary {
    WindowPartition::Cursor cursor;
    bool is_end = false;  // It follows the rows that equal its target, instead of preceding them.
    int64_t row_index = 0;
    int64_t signed_offset = 0;  // In rows or groups.
  };

  Status EvaluateOffset(const FrameBound& bound, Boundary& boundary);
  Status AdvanceToGroup(Boundary& boundary, int64_t group_index);
  Status AdvanceToShiftedKey(const FrameBound& bound, Boundary& boundary, int64_t row_index);
  Result<int64_t> FindBound(const FrameBound& bound, Boundary& boundary, int64_t row_index,
                            int64_t group_index);

  const WindowCall& window_;
  const WindowPartition& partition_;
  Evaluator& evaluator_;
  Arena arena_;
  WindowPartition::Cursor current_row_{partition_};
  Boundary frame_start_{WindowPartition::Cursor(partition_)};
  Boundary frame_end_{WindowPartition::Cursor(partition_), /*is_end=*/true};
  Boundary peers_start_{WindowPartition::Cursor(partition_)};
  Boundary peers_end_{WindowPartition::Cursor(partition_), /*is_end=*/true};
};

}  // namespace tallydb::sql

#pragma once

#include <utility>
#include <vector>

#include "sql/tree/query.h"

namespace tallydb::sql {

// Lists the tables that a statement locks, and the privileges that it needs on them.
class TableUseRecorder {
 public:
  explicit TableUseRecorder(AnalyzedStatement& statement) : statement_(statement) {}

  // The result is valid until the next call.
  TableUse& RecordTableUse(const Table& table, PrivilegeSet privileges, bool is_written);
  void RecordImplicitTableUse(const Table& table);
  // These fill TableUse::column_privileges. `slots` hold a row of `table`.
  void RecordColumnUse(const Table& table, int column_index, PrivilegeSet privileges);
  void RecordUsedColumns(const Table& table, SlotRange slots);
  // Delays RecordUsedColumns until FinishColumnUses, which follows the analysis.
  void RecordReadableRow(const Table& table, SlotRange slots) {
    readable_rows_.emplace_back(&table, slots);
  }
  void FinishColumnUses();

  // A row that a view reads through the column privileges of its owner.
  struct OwnerRow {
    const Table* table;
    SlotRange slots;
  };
  struct ExpandedView {
    const Table* view;
    std::vector<OwnerRow> owner_rows;
  };
  // The innermost view whose query is being expanded, or null. Its caller checks the owner_rows.
  ExpandedView*& GetExpandedView() { return expanded_view_; }
  // Fails with 42501 unless the owner of the view can read each used column, and at least one.
  Status CheckOwnerRows(const Catalog& catalog, const ExpandedView& expanded) const;

 private:
  AnalyzedStatement& statement_;
  std::vector<std::pair<const Table*, SlotRange>> readable_rows_;
  ExpandedView* expanded_view_ = nullptr;
};

}  // namespace tallydb::sql

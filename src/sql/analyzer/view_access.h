#pragma once

// Reading and writing tables through views.

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// Returns the view whose query is being analyzed, or null.
const Table* FindEnclosingView(const StatementBuilder& builder);

bool HasViewOption(const Table& view, std::string_view name_and_value);
inline bool HasCheckOption(const Table& view) {
  return HasViewOption(view, "check_option=local") || HasViewOption(view, "check_option=cascaded");
}
inline bool IsBarrierView(const Table& view) {
  return HasViewOption(view, "security_barrier=true");
}

// The SlotDescription::relation_name of a column that was dropped after the creation of a view.
inline constexpr std::string_view kDroppedColumnRelationName = "........pg.dropped........";

bool HasAddedOrDroppedColumns(const Table& table, const ViewSource& source);

// In the next three, `view` can be null.
bool UsesOwnerPrivileges(const Table* view);
// The privileges of a view's owner are checked at once, because the plan's catalog determines them.
Status RecordAccess(StatementBuilder& builder, const Table* view, const Table& table,
                    PrivilegeSet privileges, bool is_written);
// Gives `relation` the columns that `table` had when `view` was created.
void RestoreViewColumnNames(StatementBuilder& builder, const Table* view, const Table& table,
                            ScopeRelation& relation);

// The relation that a statement writes: a table, or a chain of views that each select from the
// next.
class WrittenRelation {
 public:
  // A row of the table as the named relation shows it.
  struct Row {
    ScopeRelation relation;
    // The WHERE clause, which can be null, of each view from the innermost.
    std::vector<std::pair<const Table*, Expression*>> conditions;
  };

  // Fails with 55000 for a view that is not automatically updatable.
  static Result<WrittenRelation> Resolve(const Catalog& catalog, const PgQuery__RangeVar& name);

  const Table& GetTable() const { return *table_; }
  // Returns the view that the statement names, or null.
  const Table* FindOutermostView() const { return views_.empty() ? nullptr : views_.front().first; }
  // Returns the view that reads the table, or null.
  const Table* FindInnermostView() const { return views_.empty() ? nullptr : views_.back().first; }
  // Returns the number of security barriers among the first `view_count` views, from the named one.
  int CountBarriers(size_t view_count = SIZE_MAX) const;

  // The caller must record the columns that it uses of the named relation.
  Status RequirePrivileges(StatementBuilder& builder, PrivilegeSet privileges) const;
  // `slots` hold a row of the table, and are not used yet. The result does not mark them as used.
  Result<Row> MapRow(StatementBuilder& builder, std::string_view alias, SlotRange slots) const;

  // Restricts `query` to the visible rows of `target_row`, and adds the checks of WITH CHECK
  // OPTION.
  Status ApplyViewConditions(StatementBuilder& builder, const Row& target_row, Query& query) const;

 private:
  const Table* table_ = nullptr;
  std::vector<std::pair<const Table*, std::shared_ptr<const ParseTree>>>
      views_;  // From the named one.
};

// Returns whether that column of `view`, or else any column, can be written.
bool IsUpdatableView(const Catalog& catalog, const Table& view,
                     std::optional<size_t> column_index = std::nullopt);

}  // namespace tallydb::sql

#include "cli/migration_foreign_keys.h"

#include <absl/strings/str_join.h>

#include <numeric>

#include "cli/migration_table_access.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

// One end of a foreign key.
struct KeyEnd {
  // Returns a subquery for the keys of the rows with `condition`, in the columns key_0, key_1, ...
  std::string FormatKeys(std::string_view condition, std::string_view alias) const {
    std::vector<std::string> items;
    items.reserve(column_names.size());
    for (const std::string& name : column_names)
      items.push_back(fmt::format("{} AS key_{}", sql::QuoteRemoteName(name), items.size()));
    return fmt::format("(SELECT {} FROM {} WHERE {}) AS {}", absl::StrJoin(items, ", "),
                       table->FormatScan(), condition, alias);
  }
  std::string FormatStayingCondition() const { return "(" + moving_condition + ") IS NOT TRUE"; }

  const SideTable* table = nullptr;
  std::string moving_condition;  // "true" or "false" if all rows or none move.
  std::vector<std::string> column_names;
};

struct SplitForeignKey {
  // Repeats `pattern` for the index of each column.
  std::string FormatForColumns(std::string_view pattern) const {
    std::string text = "true";
    for (size_t index = 0; index < child.column_names.size(); ++index)
      text += " AND " + fmt::format(fmt::runtime(pattern), index);
    return text;
  }
  std::string FormatJoin(std::string_view child_condition,
                         std::string_view parent_condition) const {
    return fmt::format("SELECT FROM {} JOIN {} ON {} LIMIT 1",
                       child.FormatKeys(child_condition, "child"),
                       parent.FormatKeys(parent_condition, "parent"),
                       FormatForColumns("child.key_{0} = parent.key_{0}"));
  }
  bool CanChildStay() const {
    return child.moving_condition != "true" && parent.moving_condition != "false";
  }
  bool CanParentStay() const {
    return child.moving_condition != "false" && parent.moving_condition != "true";
  }
  std::string FormatStayingChildQuery() const {
    return FormatJoin(child.FormatStayingCondition(), parent.moving_condition);
  }
  std::string FormatOrphanQuery(std::string_view child_condition) const {
    return fmt::format(
        "SELECT FROM {} WHERE {} AND NOT EXISTS (SELECT FROM {} WHERE {}) LIMIT 1",
        child.FormatKeys(child_condition, "child"), FormatForColumns("child.key_{0} IS NOT NULL"),
        parent.FormatKeys("true", "parent"), FormatForColumns("child.key_{0} = parent.key_{0}"));
  }
  std::string FormatName() const {
    return fmt::format("foreign key {} of table {}", sql::QuoteRemoteName(name),
                       child.table->FormatName());
  }

  std::string name;
  bool is_validated = false;
  KeyEnd child;
  KeyEnd parent;
};

std::string FormatMovingCondition(const SideSchema& schema, const SideTable& table) {
  if (schema.AreAllTables()) return "true";
  std::vector<std::string> conditions;
  for (const MigratedTable& migrated : schema.GetMigratedTables()) {
    const std::vector<const SideTable*> members = schema.ListTree(*migrated.table);
    if (std::ranges::count(members, &table) > 0) return migrated.FormatCondition();
    if (!table.is_partitioned || std::ranges::count(schema.ListTree(table), migrated.table) == 0)
      continue;
    for (const SideTable* member : members)
      conditions.push_back(
          fmt::format("tableoid = {} AND ({})", member->oid, migrated.FormatCondition()));
  }
  return conditions.empty() ? "false" : absl::StrJoin(conditions, " OR ");
}

Result<std::vector<SplitForeignKey>> FetchForeignKeys(const SideSchema& schema) {
  ASSIGN_OR_RETURN(
      const auto rows,
      schema.GetSide().QueryRows(
          "SELECT c.oid, conname, convalidated, conrelid, confrelid, child.attname, parent.attname "
          "FROM pg_constraint c JOIN generate_series(1, 32) k ON k <= cardinality(conkey) JOIN "
          "pg_attribute child ON child.attrelid = conrelid AND child.attnum = conkey[k] JOIN "
          "pg_attribute parent ON parent.attrelid = confrelid AND parent.attnum = confkey[k] "
          "WHERE contype = 'f' AND conparentid = 0 ORDER BY c.oid, k",
          7));
  std::vector<SplitForeignKey> keys;
  std::string key_oid;
  for (const std::vector<std::string>& row : rows) {
    const auto child = schema.GetTables().find(std::stoul(row[3]));
    const auto parent = schema.GetTables().find(std::stoul(row[4]));
    if (child == schema.GetTables().end() || parent == schema.GetTables().end()) continue;
    if (std::exchange(key_oid, row[0]) != row[0])
      keys.push_back({row[1],
                      row[2] == "t",
                      {&child->second, FormatMovingCondition(schema, child->second)},
                      {&parent->second, FormatMovingCondition(schema, parent->second)}});
    keys.back().child.column_names.push_back(row[5]);
    keys.back().parent.column_names.push_back(row[6]);
  }
  return keys;
}

Status RefuseCrossingRows(MigrationSide& side, const SplitForeignKey& key, const std::string& query,
                          std::string_view cause) {
  ASSIGN_OR_RETURN(const bool has_row,
                   HasUserRow(side, {key.child.table, key.parent.table}, query));
  if (!has_row) return {};
  return side.AnnotateError(MakeError(StatusCode::kForeignKeyViolation,
                                      "under {}, {}; move both rows or neither, or drop that key",
                                      key.FormatName(), cause));
}

// Consecutive statements of one owner share a refresh, whose locks last until the commit.
std::vector<MigratedTable> SortTablesByOwner(const SideSchema& schema) {
  std::vector<MigratedTable> tables = schema.GetMigratedTables();
  std::ranges::stable_sort(
      tables, {}, [](const MigratedTable& migrated) { return migrated.table->owner_name; });
  return tables;
}

bool HasMemberAmong(const SideSchema& schema, const SideTable& table,
                    const std::set<sql::Oid>& oids) {
  return std::ranges::any_of(schema.ListTree(table),
                             [&](const SideTable* member) { return oids.contains(member->oid); });
}

// The tables of one statement, which deletes their migrated rows.
struct Deletion {
  std::vector<MigratedTable> tables;
  bool is_cycle = false;
};

// Deletes the rows of a table before those that they reference. Keys are checked at the end of a
// statement, so one statement deletes those of a cycle. It can have only 500 tables.
// Omits the tables whose trees have one of `omitted_oids`.
void AppendOrderedDeletes(std::vector<Deletion>& deletions, const SideSchema& schema,
                          const std::vector<SplitForeignKey>& keys,
                          const std::set<sql::Oid>& omitted_oids = {}) {
  std::vector<MigratedTable> tables = SortTablesByOwner(schema);
  std::erase_if(tables, [&](const MigratedTable& migrated) {
    return HasMemberAmong(schema, *migrated.table, omitted_oids);
  });
  std::map<const SideTable*, std::vector<size_t>> indexes_by_relative;
  for (size_t index = 0; index < tables.size(); ++index) {
    const SideTable& table = *tables[index].table;
    for (const auto& relatives : {schema.ListTree(table), schema.ListAncestors(table)}) {
      for (const SideTable* relative : relatives) indexes_by_relative[relative].push_back(index);
    }
  }
  std::vector<std::vector<size_t>> parent_indexes(tables.size());
  std::vector<size_t> child_counts(tables.size());
  for (const SplitForeignKey& key : keys) {
    for (const size_t child : indexes_by_relative[key.child.table]) {
      for (const size_t parent : indexes_by_relative[key.parent.table]) {
        if (parent == child) continue;
        parent_indexes[child].push_back(parent);
        ++child_counts[parent];
      }
    }
  }
  std::vector<size_t> order;
  for (size_t index = 0; index < tables.size(); ++index) {
    if (child_counts[index] == 0) order.push_back(index);
  }
  for (size_t position = 0; position < order.size(); ++position) {
    deletions.push_back({{tables[order[position]]}});
    for (const size_t parent : parent_indexes[order[position]]) {
      if (--child_counts[parent] == 0) order.push_back(parent);
    }
  }
  // Unconnected cycles have separate statements, so that each can run as its own owner.
  std::vector<size_t> component_ids(tables.size());
  std::iota(component_ids.begin(), component_ids.end(), 0);
  for (size_t index = 0; index < tables.size(); ++index) {
    if (child_counts[index] == 0) continue;
    for (const size_t parent : parent_indexes[index])
      std::ranges::replace(component_ids, size_t{component_ids[parent]},
                           size_t{component_ids[index]});
  }
  std::map<size_t, std::vector<MigratedTable>> cycles;
  for (size_t index = 0; index < tables.size(); ++index) {
    if (child_counts[index] != 0) cycles[component_ids[index]].push_back(tables[index]);
  }
  for (const auto& [id, cycle] : cycles) deletions.push_back({cycle, /*is_cycle=*/true});
}

// A trigger needs the operator's search_path, in which another role can overload a function of a
// filter. So the operator deletes through views, whose rows this adds to `view_rows` by name.
TableStatement FormatDeletion(const SideSchema& schema, const Deletion& deletion,
                              const std::set<sql::Oid>& trigger_table_oids,
                              std::map<std::string, std::string>& view_rows) {
  TableStatement statement;
  for (const MigratedTable& migrated : deletion.tables) {
    statement.tables.push_back(migrated.table);
    statement.fires_triggers |= HasMemberAmong(schema, *migrated.table, trigger_table_oids);
  }
  const bool uses_views = statement.fires_triggers && AreAccessedAsSuperuser(statement.tables);
  std::string text;
  for (const MigratedTable& migrated : deletion.tables) {
    std::string rows = migrated.FormatRows();
    if (uses_views && !migrated.row_filter.empty()) {
      const std::string name =
          fmt::format(R"("{}".moved_rows_{})", schema.GetSide().GetName(), migrated.table->oid);
      view_rows[name] = std::exchange(rows, name);
    }
    text += deletion.is_cycle ? fmt::format("{} deletion_{} AS (DELETE FROM {})\n",
                                            text.empty() ? "WITH" : ",", migrated.table->oid, rows)
                              : fmt::format("DELETE FROM {};", rows);
  }
  statement.text =
      deletion.is_cycle ? fmt::format("EXECUTE {};", sql::QuoteLiteral(text + "SELECT")) : text;
  return statement;
}

}  // namespace

Status CheckForeignKeys(const SideSchema& source, const SideSchema& target, bool has_rows) {
  if (source.AreAllTables()) return {};
  constexpr std::string_view kOrphanCause = "a row that moves has no parent on the other side";
  ASSIGN_OR_RETURN(const auto source_keys, FetchForeignKeys(source));
  ASSIGN_OR_RETURN(const auto target_keys, FetchForeignKeys(target));
  for (const SplitForeignKey& key : source_keys) {
    if (key.CanChildStay())
      RETURN_IF_ERROR(RefuseCrossingRows(source.GetSide(), key, key.FormatStayingChildQuery(),
                                         "a row that stays references a row that moves"));
  }
  for (const SplitForeignKey& key : target_keys) {
    // A subscription deletes a parent without checking the references to it.
    if (has_rows && key.is_validated && key.CanChildStay())
      RETURN_IF_ERROR(RefuseCrossingRows(
          target.GetSide(), key, key.FormatOrphanQuery(key.child.FormatStayingCondition()),
          "a row that stays references a row that the other side has deleted"));
    if (!key.CanParentStay() || !key.is_validated) continue;
    if (has_rows) {
      RETURN_IF_ERROR(RefuseCrossingRows(
          target.GetSide(), key, key.FormatOrphanQuery(key.child.moving_condition), kOrphanCause));
      continue;
    }
    // The target can have its own copy of a parent table, such as one of currencies.
    ASSIGN_OR_RETURN(
        const bool has_parents,
        HasUserRow(target.GetSide(), {key.parent.table},
                   fmt::format("SELECT FROM {} LIMIT 1", key.parent.table->FormatScan())));
    if (has_parents && &source != &target) continue;
    for (const SplitForeignKey& other : source_keys) {
      if (other.child.table->FormatName() != key.child.table->FormatName() ||
          other.parent.table->FormatName() != key.parent.table->FormatName() ||
          other.child.column_names != key.child.column_names)
        continue;
      RETURN_IF_ERROR(RefuseCrossingRows(
          source.GetSide(), other,
          other.FormatJoin(other.child.moving_condition, other.parent.FormatStayingCondition()),
          kOrphanCause));
    }
  }
  return {};
}

Result<std::string> FormatRowRemoval(const SideSchema& schema) {
  ASSIGN_OR_RETURN(const auto keys, FetchForeignKeys(schema));
  std::vector<TableStatement> statements;
  for (const SplitForeignKey& key : keys) {
    if (!key.CanChildStay()) continue;
    // The locks exclude new references.
    statements.push_back(
        {{key.child.table, key.parent.table},
         fmt::format("PERFORM FROM {} WHERE {} FOR UPDATE; IF EXISTS ({}) THEN "
                     "RAISE foreign_key_violation USING MESSAGE = {}; END IF;",
                     key.parent.table->FormatScan(), key.parent.moving_condition,
                     key.FormatStayingChildQuery(),
                     sql::QuoteLiteral(fmt::format(
                         "under {}, a row that stays references a deleted row", key.FormatName()))),
         /*is_query=*/true});
  }
  std::vector<Deletion> deletions;
  AppendOrderedDeletes(deletions, schema, keys);
  // A DELETE trigger can insert into a table whose rows have already been deleted.
  ASSIGN_OR_RETURN(
      const auto rows,
      schema.GetSide().QueryRows(
          fmt::format("SELECT tgrelid FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE "
                      "tgtype::int & 8 <> 0 AND NOT tgisinternal AND tgrelid IN ({0}) AND "
                      "pronamespace NOT IN (SELECT pronamespace FROM pg_proc WHERE proname = "
                      "'is_refused') UNION SELECT ev_class FROM pg_rewrite WHERE ev_class IN ({0})",
                      FormatOidList(schema.ListMigratedOids(/*includes_ancestors=*/false))),
          1));
  std::set<sql::Oid> trigger_table_oids;
  for (const std::vector<std::string>& row : rows) trigger_table_oids.insert(std::stoul(row[0]));
  if (!trigger_table_oids.empty())
    AppendOrderedDeletes(deletions, schema, keys, trigger_table_oids);
  std::map<std::string, std::string> view_rows;
  for (const Deletion& deletion : deletions)
    statements.push_back(FormatDeletion(schema, deletion, trigger_table_oids, view_rows));
  // A trigger or a rule can keep a row, which both sides would then accept writes of.
  for (const MigratedTable& migrated : SortTablesByOwner(schema)) {
    statements.push_back(
        {{migrated.table},
         fmt::format(
             "IF EXISTS (SELECT FROM {}) THEN RAISE object_not_in_prerequisite_state USING MESSAGE "
             "= {}; END IF;",
             migrated.FormatRows(),
             sql::QuoteLiteral(fmt::format(
                 "table {} still has moved rows; disable the triggers or rules that keep or insert "
                 "them while this script runs",
                 migrated.table->FormatName()))),
         /*is_query=*/true});
  }
  std::string view_creation;
  std::string view_removal;
  for (const auto& [name, text] : view_rows) {
    view_creation += fmt::format("CREATE VIEW {} AS SELECT * FROM {};", name, text);
    view_removal += fmt::format("DROP VIEW {};", name);
  }
  const MigrationSide& side = schema.GetSide();
  return FormatOperatorDdl(side, view_creation) + FormatOwnerScript(side, statements) +
         FormatOperatorDdl(side, view_removal);
}

}  // namespace tallydb::cli

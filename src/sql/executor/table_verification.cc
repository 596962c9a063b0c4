#include "sql/executor/table_verification.h"

#include <set>

#include "base/checksum.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/bound_text.h"
#include "sql/catalog/catalog_codec.h"
#include "sql/evaluator/evaluator.h"
#include "sql/executor/table_layout.h"
#include "sql/system/name_resolver.h"

namespace tallydb::sql {
namespace {

Status VisitKeyspace(
    const EngineSnapshot& snapshot, KeyspaceId keyspace,
    absl::FunctionRef<Status(std::string_view key, std::string_view value)> visit) {
  const auto cursor = snapshot.OpenCursor(MakeKeyspaceRange(keyspace), ScanDirection::kForward);
  while (true) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return {};
    RETURN_IF_ERROR(visit(cursor->GetKey(), cursor->GetValue()));
  }
}

uint64_t ComputeEntryChecksum(std::string_view key, std::string_view value) {
  return ComputeChecksum(value, ComputeChecksum(key));
}

// Removes the expressions that need a session, and the constraints that rows need not satisfy.
Table CopyVerifiableDefinition(Table table) {
  std::erase_if(table.checks, [](const CheckConstraint& check) {
    return !check.is_validated || !ListBoundReferences(check.expression).empty();
  });
  std::erase_if(table.indexes, [](const Index& index) { return !index.is_valid; });
  for (Column& column : table.columns) column.is_generated = false;
  return table;
}

class TableVerifier {
 public:
  TableVerifier(const Catalog& catalog, const Table& table, std::set<std::string>& mismatches)
      : catalog_(catalog),
        table_(CopyVerifiableDefinition(table)),
        mismatches_(mismatches),
        expected_sums_(table_.indexes.size()) {}

  Status VerifyTable(const EngineSnapshot& snapshot) {
    AnalyzedStatement statement;
    StatementBuilder builder(statement, &catalog_, /*text=*/{});
    ASSIGN_OR_RETURN(const WriteRules* rules, GetWriteRules(builder, table_));
    Arena arena;
    Evaluator evaluator(statement.slots.size());
    evaluator.Begin({.arena = &arena}, {});
    RETURN_IF_ERROR(VisitKeyspace(
        snapshot, table_.keyspace, [&](std::string_view key, std::string_view value) -> Status {
          evaluator.ResetArena(arena);
          RETURN_IF_ERROR(DecodeTableRow(table_, value, evaluator.GetSlots(rules->row_slots)));
          RETURN_IF_ERROR(CheckConstraints(*rules, evaluator));
          return AddExpectedEntries(*rules, evaluator, key);
        }));
    for (size_t i = 0; i < table_.indexes.size(); ++i) {
      uint64_t sum = 0;
      RETURN_IF_ERROR(VisitKeyspace(snapshot, table_.indexes[i].keyspace,
                                    [&](std::string_view key, std::string_view value) {
                                      sum += ComputeEntryChecksum(key, value);
                                      return MakeOkStatus();
                                    }));
      if (sum != expected_sums_[i]) AddMismatch("index", table_.indexes[i].name);
    }
    return {};
  }

 private:
  Status CheckConstraints(const WriteRules& rules, Evaluator& evaluator) {
    const RowView row = evaluator.GetSlots(rules.row_slots);
    for (size_t i = 0; i < table_.columns.size(); ++i) {
      if (table_.columns[i].is_not_null && row[i].IsNull())
        AddMismatch("NOT NULL column", table_.columns[i].name);
    }
    for (size_t i = 0; i < rules.checks.size(); ++i) {
      if (rules.checks[i]->volatility != Volatility::kImmutable) continue;
      Value result;
      RETURN_IF_ERROR(evaluator.Evaluate(*rules.checks[i], result));
      if (!result.IsNull() && !result.GetBool()) AddMismatch("constraint", table_.checks[i].name);
    }
    return {};
  }

  Status AddExpectedEntries(const WriteRules& rules, Evaluator& evaluator, std::string_view key) {
    for (size_t i = 0; i < table_.indexes.size(); ++i) {
      const IndexExpressions& expressions = rules.indexes[i];
      if (expressions.predicate != nullptr) {
        ASSIGN_OR_RETURN(const bool is_indexed,
                         evaluator.TestConditions({&expressions.predicate, 1}));
        if (!is_indexed) continue;
      }
      key_values_.resize(expressions.keys.size());
      RETURN_IF_ERROR(evaluator.EvaluateAll(expressions.keys, key_values_.data()));
      EncodeIndexEntry(table_.indexes[i], evaluator.GetSlots(rules.row_slots), key, entry_,
                       key_values_);
      expected_sums_[i] += ComputeEntryChecksum(entry_.key, entry_.value);
    }
    return {};
  }

  void AddMismatch(std::string_view kind, std::string_view name) {
    mismatches_.insert(fmt::format("{} \"{}\" of table {}", kind, name,
                                   FormatQualifiedName(catalog_, table_.schema_id, table_.name)));
  }

  const Catalog& catalog_;
  const Table table_;
  std::set<std::string>& mismatches_;
  std::vector<uint64_t> expected_sums_;  // By index. A sum does not depend on the order of entries.
  std::vector<Value> key_values_;
  IndexEntry entry_;
};

}  // namespace

Result<uint64_t> VerifyTables(const EngineSnapshot& snapshot) {
  Catalog catalog;
  RETURN_IF_ERROR(VisitKeyspace(
      snapshot, kCatalogKeyspace, [&](std::string_view, std::string_view value) -> Status {
        ASSIGN_OR_RETURN(CatalogObject object, DecodeCatalogObject(value));
        catalog.Put(std::move(object));
        return {};
      }));
  std::set<std::string> mismatches;
  for (const auto& [id, table] : catalog.GetTables()) {
    const Status status = TableVerifier(catalog, *table, mismatches).VerifyTable(snapshot);
    if (!status.IsOk())
      return MakeError(status.GetCode(), "cannot verify table \"{}\": {}", table->name,
                       status.GetMessage());
  }
  if (mismatches.empty()) return catalog.GetTables().size();
  return MakeError(StatusCode::kDataCorrupted, "stored rows do not match {}",
                   fmt::join(mismatches, ", "))
      .WithHint("Correct the rows that violate a constraint, and run REINDEX on each index.");
}

}  // namespace tallydb::sql

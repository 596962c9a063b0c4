#include "sql/executor/index_builds/table_verification.h"

#include <set>

#include "base/checksum.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/bound_text.h"
#include "sql/catalog/catalog_codec.h"
#include "sql/evaluator/evaluator.h"
#include "sql/executor/index_builds/index_builder.h"
#include "sql/executor/table_layout.h"
#include "sql/names/name_resolver.h"
#include "transaction/engine_reads.h"
#include "transaction/two_phase/prepared_writes.h"

namespace tallydb::sql {
namespace {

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
        differences_(table_.indexes.size()) {}

  // With `includes_prepared_writes`, verifies the state after every prepared transaction commits.
  Status VerifyTable(const EngineSnapshot& snapshot, bool includes_prepared_writes) {
    AnalyzedStatement statement;
    StatementBuilder builder(statement, &catalog_, /*text=*/{});
    // The constraints of a domain can need a session, or be newer than a row.
    builder.GetCoercer().ExchangeOmitsDomainChecks(true);
    ASSIGN_OR_RETURN(const WriteRules* rules, GetWriteRules(builder, table_));
    Arena arena;
    Evaluator evaluator(statement.slots.size());
    evaluator.Begin({.arena = &arena}, {});
    const auto add_row = [&](std::string_view key, std::string_view value, int sign = 1) -> Status {
      const auto index = std::ranges::find(table_.indexes, GetKeyspace(key), &Index::keyspace);
      if (index != table_.indexes.end())
        return SubtractStoredEntry(*rules, index - table_.indexes.begin(), key, value, sign);
      if (GetKeyspace(key) != table_.keyspace) return {};
      evaluator.ResetArena(arena);
      RETURN_IF_ERROR(DecodeTableRow(table_, value, evaluator.GetSlots(rules->row_slots)));
      RETURN_IF_ERROR(CheckConstraints(*rules, evaluator));
      return AddExpectedEntries(*rules, evaluator, key, sign);
    };
    RETURN_IF_ERROR(VisitKeyspace(snapshot, table_.keyspace, add_row));
    for (const Index& index : table_.indexes)
      RETURN_IF_ERROR(VisitKeyspace(snapshot, index.keyspace, add_row));
    std::string old_value;
    const auto add_mutation = [&](const Mutation& mutation) -> Status {
      ASSIGN_OR_RETURN(const bool has_old_value, ReadEngineRow(snapshot, mutation.key, old_value));
      if (has_old_value) RETURN_IF_ERROR(add_row(mutation.key, old_value, -1));
      return mutation.type == MutationType::kPut ? add_row(mutation.key, mutation.value) : Status();
    };
    if (includes_prepared_writes) RETURN_IF_ERROR(VisitPreparedWrites(snapshot, add_mutation));
    for (size_t i = 0; i < table_.indexes.size(); ++i) {
      const Index& index = table_.indexes[i];
      if (rules->indexes[i].calls_routine && (!index.predicate.empty() || index.IsInverted())) {
        RETURN_IF_ERROR(CheckEntriesHaveRows(snapshot, index));
      } else if (differences_[i] != 0) {
        AddMismatch("index", index.name);
      }
    }
    return {};
  }

 private:
  // No session can run the functions of an index, so such an index need only name each row once.
  Status SubtractStoredEntry(const WriteRules& rules, size_t position, std::string_view key,
                             std::string_view value, int sign) {
    if (!rules.indexes[position].calls_routine) {
      differences_[position] -= sign * ComputeEntryChecksum(key, value);
      return {};
    }
    std::string row_key;
    RETURN_IF_ERROR(DecodeRowKey(table_, table_.indexes[position], key, value, row_key));
    differences_[position] -= sign * ComputeChecksum(row_key);
    return {};
  }

  // For an index with a function whose number of entries for a row is unknown.
  Status CheckEntriesHaveRows(const EngineSnapshot& snapshot, const Index& index) {
    std::string row_key;
    std::string row;
    return VisitKeyspace(
        snapshot, index.keyspace, [&](std::string_view key, std::string_view value) -> Status {
          RETURN_IF_ERROR(DecodeRowKey(table_, index, key, value, row_key));
          ASSIGN_OR_RETURN(const bool has_row, ReadEngineRow(snapshot, row_key, row));
          if (!has_row) AddMismatch("index", index.name);
          return {};
        });
  }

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

  Status AddExpectedEntries(const WriteRules& rules, Evaluator& evaluator, std::string_view key,
                            int sign) {
    for (size_t i = 0; i < table_.indexes.size(); ++i) {
      const IndexExpressions& expressions = rules.indexes[i];
      if (expressions.calls_routine) {
        differences_[i] += sign * ComputeChecksum(key);
        continue;
      }
      if (expressions.predicate != nullptr) {
        ASSIGN_OR_RETURN(const bool is_indexed,
                         evaluator.TestConditions({&expressions.predicate, 1}));
        if (!is_indexed) continue;
      }
      key_values_.resize(expressions.keys.size());
      RETURN_IF_ERROR(evaluator.EvaluateAll(expressions.keys, key_values_.data()));
      RETURN_IF_ERROR(VisitIndexEntries(
          table_, table_.indexes[i], evaluator.GetSlots(rules.row_slots), key, key_values_,
          [&](const IndexEntry& entry) {
            differences_[i] += sign * ComputeEntryChecksum(entry.key, entry.value);
            return MakeOkStatus();
          }));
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
  // By index: the checksums of the expected entries minus those of the stored ones, in any order.
  std::vector<uint64_t> differences_;
  std::vector<Value> key_values_;
};

Result<bool> HasExpectedEntries(const ReadView& view, const Table& table, const Index& index) {
  ASSIGN_OR_RETURN(const Catalog catalog, ReadSnapshotCatalog(*view.snapshot, view.group_format));
  Table definition = CopyWithOnlyIndex(table, index);
  for (Column& column : definition.columns) column.is_not_null = false;
  std::set<std::string> mismatches;
  RETURN_IF_ERROR(TableVerifier(catalog, definition, mismatches)
                      .VerifyTable(*view.snapshot, /*includes_prepared_writes=*/true));
  return mismatches.empty();
}

}  // namespace

Result<Catalog> ReadSnapshotCatalog(const EngineSnapshot& snapshot, GroupFormat format) {
  Catalog catalog;
  bool has_version1_origin = false;
  RETURN_IF_ERROR(VisitKeyspace(
      snapshot, kCatalogKeyspace, [&](std::string_view key, std::string_view value) -> Status {
        if (key == MakeCatalogKey(kDatabaseObjectId)) {  // The first row.
          ASSIGN_OR_RETURN(has_version1_origin, HasVersion1Origin(value, format));
        }
        ASSIGN_OR_RETURN(CatalogObject object, DecodeCatalogObject(value, has_version1_origin));
        catalog.Put(std::move(object));
        return {};
      }));
  return catalog;
}

Status CheckIndexIsTrusted(StatementScope& statement, const Table& table, const Index& index) {
  const auto compare_entries = [&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const auto view, statement.GetConnection().GetPublishedView());
    Result<bool> result = false;
    RunBlocking([&] { result = HasExpectedEntries(*view, table, index); });
    return result;
  };
  ASSIGN_OR_RETURN(const bool is_trusted,
                   statement.CheckKeyspaceOnce(index.keyspace, compare_entries));
  if (is_trusted) return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "unique index \"{}\" of table \"{}\" must be rebuilt", index.name, table.name)
      .WithDetail("Its predicate selected other rows in release 0.1.0.")
      .WithHint("Run REINDEX INDEX on it.");
}

Result<uint64_t> VerifyTables(const EngineSnapshot& snapshot, GroupFormat format) {
  ASSIGN_OR_RETURN(const Catalog catalog, ReadSnapshotCatalog(snapshot, format));
  std::set<std::string> mismatches;
  for (const auto& [id, table] : catalog.GetTables()) {
    const Status status = TableVerifier(catalog, *table, mismatches)
                              .VerifyTable(snapshot, /*includes_prepared_writes=*/false);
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

#pragma once

// A compact way to declare system tables and to produce their rows.

#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/ids.h"
#include "sql/analyzer/schema_expressions.h"
#include "sql/catalog/catalog.h"
#include "sql/names/system_tables.h"
#include "sql/types/session_services.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {

// One value of a row. It takes the type of its column, and does not copy a string.
struct Cell {
  Cell(const Value& source) : value(source) {}
  Cell(std::nullopt_t /*null*/) {}
  Cell(WallTime time) : value(Value::MakeInt8(ConvertToTimestamp(time))) {}
  template <typename T>
    requires std::is_integral_v<T> || std::is_enum_v<T>
  Cell(T integer) : value(Value::MakeInt8(static_cast<int64_t>(integer))) {}
  template <std::convertible_to<std::string_view> T>
  Cell(const T& text) : value(Value::MakeText(text)) {}
  template <typename T>
  Cell(const std::optional<T>& source) : value(source ? Cell(*source).value : Value()) {}

  Value value;
};

inline Cell MakeNullIfEmpty(std::string_view text) {
  return text.empty() ? Cell(std::nullopt) : text;
}

// Receives the rows of one scan. After an error it ignores further rows.
class RowWriter {
 public:
  RowWriter(EvaluationContext& context, const Value& lookup_value, const VirtualTable& table,
            std::span<const std::optional<std::string>> constants,
            VirtualTable::RowConsumer consume);

  EvaluationContext& GetContext() const { return context_; }
  // Omits DDL that has run since the statement began, as a snapshot does.
  const Catalog& GetCatalog() const {
    return context_.statement_catalog != nullptr ? *context_.statement_catalog
                                                 : GetCurrentCatalog();
  }
  const Catalog& GetCurrentCatalog() const { return context_.session->GetCatalog(); }
  SchemaContext GetSchemaContext() const { return {GetCatalog(), context_}; }
  SystemState& GetSystemState() const { return context_.session->GetSystemState(); }
  const Value& GetLookupValue() const { return lookup_value_; }
  Arena& GetArena() { return arena_; }  // Lives until the end of the scan.
  const Status& GetStatus() const { return status_; }
  void SetError(Status status) { status_ = std::move(status); }

  Value MakeIntegerArray(TypeId type, std::span<const int64_t> integers);

  // `cells` has one element for each column without a constant.
  void AddRow(std::initializer_list<Cell> cells);

 private:
  EvaluationContext& context_;
  const Value& lookup_value_;
  const VirtualTable& table_;
  VirtualTable::RowConsumer consume_;
  Arena arena_;
  std::vector<Value> row_;
  std::vector<size_t> cell_column_indexes_;
  Status status_;
};

class TableBuilder {
 public:
  using Produce = void (*)(RowWriter& writer);

  TableBuilder(Oid schema_oid, std::vector<SystemTable>& tables)
      : schema_oid_(schema_oid), tables_(tables) {}

  // `columns` is a list such as "oid:oid relkind:char relpages:int4=0 relacl:_text=null": a name, a
  // catalog type name and, optionally, the constant of every row. A table without `produce`
  // describes a feature that TallyDB does not have, and is empty. `oid` is PostgreSQL's, or 0.
  // The columns that a released table has gained follow "|"; see SystemTable::stable_column_count.
  SystemTable& AddTable(std::string_view name, Oid oid, std::string_view columns,
                        Produce produce = nullptr);

 private:
  Oid schema_oid_;
  std::vector<SystemTable>& tables_;
};

// One for each file of tables.
void AddBuiltinObjectTables(TableBuilder& builder);
void AddCatalogTables(TableBuilder& builder);
void AddConnectionViews(TableBuilder& builder);
void AddDependencyTables(TableBuilder& builder);
void AddEmptyTables(TableBuilder& builder);
void AddNodeStatisticsViews(TableBuilder& builder);
void AddSettingsView(TableBuilder& builder);
void AddOperatorClassTable(TableBuilder& builder);
void AddPublicationTables(TableBuilder& builder);
void AddPublishedTablesView(TableBuilder& builder);
void AddReplicationSlotsView(TableBuilder& builder);
void AddSubscriptionTable(TableBuilder& builder);
void AddSubscriptionViews(TableBuilder& builder);
void AddTypeTables(TableBuilder& builder);
void AddRelationTables(TableBuilder& builder);
void AddMonitoringViews(TableBuilder& builder);
void AddStatisticsViews(TableBuilder& builder);
void AddInformationSchemaViews(TableBuilder& builder);
void AddRoutineTables(TableBuilder& catalog_builder, TableBuilder& information_schema_builder);

}  // namespace tallydb::sql

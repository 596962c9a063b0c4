#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/literal_extractor.h"
#include "sql/session/statement_runner.h"

namespace tallydb::sql {

// Runs Query messages. As in PostgreSQL, every statement is parsed before the first one runs.
class SimpleQueryRunner {
 public:
  SimpleQueryRunner(SessionContext& context, StatementRunner& runner)
      : context_(context), runner_(runner) {}

  Status Run(std::string_view text);

 private:
  struct Item {
    StatementTemplate statement;
    ParsedStatementPointer parsed;  // Its parameters are statement.literals.
  };

  Status RunStatements(std::string_view text);
  // Returns the number of items, or nullopt if the text needs the parser.
  std::optional<size_t> SplitWithoutParser(std::string_view text);
  Result<size_t> SplitWithParser(std::string_view text);
  Item& GetItem(size_t index);

  Status RunItem(Item& item, bool is_last);
  // Chooses the plan, locks its tables, and converts the literals to its parameter types.
  Status BindQuery(Item& item, Portal& portal);
  // Replaces the template of `item` by one that keeps `retained_literals`, or all if that is null.
  Status RestoreLiterals(Item& item, const std::vector<std::string>* retained_literals);
  // `types` is empty to leave each literal its own type.
  Status BindLiterals(const Item& item, std::span<const Type> types, Portal& portal);

  SessionContext& context_;
  StatementRunner& runner_;
  std::vector<Item> items_;  // Reused, so that a repeated query allocates no memory.
  const std::shared_ptr<PreparedStatement> statement_ = std::make_shared<PreparedStatement>();
};

}  // namespace tallydb::sql

#include "sql/session/simple_query.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/fiber.h"
#include "sql/session/statement_classification.h"
#include "sql/types/cast.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// A longer query goes to the parser, which runs outside the event loop.
constexpr size_t kMaximumExtractedQuerySizeBytes = 256 << 10;
// The buffers of a longer query are freed after it.
constexpr size_t kMaximumRetainedQuerySizeBytes = 8 << 10;
// A short transaction in one query runs without a yield, so that it holds its locks briefly.
constexpr size_t kStatementsPerYield = 16;

// Returns the literals in the predicates of the partial indexes that `plan` could use.
std::vector<std::string> ListPredicateLiterals(const CompiledStatement& plan) {
  std::vector<std::string> literals;
  StatementTemplate predicate;
  for (const TableUse& use : plan.tables) {
    for (const Index& index : use.table->indexes) {
      std::string_view text = index.predicate;
      if (!ExtractLiterals(text, predicate)) continue;
      for (const Literal& literal : predicate.literals) literals.emplace_back(literal.text);
    }
  }
  return literals;
}

Status ConvertLiteral(const Literal& literal, Arena& arena, Value& value) {
  if (IsIntegerType(literal.type)) {
    value = Value::MakeInteger(literal.type, literal.integer);
    return MakeOkStatus();
  }
  if (literal.type == TypeId::kNumeric) return ParseNumberLiteral(literal.text, arena, value);
  value = Value::MakeBytes(TypeId::kUnknown, literal.HasDoubledQuotes()
                                                 ? arena.CopyBytes(literal.Unescape())
                                                 : literal.text);
  return MakeOkStatus();
}

}  // namespace

Status SimpleQueryRunner::Run(std::string_view text) {
  Status status = RunStatements(text);
  context_.GetBlock().SetIsInMultiStatementQuery(false);
  if (text.size() > kMaximumRetainedQuerySizeBytes) {
    items_ = std::vector<Item>();
    statement_->Reset(nullptr);
  }
  return status;
}

Status SimpleQueryRunner::RunStatements(std::string_view text) {
  RETURN_IF_ERROR(ValidateUtf8(text));
  std::optional<size_t> item_count = SplitWithoutParser(text);
  if (!item_count) {
    ASSIGN_OR_RETURN(item_count, SplitWithParser(text));
  }
  if (*item_count == 0) {
    context_.GetConnection().SendEmptyQueryResponse();
    return runner_.CommitImplicitTransaction();
  }
  context_.GetBlock().SetIsInMultiStatementQuery(*item_count > 1);
  for (size_t i = 0; i < *item_count; ++i) {
    if (i % kStatementsPerYield == kStatementsPerYield - 1) YieldIfTimeSliceExpired();
    if (i > 0) context_.StartTimeout();
    Status status = RunItem(items_[i], /*is_last=*/i + 1 == *item_count);
    items_[i].parsed.reset();  // A long script must not keep the plan of every statement.
    if (status.IsOk()) continue;
    // The position refers to the statement's own text, or to its template.
    const StatementTemplate& statement = items_[i].statement;
    if (int& position = status.GetMutableFields().position; position > 0) {
      position += CountCharacters({text.data(), statement.source_text.data()});
      if (!statement.literals.empty()) position = 0;
    }
    return status;
  }
  return MakeOkStatus();
}

SimpleQueryRunner::Item& SimpleQueryRunner::GetItem(size_t index) {
  return index < items_.size() ? items_[index] : items_.emplace_back();
}

std::optional<size_t> SimpleQueryRunner::SplitWithoutParser(std::string_view text) {
  if (text.size() > kMaximumExtractedQuerySizeBytes) return std::nullopt;
  size_t item_count = 0;
  while (!text.empty()) {
    Item& item = GetItem(item_count);
    if (item_count % kStatementsPerYield == kStatementsPerYield - 1) YieldIfTimeSliceExpired();
    if (!ExtractLiterals(text, item.statement)) return std::nullopt;
    if (item.statement.text.empty()) continue;
    item.parsed = item.statement.literals.empty() ? nullptr : ParseTemplate(item.statement);
    if (!item.parsed && !RestoreLiterals(item, nullptr).IsOk()) return std::nullopt;
    ++item_count;
  }
  return item_count;
}

Result<size_t> SimpleQueryRunner::SplitWithParser(std::string_view text) {
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(text));
  for (size_t i = 0; i < tree->GetStatementCount(); ++i) {
    GetItem(i) = {
        {.source_text = text},
        std::make_shared<const ParsedStatement>(
            tree, tree->GetStatement(i), std::span<const Type>(), tree->GetStatementText(i))};
  }
  return tree->GetStatementCount();
}

Status SimpleQueryRunner::RestoreLiterals(Item& item,
                                          const std::vector<std::string>* retained_literals) {
  std::string_view text = item.statement.source_text;
  if (retained_literals != nullptr && ExtractLiterals(text, item.statement, *retained_literals) &&
      !item.statement.literals.empty()) {
    item.parsed = ParseTemplate(item.statement);
    if (item.parsed) return MakeOkStatus();
  }
  item.statement.literals.clear();
  ASSIGN_OR_RETURN(item.parsed, ParseStatement(item.statement.source_text));
  if (item.parsed) return MakeOkStatus();
  return {StatusCode::kSyntaxError, "statement is empty"};
}

Status SimpleQueryRunner::RunItem(Item& item, bool is_last) {
  RETURN_IF_ERROR(runner_.CheckStatementIsAllowed(item.parsed.get()));
  context_.GetActivity().ReportActive(item.parsed);
  context_.GetAudit().RecordStatement(*item.parsed);
  RETURN_IF_ERROR(AdmitExecution(context_, *item.parsed, [&] {
    uint64_t hash = 0;
    for (const Literal& literal : item.statement.literals) hash = absl::HashOf(hash, literal.text);
    return hash;
  }));
  ASSIGN_OR_RETURN(const auto portal, runner_.GetPortals().Open("", statement_));
  portal->is_from_simple_query = true;
  statement_->Reset(item.parsed);
  uint64_t row_count = 0;
  RETURN_IF_ERROR(portal->Run([&]() -> Status {
    if (item.parsed->IsQuery()) {
      RETURN_IF_ERROR(runner_.UpdateBindingsBeforeWrite(item.parsed->GetNode()));
      RETURN_IF_ERROR(portal->StartQuery([&] { return BindQuery(item, *portal); }));
    } else {
      RETURN_IF_ERROR(BindLiterals(item, {}, *portal));
    }
    RETURN_IF_ERROR(runner_.Start(*portal));
    RETURN_IF_ERROR(runner_.SendRowDescription(*portal));
    ASSIGN_OR_RETURN(row_count, runner_.SendRows(*portal, UINT64_MAX));
    return MakeOkStatus();
  }));
  const auto tag = StatementRunner::MakeCommandTag(*portal, row_count);
  context_.GetActivity().ReportCompletion(portal->GetAffectedRowCount(row_count));
  runner_.GetPortals().Close("");  // Its parameters are views into the message.
  context_.StopTimeoutOutsideStatement();
  context_.GetBlock().ClearSuspendedWrites();
  // A client takes the last CommandComplete as the confirmation of the commit.
  if (is_last) {
    RETURN_IF_ERROR(runner_.CommitImplicitTransaction());
  }
  context_.GetConnection().SendCommandComplete({tag.data(), tag.size()});
  return MakeOkStatus();
}

Status SimpleQueryRunner::BindQuery(Item& item, Portal& portal) {
  if (!item.statement.literals.empty() && statement_->UpdatePlan(context_).IsOk() &&
      statement_->GetPlan()->prefers_constants) {
    const std::vector<std::string> literals = ListPredicateLiterals(*statement_->GetPlan());
    RETURN_IF_ERROR(RestoreLiterals(item, &literals));
    statement_->Reset(item.parsed);
  }
  // A parameter is not valid everywhere that a literal is, and errors must quote the real text.
  if (!item.statement.literals.empty() &&
      (!statement_->UpdatePlan(context_).IsOk() || statement_->GetPlan()->distinguishes_literals)) {
    RETURN_IF_ERROR(RestoreLiterals(item, nullptr));
    statement_->Reset(item.parsed);
  }
  RETURN_IF_ERROR(statement_->LockAndAuthorize(context_));
  const std::vector<Type>& types = statement_->GetParameterTypes();
  if (types.size() != item.statement.literals.size()) {
    return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}", types.size());
  }
  RETURN_IF_ERROR(BindLiterals(item, types, portal));
  const CompiledStatement& plan =
      *statement_->GetPlan();  // DDL can have changed it during the wait.
  if (types.empty() || (!plan.distinguishes_literals && CanFoldParameters(plan, portal.parameters)))
    return MakeOkStatus();
  // Only the constant folding of the real text can decide whether the error is reachable.
  RETURN_IF_ERROR(RestoreLiterals(item, nullptr));
  statement_->Reset(item.parsed);
  portal.parameters.clear();
  return statement_->LockAndAuthorize(context_);
}

Status SimpleQueryRunner::BindLiterals(const Item& item, std::span<const Type> types,
                                       Portal& portal) {
  const std::vector<Literal>& literals = item.statement.literals;
  if (literals.empty()) return MakeOkStatus();
  EvaluationContext evaluation = context_.GetEvaluationContext();
  evaluation.arena = &portal.arena;
  portal.parameters.resize(literals.size());
  for (size_t i = 0; i < literals.size(); ++i) {
    Value& value = portal.parameters[i];
    RETURN_IF_ERROR(ConvertLiteral(literals[i], portal.arena, value));
    if (!types.empty() && value.GetType() != types[i].id) {
      RETURN_IF_ERROR(CastValue(evaluation, value, types[i], CastContext::kImplicit, value));
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql

#include "sql/session/active_statement.h"

#include <algorithm>

#include "sql/session/session_context.h"

namespace tallydb::sql {

ActiveStatement::Activation::Activation(ActiveStatement& statement) : statement_(statement) {
  CHECK(!statement.is_activated_, "the statement is already running");
  statement.is_activated_ = true;
  statement.outer_statement_ = std::exchange(statement.context_.current_statement_, &statement);
  statement.scope_.SetOptions(statement.context_.MakeStatementOptions());
}

ActiveStatement::Activation::~Activation() {
  ActiveStatement*& current_statement = statement_.context_.current_statement_;
  CHECK(current_statement == &statement_, "a nested statement is still running");
  current_statement = std::exchange(statement_.outer_statement_, nullptr);
  statement_.is_activated_ = false;
}

ActiveStatement::ActiveStatement(SessionContext& context)
    : context_(context),
      scope_(context.GetTransactionConnection()),
      environment_(context.environment_) {
  environment_.statement = &scope_;
}

ActiveStatement* ActiveStatement::FindParentStatement() const {
  ActiveStatement* outer = outer_statement_;
  while (outer != nullptr && !outer->has_begun_) outer = outer->outer_statement_;
  return outer;
}

Status ActiveStatement::Begin(NestedSnapshot snapshot) {
  ActiveStatement* parent = FindParentStatement();
  return BeginScope(parent != nullptr ? &parent->scope_ : nullptr, snapshot);
}

Status ActiveStatement::BeginDetached() {
  // The outer statement must not see a later state than this one.
  if (ActiveStatement* parent = FindParentStatement();
      parent != nullptr && !parent->is_scope_ended_)
    RETURN_IF_ERROR(parent->scope_.GetReader().TakeSnapshot());
  return BeginScope(nullptr, NestedSnapshot::kNewSnapshot);
}

Status ActiveStatement::BeginAnalysis() {
  RETURN_IF_ERROR(context_.GetBlock().RegisterStatement());
  const bool needs_snapshot = scope_.GetIsolationLevel() != IsolationLevel::kReadCommitted ||
                              !scope_.GetConnection().IsOnPrimary();
  return needs_snapshot ? Begin() : context_.GetTransactionCatalog().RefreshCatalog();
}

Status ActiveStatement::BeginScope(StatementScope* parent, NestedSnapshot snapshot) {
  CHECK(context_.current_statement_ == this && !execution_,
        "Begin requires the current statement, without an execution");
  RETURN_IF_ERROR(context_.GetBlock().RegisterStatement());
  TransactionCatalog& catalog = context_.GetTransactionCatalog();
  if (context_.open_statements_.empty()) catalog.ReleaseStaleObjects();
  if (!std::exchange(has_begun_, true)) context_.open_statements_.push_back(this);
  is_scope_ended_ = false;
  if (parent == nullptr) {
    RETURN_IF_ERROR(scope_.Begin(context_.MakeStatementOptions()));
  } else {
    RETURN_IF_ERROR(scope_.BeginNested(*parent, snapshot));
    scope_.SetOptions(context_.MakeStatementOptions());  // A function can change lock_timeout.
  }
  return catalog.RefreshForStatement(scope_);
}

Status ActiveStatement::Resume() {
  if (execution_) execution_->RefreshSettings(/*is_new_statement=*/true);
  return context_.GetTransactionCatalog().RefreshForStatement(scope_);
}

void ActiveStatement::ReleaseResources() {
  execution_.reset();
  used_tables_ = {};
  if (!std::exchange(has_begun_, false)) return;
  std::vector<ActiveStatement*>& statements = context_.open_statements_;
  *std::find(statements.rbegin(), statements.rend(), this) = statements.back();
  statements.pop_back();
}

void ActiveStatement::End() {
  ReleaseResources();
  scope_.End();
}

void ActiveStatement::EndScope() {
  is_scope_ended_ = true;
  scope_.End();
}

void ActiveStatement::Complete(const CompiledStatement& plan) {
  if (plan.command == CommandKind::kSelect || plan.command >= CommandKind::kExplain) return End();
  ReleaseResources();
  scope_.EndSuccessfulWrite();
}

void ActiveStatement::StartExecution(const CompiledStatement& plan,
                                     std::span<const Value> parameters, bool is_read_to_end) {
  CHECK(has_begun_, "an execution requires a statement that has begun");
  plan_ = &plan;
  used_tables_ = plan.tables;
  execution_.emplace(plan, environment_, parameters, is_read_to_end);
}

Result<bool> ActiveStatement::FetchRow() {
  ASSIGN_OR_RETURN(const bool has_row, execution_->FetchRow());
  if (!has_row) {
    row_count_ = execution_->GetRowCount();
    Complete(*plan_);
  }
  return has_row;
}

}  // namespace tallydb::sql

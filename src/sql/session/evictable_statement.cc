#include "sql/session/evictable_statement.h"

#include <functional>
#include <map>
#include <mutex>

namespace tallydb::sql {
namespace {

constexpr size_t kMinimumEvictableTextSizeBytes = 8 << 10;
constexpr size_t kMemoryBytesPerTextByte = 100;
// Parsed statements can take this fraction of the memory for large values.
constexpr size_t kEvictableMemoryDivisor = 4;

}  // namespace

// One for the process, as the accounting of large values is.
class EvictableStatement::Registry {
 public:
  static Registry& GetInstance() {
    static auto* const registry = [] {
      SetLargeValueReclaimer([] { return GetInstance().EvictAbove(0); });
      return new Registry();
    }();
    return *registry;
  }

  std::shared_ptr<EvictableStatement> FindOrCreate(Source source) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = statements_.find(source); entry != statements_.end()) {
      if (auto statement = entry->second.lock()) return statement;
      statements_.erase(entry);  // Its destructor waits for the mutex.
    }
    std::shared_ptr<EvictableStatement> statement(new EvictableStatement(std::move(source)));
    statements_.emplace(statement->source_, statement);
    return statement;
  }

  void Remove(EvictableStatement& statement) {
    const std::lock_guard lock(mutex_);
    const auto entry = statements_.find(statement.source_);
    if (entry != statements_.end() && &entry->first.get() == &statement.source_)
      statements_.erase(entry);
    if (statement.parsed_) Unlink(statement);
  }

  // Returns the resident form of `statement`. If it has none, it gets `parsed`, which can be null.
  ParsedStatementPointer MarkUsed(EvictableStatement& statement, ParsedStatementPointer parsed) {
    {
      const std::lock_guard lock(mutex_);
      if (statement.parsed_) {
        resident_statements_.splice(resident_statements_.end(), resident_statements_,
                                    statement.position_);
        return statement.parsed_;
      }
      if (!parsed) return nullptr;
      statement.parsed_ = parsed;
      statement.position_ = resident_statements_.insert(resident_statements_.end(), &statement);
      resident_size_bytes_ += EstimateSizeBytes(statement);
    }
    while (EvictAbove(GetLargeValueMemoryLimit() / kEvictableMemoryDivisor)) continue;
    return parsed;
  }

 private:
  static size_t EstimateSizeBytes(const EvictableStatement& statement) {
    return statement.source_.text.size() * kMemoryBytesPerTextByte;
  }

  // Evicts one statement, unless the resident ones fit `limit_bytes`.
  bool EvictAbove(size_t limit_bytes) {
    ParsedStatementPointer evicted;  // Destroyed without the mutex.
    const std::lock_guard lock(mutex_);
    if (resident_size_bytes_ <= limit_bytes) return false;
    evicted = std::move(resident_statements_.front()->parsed_);
    Unlink(*resident_statements_.front());
    return true;
  }

  void Unlink(EvictableStatement& statement) {
    resident_size_bytes_ -= EstimateSizeBytes(statement);
    resident_statements_.erase(statement.position_);
  }

  std::mutex mutex_;
  // NOLINTNEXTLINE(modernize-use-transparent-functors): the keys need the conversion to Source.
  std::map<std::reference_wrapper<const Source>, std::weak_ptr<EvictableStatement>,
           std::less<Source>>
      statements_;
  std::list<EvictableStatement*> resident_statements_;  // Least recently used first.
  size_t resident_size_bytes_ = 0;
};

bool EvictableStatement::IsLarge(const ParsedStatement& statement) {
  return statement.GetTree()->GetText().size() >= kMinimumEvictableTextSizeBytes;
}

std::shared_ptr<EvictableStatement> EvictableStatement::Share(
    const ParsedStatementPointer& statement) {
  CHECK(statement->GetNode().node_case != PG_QUERY__NODE__NODE_TRANSACTION_STMT,
        "the text of a transaction statement does not identify it");
  const ParseTree& tree = *statement->GetTree();
  Source source{.text = tree.GetText(), .declared_types = statement->GetDeclaredTypes()};
  for (;; ++source.statement_index) {
    CHECK(source.statement_index < tree.GetStatementCount(), "the statement is not in its tree");
    const ParseNode& node = tree.GetStatement(source.statement_index);
    source.is_inner_query = FindInnerQuery(node) == &statement->GetNode();
    if (source.is_inner_query || &node == &statement->GetNode()) break;
  }
  auto shared = Registry::GetInstance().FindOrCreate(std::move(source));
  Registry::GetInstance().MarkUsed(*shared, statement);
  return shared;
}

EvictableStatement::EvictableStatement(Source source)
    : source_(std::move(source)), text_charge_(source_.text.size()) {}

EvictableStatement::~EvictableStatement() { Registry::GetInstance().Remove(*this); }

Result<ParsedStatementPointer> EvictableStatement::Load() {
  if (auto parsed = Registry::GetInstance().MarkUsed(*this, nullptr)) return parsed;
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(source_.text));
  const ParseNode& node = tree->GetStatement(source_.statement_index);
  return Registry::GetInstance().MarkUsed(
      *this,
      std::make_shared<const ParsedStatement>(
          tree, source_.is_inner_query ? *FindInnerQuery(node) : node, source_.declared_types));
}

}  // namespace tallydb::sql

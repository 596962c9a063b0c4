#pragma once

#include <functional>
#include <map>

#include "base/clock.h"
#include "sql/publication/published_relation.h"
#include "sql/types/lsn.h"

namespace tallydb::sql {

struct PgoutputOptions {
  std::vector<std::string> publication_names;
  bool is_binary = false;
  bool omits_applied_changes = false;  // origin 'none'
  std::string search_path;             // The session's setting.
};

// Turns changes into the messages of PostgreSQL's pgoutput plugin, protocol version 1.
class PgoutputEncoder {
 public:
  using MessageSink = std::function<Status(Lsn lsn, std::string_view message)>;

  PgoutputEncoder(PgoutputOptions options, const EvaluationContext& context, MessageSink send)
      : options_(std::move(options)), context_(context), send_(std::move(send)) {}

  const std::shared_ptr<const Catalog>& GetCatalog() const { return catalog_; }
  // Sets the definitions of the following changes.
  void SetCatalog(const std::shared_ptr<const Catalog>& catalog);

  // A transaction without a published change produces no message.
  void BeginTransaction(Lsn commit_lsn, WallTime commit_time, uint32_t transaction_id);
  // Accepts every type except kCatalog.
  Status EncodeChange(Lsn lsn, const Change& change);
  Status CommitTransaction();

 private:
  Result<PublishedRelation*> GetRelation(ObjectId table_id);
  Status EncodeTruncation(Lsn lsn, const Change& change);
  // Sends the Begin, Type and Relation messages that a change of `relation` needs.
  Status SendPreamble(Lsn lsn, const PublishedRelation& relation, char replica_identity);
  Status SendType(const Type& type);
  Status AppendName(std::string_view name);
  Status AppendTuple(const PublishedRelation& relation, RowView row, bool has_only_identity);

  const PgoutputOptions options_;
  EvaluationContext context_;
  const MessageSink send_;
  std::shared_ptr<const Catalog> catalog_;
  std::shared_ptr<const Catalog> initial_catalog_;  // `catalog_` at BeginTransaction.
  std::shared_ptr<const Catalog> naming_catalog_;   // The same with the search path.
  std::map<ObjectId, PublishedRelation> relations_;
  std::map<ObjectId, char> described_identities_;  // Of each table's last Relation message.
  uint32_t transaction_id_ = 0;
  Lsn commit_lsn_ = 0;
  int64_t commit_timestamp_ = 0;
  bool has_sent_begin_ = false;
  std::vector<Value> old_row_;
  std::vector<Value> new_row_;
  std::string message_;
};

}  // namespace tallydb::sql

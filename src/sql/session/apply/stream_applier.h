#pragma once

#include "sql/session/apply/apply_session.h"
#include "sql/subscription/source_server.h"

namespace tallydb::sql {

inline constexpr Lsn kNoLimitLsn = UINT64_MAX;

// Returns the newest rows of the subscribed tables, in a transaction of its own.
Result<std::vector<SubscribedTable>> ReadSubscribedTables(ApplySession& session);

// Applies the commits of the source from the stored position. After an error, the session is
// unusable.
class StreamApplier {
 public:
  // An error sets `failed_lsn` to that of the transaction whose change has failed, if earlier ones
  // were rolled back with it.
  static Result<std::unique_ptr<StreamApplier>> Start(ApplySession& session, SourceServer& source,
                                                      Lsn& failed_lsn);
  virtual ~StreamApplier() = default;

  // Returns once the stored position is `limit_lsn`, or at once if it is higher. Between two calls,
  // the session has no transaction, and the states of the tables can change.
  virtual Status ApplyUntil(Lsn limit_lsn) = 0;
  virtual Lsn GetAppliedLsn() const = 0;
  // Returns the error that has ended the stream, unless its source still answers a query.
  virtual Status CheckSourceAnswers() = 0;
};

}  // namespace tallydb::sql

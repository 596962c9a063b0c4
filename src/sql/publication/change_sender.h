#pragma once

#include "sql/publication/pgoutput_encoder.h"
#include "sql/publication/replication_slots.h"

namespace tallydb::sql {

// The CopyBoth stream of a consumer. Every method can suspend.
class ConsumerStream {
 public:
  virtual ~ConsumerStream() = default;

  virtual Status BeginStream() = 0;
  // Buffers one CopyData message with both parts.
  virtual Status SendMessage(std::string_view header, std::string_view body) = 0;
  virtual Status FlushMessages() = 0;
  // `callback` runs repeatedly while those methods wait for the consumer. Null removes it.
  virtual void SetWaitCallback(const std::function<Status()>* callback) = 0;
  // Returns a CopyData body, an empty view for CopyDone, or nullopt if no message has arrived.
  virtual Result<std::optional<std::string_view>> PollMessage() = 0;
};

struct StreamRequest {
  std::string slot_name;
  Lsn start_lsn = 0;
  PgoutputOptions options;
  int32_t process_id = 0;
};

// Acquires the slot and sends its transactions until the consumer ends the stream. `statement`
// must be outside a transaction.
Status SendChanges(const StreamRequest& request, ReplicationSlots& slots, StatementScope& statement,
                   const EvaluationContext& context, ConsumerStream& stream);

}  // namespace tallydb::sql

#pragma once

#include "sql/session/apply/source_change.h"
#include "sql/types/lsn.h"

namespace tallydb::sql {

// One CopyData message of a logical replication stream with version 1 of pgoutput.
struct StreamMessage {
  enum class Kind : uint8_t {
    kKeepalive,
    kBegin,
    kCommit,
    kRelation,
    kRowChange,
    kTruncate,
    kDiscarded,  // See MakeDiscardedMessage.
    kOther
  };

  Kind kind = Kind::kOther;
  Lsn commit_lsn = 0;                 // kBegin, kCommit
  int64_t commit_timestamp = 0;       // kBegin, kCommit
  Lsn end_lsn = 0;                    // kCommit, kKeepalive: every commit before it has been sent.
  Oid relation_oid = 0;               // kRelation, kRowChange
  std::string_view schema_name;       // kRelation
  std::string_view table_name;        // kRelation
  char replica_identity = 0;          // kRelation: as pg_class.relreplident.
  std::vector<SourceColumn> columns;  // kRelation
  SourceChange change;                // kRowChange
  std::vector<Oid> truncated_oids;    // kTruncate
  bool restarts_identity = false;     // kTruncate
  size_t discarded_size_bytes = 0;    // kDiscarded
};

// Returns the placeholder for a message that was too large to receive.
std::string MakeDiscardedMessage(size_t size_bytes);

// Sets the members of the message's kind, which can be views into `bytes`.
Status DecodeStreamMessage(std::string_view bytes, StreamMessage& message);

}  // namespace tallydb::sql

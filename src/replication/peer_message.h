#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "log/log_entry.h"

namespace tallydb {

// Each channel has its own connection, so that entries never delay a heartbeat.
enum class PeerChannel : uint8_t { kControl, kEntries };

// A message from one Raft instance to another. The driver and the transport do not interpret it.
struct PeerMessage {
  std::string header;  // A serialized wire::Message (replication.proto).
  std::vector<LogEntry> entries;
};

struct OutgoingMessage {
  std::string peer_address;
  PeerChannel channel = PeerChannel::kControl;
  PeerMessage message;
};

}  // namespace tallydb

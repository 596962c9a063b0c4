#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <mutex>

#include "base/status.h"
#include "pgwire/startup.h"
#include "sql/session/session.h"

namespace tallydb::pgwire {

// Limits the number of open sessions and routes cancel requests to them. Thread-safe.
class SessionRegistry {
 public:
  // Superusers can open this many sessions beyond the limit, to end whatever uses up the others.
  static constexpr size_t kReservedSessionCount = 8;

  SessionRegistry(size_t maximum_session_count, size_t maximum_socket_count) {
    SetLimit(maximum_session_count, maximum_socket_count);
  }

  // If sockets are the tighter limit, the reserve is taken from them.
  void SetLimit(size_t maximum_session_count, size_t maximum_socket_count) {
    const std::lock_guard lock(mutex_);
    maximum_session_count_ =
        std::min(maximum_session_count,
                 maximum_socket_count - std::min(kReservedSessionCount, maximum_socket_count / 2));
  }

  // Fails with kTooManyConnections at the limit. `session` must live until Remove.
  Status Add(sql::Session& session, uint32_t cancel_key) {
    const size_t reserved_count = session.IsSuperuser() ? kReservedSessionCount : 0;
    const std::lock_guard lock(mutex_);
    if (entries_.size() >= maximum_session_count_ + reserved_count) {
      return MakeError(StatusCode::kTooManyConnections,
                       "too many clients already: max_connections={}", maximum_session_count_);
    }
    entries_[session.GetProcessId()] = {&session, cancel_key};
    return MakeOkStatus();
  }

  void Remove(const sql::Session& session) {
    const std::lock_guard lock(mutex_);
    entries_.erase(session.GetProcessId());
  }

  // Does nothing unless both fields of `request` match a session.
  void CancelStatement(const CancelRequest& request) {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(request.process_id);
    if (entry != entries_.end() && entry->second.cancel_key == request.cancel_key) {
      entry->second.session->Cancel();
    }
  }

  size_t GetSessionCount() const {
    const std::lock_guard lock(mutex_);
    return entries_.size();
  }

 private:
  struct Entry {
    sql::Session* session;
    uint32_t cancel_key;
  };

  size_t maximum_session_count_ = 0;
  mutable std::mutex mutex_;
  absl::flat_hash_map<int32_t, Entry> entries_;
};

}  // namespace tallydb::pgwire

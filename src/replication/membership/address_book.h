#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <string_view>

#include "base/clock.h"
#include "replication/membership/membership.h"

namespace tallydb {

// The peer addresses of members that have moved, until the membership records them. That takes a
// primary, so an election must work without it. Quorum::DiscountMovedVoters keeps that safe.
class AddressBook {
 public:
  AddressBook(MonotonicTime start_time, Duration silence_timeout)
      : start_time_(start_time), silence_timeout_(silence_timeout) {}

  // Returns false if the message must be ignored: `member` can still be running at its recorded or
  // last known address, so the sender can be a copy of its directory.
  bool RecordSender(const Member& member, std::string_view sender_address, MonotonicTime now) {
    Entry& entry = entries_.try_emplace(member.id, start_time_).first->second;
    if (sender_address == member.peer_address) {
      entry.moved_address.clear();
    } else if (sender_address != entry.moved_address) {
      if (now < entry.contact_time + silence_timeout_) return false;
      entry.moved_address = sender_address;
    }
    entry.contact_time = now;
    return true;
  }

  std::string_view GetAddress(NodeId id, std::string_view recorded_address) const {
    const auto entry = entries_.find(id);
    if (entry == entries_.end() || entry->second.moved_address.empty()) return recorded_address;
    return entry->second.moved_address;
  }

 private:
  struct Entry {
    explicit Entry(MonotonicTime time) : contact_time(time) {}

    MonotonicTime contact_time;
    std::string moved_address;
  };

  const MonotonicTime start_time_;
  const Duration silence_timeout_;
  absl::btree_map<NodeId, Entry> entries_;
};

}  // namespace tallydb

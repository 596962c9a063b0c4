#pragma once

#include <absl/functional/function_ref.h>

#include "sql/parser/parser.h"

namespace tallydb::sql {

// Visits `message` and every message below it.
void VisitParseMessages(const ProtobufCMessage& message,
                        absl::FunctionRef<void(const ProtobufCMessage&)> visit);

// The same, and zeroes the `location` field of each message after its visit.
void NormalizeMessages(ProtobufCMessage& message, absl::FunctionRef<void(ProtobufCMessage&)> visit);

// Returns bytes that are equal for two trees exactly if they differ only in their locations.
// A deep tree needs the stack of a blocking thread.
std::string SerializeWithoutLocations(const ProtobufCMessage& message);

}  // namespace tallydb::sql

#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"

namespace tallydb {

// All that a change stream needs to print an entry again and to continue after it.
struct ResumeToken {
  LogIndex index{};
  uint64_t entry_checksum = 0;
  std::string formatter_state;  // LogFormatter::EncodeState before that entry.
  // LogFormatter::EncodeDefinitionState for that entry. Release 0.2.0 accepts the token only if
  // this is empty.
  std::string definition_state;
};

// The result needs no quoting in JSON or in a shell.
std::string FormatResumeToken(const ResumeToken& token);
Result<ResumeToken> ParseResumeToken(const std::string& text);

}  // namespace tallydb

#include "sql/publication/replication_command.h"

#include <absl/strings/ascii.h>

#include "sql/parser/parser.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

using Options = std::map<std::string, std::string>;

// The tokens of repl_scanner.l.
class TokenReader {
 public:
  explicit TokenReader(std::string_view text) : remaining_(text) { SkipBytes(0); }

  bool IsAtEnd() const { return remaining_.empty(); }

  // `token` is punctuation, or a keyword in lower case.
  bool ConsumeToken(std::string_view token) {
    const std::string_view next = remaining_.substr(0, std::max<size_t>(GetWordSize(), 1));
    if (absl::AsciiStrToLower(std::string(next)) != token) return false;
    SkipBytes(next.size());
    return true;
  }

  Result<std::string> ReadIdentifier() {
    if (remaining_.starts_with('"')) return ReadQuotedText();
    const std::string word(remaining_.substr(0, GetWordSize()));
    if (word.empty()) return MakeSyntaxError();
    SkipBytes(word.size());
    return absl::AsciiStrToLower(word);
  }

  // Reads "(name [value], ...)", if it follows. An omitted value is "true".
  Result<Options> ReadOptions() {
    Options options;
    if (!ConsumeToken("(")) return options;
    do {
      ASSIGN_OR_RETURN(const std::string name, ReadIdentifier());
      std::string value = "true";
      if (!remaining_.starts_with(',') && !remaining_.starts_with(')')) {
        ASSIGN_OR_RETURN(value, remaining_.starts_with('\'') ? ReadQuotedText() : ReadIdentifier());
      }
      if (!options.emplace(name, std::move(value)).second)
        return MakeError(StatusCode::kSyntaxError, "conflicting or redundant option \"{}\"", name);
    } while (ConsumeToken(","));
    if (!ConsumeToken(")")) return MakeSyntaxError();
    return options;
  }

  Status MakeSyntaxError() const {
    return MakeError(StatusCode::kSyntaxError, "syntax error in replication command at \"{}\"",
                     remaining_);
  }

 private:
  size_t GetWordSize() const {
    return std::min(remaining_.find_first_of(" \t\n\r\f(),;'\""), remaining_.size());
  }

  void SkipBytes(size_t size_bytes) {
    remaining_.remove_prefix(
        std::min(remaining_.find_first_not_of(" \t\n\r\f", size_bytes), remaining_.size()));
  }

  Result<std::string> ReadQuotedText() {
    const char quote = remaining_.front();
    std::string text;
    for (size_t offset = 1; offset < remaining_.size(); ++offset) {
      if (remaining_[offset] == quote && !remaining_.substr(++offset).starts_with(quote)) {
        SkipBytes(offset);
        return text;
      }
      text += remaining_[offset];
    }
    return MakeSyntaxError();
  }

  std::string_view remaining_;
};

Status MakeOptionValueError(std::string_view name, std::string_view value) {
  return MakeError(StatusCode::kInvalidParameterValue, "invalid value \"{}\" for option \"{}\"",
                   value, name);
}

Result<bool> ParseBooleanOption(std::string_view name, std::string_view text) {
  EvaluationContext context;
  Value value;
  if (!ParseText(context, {TypeId::kBool}, text, value).IsOk())
    return MakeOptionValueError(name, text);
  return value.GetBool();
}

Status ParseCreateSlot(TokenReader& reader, ReplicationCommand& command) {
  using enum ReplicationCommand::SnapshotAction;
  ASSIGN_OR_RETURN(command.slot_name, reader.ReadIdentifier());
  command.is_temporary = reader.ConsumeToken("temporary");
  if (reader.ConsumeToken("physical")) return MakeUnsupportedError("physical replication");
  if (!reader.ConsumeToken("logical")) return reader.MakeSyntaxError();
  ASSIGN_OR_RETURN(command.plugin_name, reader.ReadIdentifier());
  ASSIGN_OR_RETURN(Options options, reader.ReadOptions());
  if (options.empty()) {  // The syntax of PostgreSQL 14.
    if (reader.ConsumeToken("noexport_snapshot")) {
      command.snapshot_action = kNothing;
    } else if (!reader.ConsumeToken("export_snapshot") && reader.ConsumeToken("use_snapshot")) {
      command.snapshot_action = kUse;
    }
    if (reader.ConsumeToken("two_phase")) options["two_phase"] = "true";
  }
  for (const auto& [name, value] : options) {
    if (name == "snapshot") {
      if (value != "export" && value != "use" && value != "nothing")
        return MakeOptionValueError(name, value);
      command.snapshot_action = value == "export" ? kExport : value == "use" ? kUse : kNothing;
    } else if (name == "two_phase" || name == "failover") {  // Every slot survives a failover.
      ASSIGN_OR_RETURN(const bool is_enabled, ParseBooleanOption(name, value));
      if (is_enabled && name == "two_phase") return MakeUnsupportedError("two-phase decoding");
    } else {
      return MakeError(StatusCode::kSyntaxError, "unrecognized option \"{}\"", name);
    }
  }
  return {};
}

Status ParsePgoutputOption(const std::string& name, const std::string& value,
                           PgoutputOptions& options) {
  if (name == "publication_names") {
    TokenReader names(value);
    do {
      ASSIGN_OR_RETURN(options.publication_names.emplace_back(), names.ReadIdentifier());
    } while (names.ConsumeToken(","));
    return names.IsAtEnd() ? Status() : MakeOptionValueError(name, value);
  }
  // Versions 2 to 4 only add messages, which a server need not send.
  if (name == "proto_version")
    return value.size() == 1 && value >= "1" && value <= "4"
               ? Status()
               : MakeUnsupportedError("proto_version " + value);
  if (name == "origin") {
    options.omits_applied_changes = value == "none";
    return value == "any" || value == "none" ? Status() : MakeOptionValueError(name, value);
  }
  if (name == "streaming" && value == "parallel") return {};
  if (name != "binary" && name != "messages" && name != "streaming" && name != "two_phase")
    return MakeError(StatusCode::kInvalidParameterValue, "unrecognized pgoutput option: {}", name);
  ASSIGN_OR_RETURN(const bool is_enabled, ParseBooleanOption(name, value));
  if (name == "binary") options.is_binary = is_enabled;
  return is_enabled && name == "two_phase" ? MakeUnsupportedError("two-phase decoding") : Status();
}

Status ParseStartReplication(TokenReader& reader, ReplicationCommand& command) {
  if (reader.ConsumeToken("slot")) {
    ASSIGN_OR_RETURN(command.slot_name, reader.ReadIdentifier());
  }
  if (!reader.ConsumeToken("logical")) return MakeUnsupportedError("physical replication");
  ASSIGN_OR_RETURN(const std::string position, reader.ReadIdentifier());
  ASSIGN_OR_RETURN(command.start_lsn, ParseLsn(position));
  ASSIGN_OR_RETURN(const Options options, reader.ReadOptions());
  for (const char* name : {"proto_version", "publication_names"}) {
    if (!options.contains(name))
      return MakeError(StatusCode::kInvalidParameterValue, "option \"{}\" missing", name);
  }
  for (const auto& [name, value] : options)
    RETURN_IF_ERROR(ParsePgoutputOption(name, value, command.options));
  return {};
}

}  // namespace

Result<std::optional<ReplicationCommand>> ParseReplicationCommand(std::string_view text) {
  using enum ReplicationCommand::Kind;
  RETURN_IF_ERROR(ValidateUtf8(text));
  TokenReader reader(text);
  ReplicationCommand command;
  if (reader.ConsumeToken("identify_system")) {
    command.kind = kIdentifySystem;
  } else if (reader.ConsumeToken("create_replication_slot")) {
    command.kind = kCreateSlot;
    RETURN_IF_ERROR(ParseCreateSlot(reader, command));
  } else if (reader.ConsumeToken("drop_replication_slot")) {
    command.kind = kDropSlot;
    ASSIGN_OR_RETURN(command.slot_name, reader.ReadIdentifier());
    command.should_wait = reader.ConsumeToken("wait");
  } else if (reader.ConsumeToken("start_replication")) {
    command.kind = kStartReplication;
    RETURN_IF_ERROR(ParseStartReplication(reader, command));
  } else {
    for (const char* name : {"alter_replication_slot", "base_backup", "read_replication_slot",
                             "timeline_history", "upload_manifest"}) {
      if (reader.ConsumeToken(name)) return MakeUnsupportedError(absl::AsciiStrToUpper(name));
    }
    return std::optional<ReplicationCommand>();
  }
  reader.ConsumeToken(";");
  if (!reader.IsAtEnd()) return reader.MakeSyntaxError();
  return std::optional(std::move(command));
}

}  // namespace tallydb::sql

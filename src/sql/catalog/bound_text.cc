#include "sql/catalog/bound_text.h"

#include <absl/strings/str_replace.h>

#include <charconv>

#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// If `text` starts with a reference, removes and returns it.
std::optional<BoundReference> ConsumeBoundReference(std::string_view& text) {
  BoundReference reference{.is_literal = text.starts_with('\'')};
  const std::string_view quote = reference.is_literal ? "'" : "";
  const size_t digit_offset = quote.size() + kObjectIdSchemaName.size() + 2;
  if (text.size() <= digit_offset || !text.substr(quote.size()).starts_with(kObjectIdSchemaName)) {
    return std::nullopt;
  }
  std::from_chars(text.begin() + digit_offset, text.end(), reference.oid);
  const std::string expected = fmt::format("{0}{1}{0}", quote, FormatBoundReference(reference.oid));
  if (!text.starts_with(expected) || text.substr(expected.size()).starts_with(expected.back())) {
    return std::nullopt;
  }
  // A bound constant always has a cast, which distinguishes it from a user's string.
  if (reference.is_literal && !text.substr(expected.size()).starts_with("::reg"))
    return std::nullopt;
  text.remove_prefix(expected.size());
  reference.is_regproc = text.starts_with("::regproc") && !text.starts_with("::regprocedure");
  return reference;
}

// Returns the size of the quoted string or identifier at the start of `text`, and otherwise 1.
size_t GetQuotedSize(std::string_view text) {
  const char quote = text.front();
  if (quote != '\'' && quote != '"') return 1;
  size_t size = 0;
  while (size < text.size() && text[size] == quote) {
    size = std::min(text.find(quote, size + 1), text.size() - 1) + 1;
  }
  return size;
}

// Returns 0 unless `text` starts with a cast to regclass.
size_t GetRegclassCastSize(std::string_view text) {
  for (const std::string_view cast : {"::regclass", "::pg_catalog.regclass", "::public.regclass"}) {
    if (text.starts_with(cast) && !text.substr(cast.size()).starts_with('[')) return cast.size();
  }
  return 0;
}

// Replaces each constant of type regclass with replace(name) and a cast, unless that is empty.
std::string ReplaceRelationNames(std::string_view text,
                                 absl::FunctionRef<std::string(std::string_view)> replace) {
  std::string output;
  while (!text.empty()) {
    std::string token(text.substr(0, GetQuotedSize(text)));
    text.remove_prefix(token.size());
    const bool has_escapes = output.ends_with('E');
    const std::string_view preceding_text(output.data(), output.size() - has_escapes);
    const bool is_argument =
        !text.starts_with("::") &&
        (preceding_text.ends_with("nextval(") || preceding_text.ends_with("currval(") ||
         preceding_text.ends_with("setval(") ||
         (preceding_text.ends_with("regclass(") && !preceding_text.ends_with("_regclass(")));
    const size_t cast_size = GetRegclassCastSize(text);
    const bool ends_argument = text.starts_with(')') || text.starts_with(',');
    if (token.starts_with('\'') && (cast_size > 0 || (is_argument && ends_argument))) {
      const std::string replacement = replace(
          absl::StrReplaceAll(token.substr(1, token.size() - 2), {{"''", "'"}, {"\\\\", "\\"}}));
      if (!replacement.empty()) {
        if (has_escapes) output.pop_back();
        text.remove_prefix(cast_size);
        token = replacement + "::regclass";
      }
    }
    output += token;
  }
  return output;
}

}  // namespace

std::string FormatBoundReference(Oid oid) {
  return fmt::format("{}.\"{}\"", kObjectIdSchemaName, oid);
}

std::string ReplaceBoundReferences(std::string_view text,
                                   absl::FunctionRef<std::string(const BoundReference&)> replace) {
  std::string output;
  while (!text.empty()) {
    if (const std::optional<BoundReference> reference = ConsumeBoundReference(text)) {
      output += replace(*reference);
    } else {
      const size_t size = GetQuotedSize(text);
      output += text.substr(0, size);
      text.remove_prefix(size);
    }
  }
  return output;
}

std::vector<Oid> ListBoundReferences(std::string_view text) {
  std::vector<Oid> oids;
  if (text.find(kObjectIdSchemaName) == std::string_view::npos) return oids;
  ReplaceBoundReferences(text, [&](const BoundReference& reference) {
    oids.push_back(reference.oid);
    return std::string();
  });
  return oids;
}

std::string ReplaceConstant(std::string_view text, std::string_view old_constant,
                            std::string_view new_constant) {
  std::string output;
  while (!text.empty()) {
    const bool is_match = text.starts_with(old_constant);
    const size_t size = is_match ? old_constant.size() : GetQuotedSize(text);
    output += is_match ? new_constant : text.substr(0, size);
    text.remove_prefix(size);
  }
  return output;
}

std::string BindSequenceNames(std::string_view text,
                              absl::FunctionRef<Oid(std::string_view)> resolve) {
  return ReplaceRelationNames(text, [&](std::string_view name) {
    const Oid oid = resolve(name);
    return oid != 0 ? QuoteLiteral(FormatBoundReference(oid)) : "";
  });
}

std::string DeferMissingNames(std::string_view text,
                              absl::FunctionRef<bool(std::string_view)> is_missing) {
  return ReplaceRelationNames(text, [&](std::string_view name) {
    return is_missing(name) ? QuoteLiteral(name) + "::text" : "";
  });
}

}  // namespace tallydb::sql

// The functions behind the extensions unaccent and pg_trgm.

#include <unicode/translit.h>
#include <utf8cpp/utf8/unchecked.h>

#include <cwctype>
#include <map>

#include "sql/functions/registry.h"
#include "sql/types/session_services.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"
#include "sql/types/unicode.h"

namespace tallydb::sql {
namespace {

using Text = std::string_view;

// The blocks whose rules come from ICU: Latin letters, punctuation and
// currencies.
constexpr std::pair<char32_t, char32_t> kTransliteratedRanges[] = {
    {0x80, 0x24F}, {0x1E00, 0x1EFF}, {0x2000, 0x206F}, {0x20A0, 0x20CF}};
// Other scripts, which PostgreSQL leaves unchanged, and emoji.
constexpr std::pair<char32_t, char32_t> kUnchangedRanges[] = {
    {0, 0x7F},        {0x402, 0x450},   {0x452, 0x1CFF},    {0x3040, 0x32FF},
    {0x3400, 0xA6FF}, {0xAC00, 0xD7FF}, {0x1F200, 0x10FFFF}};

std::map<char32_t, std::string> BuildUnaccentRules() {
  UErrorCode error = U_ZERO_ERROR;
  const std::unique_ptr<icu::Transliterator> transliterator(
      icu::Transliterator::createInstance("Latin-ASCII", UTRANS_FORWARD, error));
  CHECK(U_SUCCESS(error), "cannot load the transliterator Latin-ASCII: {}", u_errorName(error));
  std::map<char32_t, std::string> rules = {{U'Ё', "Е"}, {U'ё', "е"}};
  for (char32_t combining_mark = 0x300; combining_mark <= 0x362; ++combining_mark)
    rules[combining_mark];
  for (const auto& [first, last] : kTransliteratedRanges) {
    for (char32_t character = first; character <= last; ++character) {
      icu::UnicodeString text(static_cast<UChar32>(character));
      transliterator->transliterate(text);
      if (character >= U'¼' && character <= U'¾') text.trim();
      // PostgreSQL keeps spaces, and these letters whose base letter is not in ASCII.
      if (text == " " || std::u32string_view(U"ǢǣǮǯǼǽǾǿẛ").find(character) != Text::npos)
        text = static_cast<UChar32>(character);
      text.toUTF8String(rules[character]);
    }
  }
  return rules;
}

Result<std::string> RemoveAccents(Text text) {
  static const std::map<char32_t, std::string> kRules = BuildUnaccentRules();
  std::string output;
  while (!text.empty()) {
    const char32_t character = ConsumeCodePoint(text);
    if (std::ranges::any_of(kUnchangedRanges, [&](const auto& range) {
          return character >= range.first && character <= range.second;
        })) {
      utf8::unchecked::append(character, std::back_inserter(output));
    } else if (const auto rule = kRules.find(character); rule != kRules.end()) {
      output += rule->second;
    } else {
      return MakeError(StatusCode::kFeatureNotSupported, "unaccent of U+{:04X} is not supported",
                       uint32_t{character});
    }
  }
  return output;
}

// Returns the sorted, distinct trigrams of the words of `text`, with 21 bits for each character. A
// word has two spaces before it and one after it.
Result<std::vector<uint64_t>> ListTrigrams(Text text) {
  constexpr size_t kMaximumTextSizeBytes = 1 << 20;
  if (text.size() > kMaximumTextSizeBytes)
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "text for a trigram comparison exceeds {} bytes", kMaximumTextSizeBytes);
  ASSIGN_OR_RETURN(auto* const locale, GetCharacterLocale(Collation::kDefault));
  std::vector<uint64_t> trigrams;
  uint64_t window = 0;
  while (!text.empty() || window != 0) {
    const char32_t character = text.empty() ? ' ' : ConsumeCodePoint(text);
    const bool is_in_word = iswalnum_l(character, locale) != 0;
    window = (window << 21 | (is_in_word ? towlower_l(character, locale) : 0)) & INT64_MAX;
    if (window != 0) trigrams.push_back(window);
    if (!is_in_word) window = 0;
  }
  std::ranges::sort(trigrams);
  trigrams.erase(std::ranges::unique(trigrams).begin(), trigrams.end());
  return trigrams;
}

Result<float> ComputeSimilarity(Text left, Text right) {
  ASSIGN_OR_RETURN(const auto first, ListTrigrams(left));
  ASSIGN_OR_RETURN(const auto second, ListTrigrams(right));
  const size_t shared_count = std::ranges::count_if(
      first, [&](uint64_t trigram) { return std::ranges::binary_search(second, trigram); });
  return shared_count == 0 ? 0
                           : static_cast<float>(shared_count) /
                                 static_cast<float>(first.size() + second.size() - shared_count);
}

Result<bool> AreTextsSimilar(EvaluationContext& context, Text left, Text right) {
  Value threshold = Value::MakeFloat8(0.3);
  if (const auto text = context.session->GetSetting("pg_trgm.similarity_threshold");
      text.IsOk() && !text->empty())
    RETURN_IF_ERROR(ParseText(context, {TypeId::kFloat8}, *text, threshold));
  ASSIGN_OR_RETURN(const float similarity, ComputeSimilarity(left, right));
  return similarity >= threshold.GetFloat();
}

}  // namespace

void RegisterTextSearchFunctions(FunctionRegistry& registry) {
  using enum TypeId;
  registry.Add<kText>("tallydb_unaccent", {kText, kText},
                      [](Text dictionary, Text text) -> Result<std::string> {
                        if (dictionary == "unaccent" || dictionary.ends_with(".unaccent"))
                          return RemoveAccents(text);
                        return MakeError(StatusCode::kFeatureNotSupported,
                                         "dictionary \"{}\" is not supported", dictionary);
                      });
  registry.Add<kFloat4>("tallydb_similarity", {kText, kText},
                        [](Text left, Text right) { return ComputeSimilarity(left, right); });
  registry.Add<kFloat4>("<->", {kText, kText}, [](Text left, Text right) -> Result<float> {
    ASSIGN_OR_RETURN(const float similarity, ComputeSimilarity(left, right));
    return 1 - similarity;
  });
  registry
      .Add<kBool>("%", {kText, kText},
                  [](EvaluationContext& context, Text left, Text right) {
                    return AreTextsSimilar(context, left, right);
                  })
      .MarkStable();
}

}  // namespace tallydb::sql

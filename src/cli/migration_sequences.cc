#include "cli/migration_sequences.h"

#include <absl/numeric/int128.h>

#include <numeric>

#include "cli/migration_table_access.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr std::string_view kSeriesCommentPrefix = "tallydb migrate: database ";

// A dump or a physical copy has the comment, and RESTART or another increment can change the
// series. The comment then differs from this text. Only the start time distinguishes a physical
// copy of PostgreSQL from its original.
std::string FormatSeriesComment(const MigrationSide& side, int64_t increment, int64_t value) {
  const absl::int128 modulus = increment > 0 ? increment : -absl::int128(increment);
  return fmt::format(
      "{}{}{}{} owns the values that are {} modulo {}", kSeriesCommentPrefix, side.GetDatabaseId(),
      side.IsTallyDb() ? "" : " of the server started at ", side.GetServerStartTime(),
      static_cast<uint64_t>((value % modulus + modulus) % modulus), static_cast<uint64_t>(modulus));
}

// Keeps the user's part of the comment.
std::string FormatCommentChange(const SideSequence& sequence, std::string_view series_comment) {
  const bool has_both = !sequence.user_comment.empty() && !series_comment.empty();
  return fmt::format("COMMENT ON SEQUENCE {} IS {};", sequence.name,
                     sql::QuoteLiteral(fmt::format("{}{}{}", sequence.user_comment,
                                                   has_both ? "\n" : "", series_comment)));
}

Result<std::map<sql::Oid, SideSequence>> FetchAllSequences(MigrationSide& side) {
  ASSIGN_OR_RETURN(
      const auto rows,
      side.QueryRows(
          "SELECT c.oid, nspname, relname, seqincrement, seqmin, seqmax, seqcycle, seqstart, "
          "obj_description(c.oid, 'pg_class') FROM "
          "pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = "
          "relnamespace WHERE relpersistence <> 't'",
          9));
  std::map<sql::Oid, SideSequence> sequences;
  for (const std::vector<std::string>& row : rows) {
    const sql::Oid oid = std::stoul(row[0]);
    sequences[oid] = {oid,
                      RecordedTable{row[1], row[2]}.FormatName(),
                      std::stoll(row[3]),
                      std::stoll(row[4]),
                      std::stoll(row[5]),
                      row[6] == "t",
                      std::stoll(row[7]),
                      row[8]};
    if (const size_t offset = row[8].rfind(kSeriesCommentPrefix);
        offset != std::string::npos && row[8].find('\n', offset) == std::string::npos) {
      sequences[oid].user_comment.resize(offset > 0 ? offset - 1 : 0);
      sequences[oid].series_comment = row[8].substr(offset);
    }
  }
  return sequences;
}

Result<std::vector<std::pair<SideSequence, SavedSequence>>> FetchFencedSequences(
    MigrationSide& side, const MigrationRecord& record) {
  ASSIGN_OR_RETURN(const auto sequences, FetchAllSequences(side));
  std::vector<std::pair<SideSequence, SavedSequence>> result;
  for (const auto& [oid, state] : record.fenced_sequences) {
    if (sequences.contains(oid)) result.emplace_back(sequences.at(oid), state);
  }
  return result;
}

std::string FormatSavedDefinition(const SideSequence& sequence, const SavedSequence& state) {
  return fmt::format("ALTER SEQUENCE {} START {} {}CYCLE;", sequence.name, state.start_value,
                     state.is_cyclic ? "" : "NO ");
}

// Returns the sequences that a user's function names. The catalogs do not show who calls that.
Result<std::set<sql::Oid>> FetchFunctionSequenceOids(MigrationSide& side) {
  ASSIGN_OR_RETURN(
      const auto rows,
      side.QueryRows(
          "SELECT c.oid FROM pg_class c, (SELECT lower(string_agg(prosrc, ' ')) FROM pg_proc JOIN "
          "pg_namespace n ON n.oid = pronamespace WHERE nspname NOT IN ('pg_catalog', "
          "'information_schema')) functions (source) WHERE relkind = 'S' AND strpos(source, "
          "lower(relname)) > 0 UNION ALL SELECT refobjid FROM pg_depend WHERE classid = "
          "'pg_proc'::regclass AND refclassid = 'pg_class'::regclass",
          1));
  std::set<sql::Oid> oids;
  for (const std::vector<std::string>& row : rows) oids.insert(std::stoul(row[0]));
  return oids;
}

Result<std::vector<SideSequence>> FetchSideSequences(const SideSchema& schema) {
  MigrationSide& side = schema.GetSide();
  ASSIGN_OR_RETURN(auto sequences, FetchAllSequences(side));
  ASSIGN_OR_RETURN(const auto function_sequence_oids, FetchFunctionSequenceOids(side));
  ASSIGN_OR_RETURN(
      const auto uses,
      side.QueryRows(
          "SELECT sequence_oid, attrelid, attname, is_owner, format_type(atttypid, NULL) IN "
          "('smallint', 'integer', 'bigint') FROM (SELECT objid, refobjid, "
          "refobjsubid, true FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = "
          "classid AND deptype IN ('a', 'i') UNION ALL SELECT refobjid, adrelid, adnum, false FROM "
          "pg_depend JOIN pg_attrdef d ON d.oid = objid WHERE classid = 'pg_attrdef'::regclass AND "
          "refclassid = 'pg_class'::regclass) uses (sequence_oid, table_oid, column_number, "
          "is_owner) JOIN pg_sequence ON seqrelid = sequence_oid JOIN pg_attribute ON attrelid = "
          "table_oid AND attnum = column_number",
          5));
  const std::set<sql::Oid> migrated_oids = schema.ListMigratedOids(/*includes_ancestors=*/true);
  std::set<sql::Oid> whole_table_oids;
  std::map<sql::Oid, std::string> row_filters;
  for (const auto& [table, row_filter] : schema.GetMigratedTables()) {
    if (!row_filter.empty()) {
      row_filters[table->oid] = row_filter;
      continue;
    }
    for (const SideTable* member : schema.ListTree(*table)) whole_table_oids.insert(member->oid);
  }
  std::set<sql::Oid> shared_oids = function_sequence_oids;
  std::set<sql::Oid> untraceable_oids = function_sequence_oids;
  for (const std::vector<std::string>& row : uses) {
    const auto sequence = sequences.find(std::stoul(row[0]));
    const auto table = schema.GetTables().find(std::stoul(row[1]));
    if (sequence == sequences.end() || table == schema.GetTables().end()) continue;
    sequence->second.column_names.insert(table->second.FormatName() + '.' + row[2]);
    sequence->second.extreme_value_queries.emplace_back(
        &table->second,
        fmt::format("SELECT {}({}) FROM {}", sequence->second.increment > 0 ? "max" : "min",
                    sql::QuoteRemoteName(row[2]), table->second.FormatName()));
    if (row[4] != "t") {
      untraceable_oids.insert(sequence->first);
    } else if (row_filters.contains(table->first)) {
      sequence->second.filtered_columns.emplace(row[2], row_filters[table->first]);
    }
    sequence->second.is_migrated |= migrated_oids.contains(table->first);
    sequence->second.can_move |= row[3] == "t";
    if (!whole_table_oids.contains(table->first)) shared_oids.insert(sequence->first);
  }
  std::vector<SideSequence> result;
  for (auto& [oid, sequence] : sequences) {
    sequence.is_migrated |= schema.AreAllTables();
    const bool has_owner = sequence.can_move;
    if (!has_owner || untraceable_oids.contains(oid)) sequence.extreme_value_queries.clear();
    sequence.can_move = schema.AreAllTables() || (sequence.can_move && !shared_oids.contains(oid));
    // A function or a client can take the ids of migrated rows from a sequence without an owner.
    if (sequence.is_migrated || !has_owner || function_sequence_oids.contains(oid))
      result.push_back(std::move(sequence));
  }
  return result;
}

Result<SavedSequence> ReadSequence(MigrationSide& side, const SideSequence& sequence) {
  // The call locks the sequence, which its owner could replace by a view that calls functions.
  const std::string check = fmt::format(
      "BEGIN PERFORM pg_sequence_last_value({0}::oid::regclass); IF {1}::regclass::oid <> {0} THEN "
      "RAISE object_in_use USING MESSAGE = {2}; END IF; END",
      sequence.oid, sql::QuoteLiteral(sequence.name),
      sql::QuoteLiteral(fmt::format("sequence {} has been replaced during the command; repeat it",
                                    sequence.name)));
  ASSIGN_OR_RETURN(const auto rows,
                   side.QueryRows(fmt::format("DO {}; SELECT last_value, is_called FROM {}",
                                              sql::QuoteLiteral(check), sequence.name),
                                  2));
  return SavedSequence{std::stoll(rows.at(0)[0]), rows[0][1] == "t", sequence.is_cyclic,
                       sequence.start_value};
}

std::string FormatSetval(std::string_view name, int64_t value, bool is_called) {
  return fmt::format("SELECT pg_catalog.setval({}, '{}', {});", sql::QuoteLiteral(name), value,
                     is_called);
}

Status CheckSequenceValue(MigrationSide& side, const SideSequence& sequence, absl::int128 value) {
  if (value >= sequence.minimum && value <= sequence.maximum) return {};
  return side.AnnotateError(MakeError(
      StatusCode::kObjectNotInPrerequisiteState,
      "sequence {} cannot continue after the values of the other side; widen its range [{}, {}]",
      sequence.name, sequence.minimum, sequence.maximum));
}

// Returns the first value at or after `limit` that is a multiple of `increment` from `value`.
absl::int128 FindSeriesValue(absl::int128 value, int64_t increment, int64_t limit) {
  value += (limit - value) / increment * increment;
  return (increment > 0 ? value < limit : value > limit) ? value + increment : value;
}

// Gives `sequence` the `increment`, and makes it continue after its own last value and `bound`, at
// a multiple of `increment` from `series_value`, which defaults to its last value. Records
// `undivided_increment`, and that `side` owns the series. Returns the new last value.
Result<int64_t> AdvanceSequence(MigrationSide& side, const SideSequence& sequence,
                                int64_t increment, std::optional<absl::int128> series_value,
                                std::optional<int64_t> bound, int64_t undivided_increment) {
  RETURN_IF_ERROR(side.BeginTransaction());
  // This excludes `nextval` until the commit, and discards cached values.
  RETURN_IF_ERROR(
      side.RunQuery(fmt::format("ALTER SEQUENCE {} INCREMENT {}", sequence.name, increment)));
  ASSIGN_OR_RETURN(const SavedSequence state, ReadSequence(side, sequence));
  const int64_t other_value = bound.value_or(state.last_value);
  const int64_t limit = increment > 0 ? std::max(state.last_value, other_value)
                                      : std::min(state.last_value, other_value);
  absl::int128 value = FindSeriesValue(series_value.value_or(state.last_value), increment, limit);
  // A wraparound must stay in the series.
  const absl::int128 first_value =
      value - (value - sequence.GetFirstValue()) / increment * increment;
  if (sequence.is_cyclic && (value < sequence.minimum || value > sequence.maximum))
    value = first_value;
  RETURN_IF_ERROR(CheckSequenceValue(side, sequence, value));
  if (value != state.last_value || value == bound)
    RETURN_IF_ERROR(side.RunQuery(FormatSetval(sequence.name, static_cast<int64_t>(value), true)));
  if (sequence.is_cyclic && first_value != sequence.GetFirstValue())
    RETURN_IF_ERROR(side.RunQuery(fmt::format("ALTER SEQUENCE {0} {1} {2} START {2}", sequence.name,
                                              increment > 0 ? "MINVALUE" : "MAXVALUE",
                                              static_cast<int64_t>(first_value))));
  RETURN_IF_ERROR(side.RunQuery(FormatCommentChange(
      sequence, FormatSeriesComment(side, increment, static_cast<int64_t>(value)))));
  MigrationRecord record = side.GetRecord();
  record.divided_sequences[sequence.oid] = undivided_increment;
  RETURN_IF_ERROR(side.CommitRecord(std::move(record)));
  return static_cast<int64_t>(value);
}

bool HaveDisjointRanges(const SequencePair& pair) {
  return pair.source.maximum < pair.target.minimum || pair.target.maximum < pair.source.minimum;
}

// Whether an earlier split has given `sequence` its series. Any other can be a copy of that of a
// third side.
Result<bool> OwnsSeries(MigrationSide& side, const SideSequence& sequence) {
  ASSIGN_OR_RETURN(const SavedSequence state, ReadSequence(side, sequence));
  return sequence.series_comment == FormatSeriesComment(side, sequence.increment, state.last_value);
}

Result<bool> HaveDisjointSeries(MigrationSide& source, MigrationSide& target,
                                const SequencePair& pair) {
  ASSIGN_OR_RETURN(const SavedSequence source_state, ReadSequence(source, pair.source));
  ASSIGN_OR_RETURN(const SavedSequence target_state, ReadSequence(target, pair.target));
  const int64_t modulus = std::gcd(pair.source.increment, pair.target.increment);
  return (absl::int128(source_state.last_value) - target_state.last_value) % modulus != 0;
}

// Returns a value of the half of the series of `sequence` that its row filters select less often,
// as with `id % 2 = 0`. Each side then issues the values of its own rows.
Result<absl::int128> SelectStayingSeries(MigrationSide& source, const SideSequence& sequence) {
  ASSIGN_OR_RETURN(const SavedSequence state, ReadSequence(source, sequence));
  int64_t even_excess_count = 0;
  for (const auto& [column_name, row_filter] : sequence.filtered_columns) {
    // This fails if the filter has another column, and so does not depend only on the value.
    const Result<std::string> count = source.QueryList(fmt::format(
        "SELECT coalesce(sum(1 - 2 * (tallydb_step_count % 2)), 0) FROM (SELECT n, '{}'::bigint + "
        "n "
        "* '{}'::bigint FROM generate_series(1, 64) n) next_values (tallydb_step_count, {}) WHERE "
        "{}",
        state.last_value, sequence.increment, sql::QuoteRemoteName(column_name), row_filter));
    if (!source.IsConnected()) return count.GetStatus();
    if (count.IsOk()) even_excess_count += std::stoll(*count);
  }
  return absl::int128(state.last_value) + (even_excess_count > 1 ? sequence.increment : 0);
}

// The target gets half of the source's series, so it also avoids the values of earlier splits.
// Each of the transactions can be repeated.
Status DivideSequence(MigrationSide& source, MigrationSide& target, const SequencePair& pair) {
  const std::map<sql::Oid, int64_t>& divided = source.GetRecord().divided_sequences;
  const bool is_source_divided = divided.contains(pair.source.oid);
  const int64_t step = is_source_divided ? divided.at(pair.source.oid) : pair.source.increment;
  int64_t doubled_step = 0;
  if (__builtin_mul_overflow(step, 2, &doubled_step))
    return MakeError(StatusCode::kNumericValueOutOfRange,
                     "cannot double the increment of sequence {}", pair.source.name);
  ASSIGN_OR_RETURN(const bool owns_series, OwnsSeries(target, pair.target));
  ASSIGN_OR_RETURN(bool are_disjoint, HaveDisjointSeries(source, target, pair));
  are_disjoint &= owns_series;
  are_disjoint |=
      is_source_divided && target.GetRecord().divided_sequences.contains(pair.target.oid);
  const int64_t source_increment =
      pair.source.increment != step || are_disjoint ? pair.source.increment : doubled_step;
  std::optional<absl::int128> series_value;
  if (source_increment != pair.source.increment) {
    ASSIGN_OR_RETURN(series_value, SelectStayingSeries(source, pair.source));
  }
  ASSIGN_OR_RETURN(const int64_t source_value,
                   AdvanceSequence(source, pair.source, source_increment, series_value, {}, step));
  ASSIGN_OR_RETURN(
      const int64_t target_value,
      are_disjoint
          ? AdvanceSequence(target, pair.target, pair.target.increment, {}, source_value, step)
          : AdvanceSequence(target, pair.target, doubled_step, absl::int128(source_value) + step,
                            source_value, step));
  // The target's own rows can have used higher values.
  return AdvanceSequence(source, pair.source, source_increment, {}, target_value, step).GetStatus();
}

Status RefuseUnmatchedSequence(const SideSchema& schema, const SideSequence& sequence) {
  return schema.GetSide().AnnotateError(MakeError(
      StatusCode::kObjectNotInPrerequisiteState,
      "sequence {} has no counterpart on the other side; create one with its column or its name",
      sequence.name));
}

}  // namespace

Result<std::vector<SequencePair>> MatchSequences(const SideSchema& source,
                                                 const SideSchema& target) {
  ASSIGN_OR_RETURN(const auto source_sequences, FetchSideSequences(source));
  ASSIGN_OR_RETURN(const auto target_sequences, FetchSideSequences(target));
  std::map<std::string, const SideSequence*> targets_by_name;  // Also by those of their columns.
  for (const SideSequence& sequence : target_sequences) {
    targets_by_name[sequence.name] = &sequence;
    for (const std::string& name : sequence.column_names) targets_by_name[name] = &sequence;
  }
  std::vector<SequencePair> pairs;
  std::set<sql::Oid> matched_oids;
  for (const SideSequence& sequence : source_sequences) {
    const auto column_name = std::ranges::find_if(
        sequence.column_names, [&](const auto& name) { return targets_by_name.contains(name); });
    auto match = targets_by_name.find(sequence.name);
    // A default can use several sequences.
    if (column_name != sequence.column_names.end() &&
        (match == targets_by_name.end() || !match->second->column_names.contains(*column_name)))
      match = targets_by_name.find(*column_name);
    if (match != targets_by_name.end() && matched_oids.insert(match->second->oid).second) {
      pairs.push_back({sequence, *match->second});
    } else if (sequence.is_migrated) {
      return RefuseUnmatchedSequence(source, sequence);
    }
  }
  for (const SideSequence& sequence : target_sequences) {
    if (sequence.is_migrated && !matched_oids.contains(sequence.oid))
      return RefuseUnmatchedSequence(target, sequence);
  }
  std::erase_if(pairs,
                [](const auto& pair) { return !pair.CanMove() && HaveDisjointRanges(pair); });
  for (const SequencePair& pair : pairs) {
    if ((pair.source.increment > 0) != (pair.target.increment > 0))
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "sequence {} ascends on only one side; give both the same increment",
                       pair.source.name);
    const bool is_cyclic = pair.source.is_cyclic || pair.target.is_cyclic;
    // The source can have its series from an earlier split.
    if (pair.CanMove() &&
        (pair.source.increment != pair.target.increment ||
         (is_cyclic && pair.source.GetFirstValue() != pair.target.GetFirstValue())))
      return target.GetSide().AnnotateError(
          MakeError(StatusCode::kObjectNotInPrerequisiteState,
                    "sequence {0} would issue another series than that of the other side; run "
                    "ALTER SEQUENCE {0} INCREMENT {1}{2}",
                    pair.target.name, pair.source.increment,
                    is_cyclic ? fmt::format(" {0} {1} START {1} RESTART",
                                            pair.source.increment > 0 ? "MINVALUE" : "MAXVALUE",
                                            pair.source.GetFirstValue())
                              : ""));
    if ((!pair.CanMove() && pair.target.is_cyclic) ||
        (pair.source.minimum >= pair.target.minimum &&
         pair.source.maximum <= pair.target.maximum) ||
        source.GetSide().GetRecord().fenced_sequences.contains(pair.source.oid))
      continue;
    ASSIGN_OR_RETURN(const SavedSequence state, ReadSequence(source.GetSide(), pair.source));
    RETURN_IF_ERROR(CheckSequenceValue(target.GetSide(), pair.target, state.last_value));
  }
  return pairs;
}

Status FenceSequences(MigrationSide& side, const std::vector<SequencePair>& pairs,
                      SideSequence SequencePair::*member) {
  MigrationRecord record = side.GetRecord();
  std::vector<const SideSequence*> sequences;
  std::string script;
  for (const SequencePair& pair : pairs) {
    const SideSequence& sequence = pair.*member;
    if (!pair.CanMove() || record.fenced_sequences.contains(sequence.oid)) continue;
    sequences.push_back(&sequence);
    // After ALTER SEQUENCE, no other session can call `nextval`, and `setval` is transactional.
    // A subscription applies TRUNCATE ... RESTART IDENTITY, which must not return to used values.
    script +=
        fmt::format("ALTER SEQUENCE {0} START {1} NO CYCLE; SELECT last_value, is_called FROM {0};",
                    sequence.name, sequence.GetLastValue());
  }
  if (sequences.empty()) return {};
  RETURN_IF_ERROR(side.BeginTransaction());
  ASSIGN_OR_RETURN(const auto rows, side.QueryRows(script, 2));
  script.clear();
  for (size_t index = 0; index < sequences.size(); ++index) {
    const SideSequence& sequence = *sequences[index];
    record.fenced_sequences[sequence.oid] = {std::stoll(rows.at(index)[0]), rows[index][1] == "t",
                                             sequence.is_cyclic, sequence.start_value};
    script += FormatSetval(sequence.name, sequence.GetLastValue(), true);
    // The series moves to the other side, or is replaced by that side's.
    if (!sequence.series_comment.empty()) script += FormatCommentChange(sequence, "");
  }
  RETURN_IF_ERROR(side.RunQuery(script));
  return side.CommitRecord(std::move(record));
}

Result<MigrationRecord> TransferSequences(MigrationSide& source, MigrationSide& target,
                                          const std::vector<SequencePair>& pairs) {
  for (const SequencePair& pair : pairs) {
    if (!pair.CanMove()) RETURN_IF_ERROR(DivideSequence(source, target, pair));
  }
  MigrationRecord record = target.GetRecord();
  for (const SequencePair& pair : pairs) {
    if (!pair.CanMove()) continue;
    const SavedSequence& state = source.GetRecord().fenced_sequences.at(pair.source.oid);
    RETURN_IF_ERROR(CheckSequenceValue(target, pair.target, state.last_value));
    SavedSequence& saved =
        record.fenced_sequences
            .try_emplace(pair.target.oid, SavedSequence{.is_cyclic = pair.target.is_cyclic,
                                                        .start_value = pair.target.start_value})
            .first->second;
    saved.last_value = state.last_value;
    saved.is_called = state.is_called;
  }
  return record;
}

Status RepeatSequenceDivision(MigrationSide& restored, MigrationSide& original,
                              const std::vector<SequencePair>& pairs) {
  const std::map<sql::Oid, int64_t>& steps = original.GetRecord().divided_sequences;
  for (const SequencePair& pair : pairs) {
    if (pair.CanMove() || !steps.contains(pair.target.oid)) continue;
    const int64_t step = steps.at(pair.target.oid);
    ASSIGN_OR_RETURN(const SavedSequence state, ReadSequence(original, pair.target));
    ASSIGN_OR_RETURN(const bool are_disjoint, HaveDisjointSeries(restored, original, pair));
    // A row that has moved can have any value up to that of `original`.
    RETURN_IF_ERROR((are_disjoint ? AdvanceSequence(restored, pair.source, pair.source.increment,
                                                    {}, state.last_value, step)
                                  : AdvanceSequence(restored, pair.source, 2 * step,
                                                    absl::int128(state.last_value) + step,
                                                    state.last_value, step))
                        .GetStatus());
  }
  return {};
}

Result<std::string> FormatSequenceDefinitions(MigrationSide& side, const MigrationRecord& record) {
  ASSIGN_OR_RETURN(const auto sequences, FetchFencedSequences(side, record));
  std::string script;
  for (const auto& [sequence, state] : sequences) script += FormatSavedDefinition(sequence, state);
  return script;
}

Result<std::string> FormatSequenceRelease(MigrationSide& side) {
  ASSIGN_OR_RETURN(const auto sequences, FetchFencedSequences(side, side.GetRecord()));
  std::string script;
  for (const auto& [sequence, state] : sequences) {
    const absl::int128 next_value =
        absl::int128(state.last_value) + (state.is_called ? sequence.increment : 0);
    const bool is_exhausted = next_value < sequence.minimum || next_value > sequence.maximum;
    script += FormatSavedDefinition(sequence, state) +
              FormatSetval(sequence.name,
                           is_exhausted ? state.last_value : static_cast<int64_t>(next_value),
                           is_exhausted) +
              '\n';
  }
  return script;
}

Status RecoverSequences(const SideSchema& schema) {
  MigrationSide& side = schema.GetSide();
  ASSIGN_OR_RETURN(const auto sequences, FetchSideSequences(schema));
  MigrationRecord record = side.GetRecord();
  for (const SideSequence& sequence : sequences) {
    if (!record.fenced_sequences.contains(sequence.oid)) continue;
    SavedSequence& state = record.fenced_sequences[sequence.oid];
    state.is_called = true;
    if (sequence.extreme_value_queries.empty()) {
      state.last_value = sequence.GetLastValue();
      fmt::print(stderr,
                 "Set sequence {} of the {} above every value that the lost side has issued\n",
                 sequence.name, side.GetLabel());
    }
    for (const auto& [table, query] : sequence.extreme_value_queries) {
      ASSIGN_OR_RETURN(const auto rows, QueryUserTables(side, {table}, query, 1));
      const std::string& text = rows.at(0)[0];
      if (text.empty()) continue;
      const int64_t value =
          std::clamp<int64_t>(std::stoll(text), sequence.minimum, sequence.maximum);
      // The series stays that of an earlier split.
      if (sequence.increment > 0 ? value <= state.last_value : value >= state.last_value) continue;
      state.last_value = static_cast<int64_t>(
          std::clamp<absl::int128>(FindSeriesValue(state.last_value, sequence.increment, value),
                                   sequence.minimum, sequence.maximum));
    }
  }
  RETURN_IF_ERROR(side.StoreRecord(std::move(record)));
  return RestoreSequences(side, MigrationState::kActive);
}

Status BeginSequenceRestoration(MigrationSide& side) {
  ASSIGN_OR_RETURN(const auto sequences, FetchFencedSequences(side, side.GetRecord()));
  std::string script;
  for (const auto& [sequence, state] : sequences)
    script += FormatSavedDefinition(sequence, state) +
              FormatSetval(sequence.name, state.last_value, state.is_called);
  RETURN_IF_ERROR(side.BeginTransaction());
  if (script.empty()) return {};
  return side.AnnotateLockHolders(side.RunQuery(script),
                                  "relation IN (SELECT seqrelid FROM pg_sequence)");
}

Status CommitSequenceRestoration(MigrationSide& side, MigrationRecord record) {
  record.fenced_sequences.clear();
  return side.CommitRecord(std::move(record));
}

Status RestoreSequences(MigrationSide& side, MigrationState state) {
  RETURN_IF_ERROR(BeginSequenceRestoration(side));
  MigrationRecord record = side.GetRecord();
  record.state = state;
  return CommitSequenceRestoration(side, std::move(record));
}

}  // namespace tallydb::cli

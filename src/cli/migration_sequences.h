#pragma once

// No value of a sequence is issued by both sides. A sequence that only migrated rows use *moves*:
// on the fenced side it is set to its limit, so that `nextval` fails. Any other is *divided*: both
// sides double its increment, and continue with alternate values.

#include "cli/migration_schema.h"

namespace tallydb::cli {

struct SideSequence {
  // Returns the value that follows a wraparound.
  int64_t GetFirstValue() const { return increment > 0 ? minimum : maximum; }
  int64_t GetLastValue() const { return increment > 0 ? maximum : minimum; }

  sql::Oid oid = 0;
  std::string name;  // Quoted and qualified.
  int64_t increment = 1;
  int64_t minimum = 0;
  int64_t maximum = 0;
  bool is_cyclic = false;
  int64_t start_value = 0;
  std::string user_comment;
  // The last line of the comment if a split has stored one, which outlasts the migration's record.
  std::string series_comment;
  std::set<std::string> column_names;  // Of its owner and its defaults, with their tables.
  // One query for the extreme value of each of these, or none if the sequence has other uses.
  std::vector<std::pair<const SideTable*, std::string>> extreme_value_queries;
  // The integer columns among them whose table has a row filter, each with that filter.
  std::set<std::pair<std::string, std::string>> filtered_columns;
  bool is_migrated = false;  // Whether a migrated table uses it.
  bool can_move = false;
};

struct SequencePair {
  bool CanMove() const { return source.can_move && target.can_move; }

  SideSequence source;
  SideSequence target;
};

// Matches the sequences by their columns, or else by their names. Fails if one that the migrated
// rows use has no counterpart, or a value outside the range of that.
Result<std::vector<SequencePair>> MatchSequences(const SideSchema& source,
                                                 const SideSchema& target);

// Fences the `member` of each pair that moves, and saves its state in the record of `side`.
Status FenceSequences(MigrationSide& side, const std::vector<SequencePair>& pairs,
                      SideSequence SequencePair::*member);
// Divides the shared sequences. Returns the record of `target` with the states of those that move.
// Requires FenceSequences of `source`.
Result<MigrationRecord> TransferSequences(MigrationSide& source, MigrationSide& target,
                                          const std::vector<SequencePair>& pairs);
// Gives `restored`, whose backup precedes the division of a sequence, the other half than that of
// `original` again. `restored` is the source of `pairs`.
Status RepeatSequenceDivision(MigrationSide& restored, MigrationSide& original,
                              const std::vector<SequencePair>& pairs);
// Returns the statements that undo the fence of `record` in a copy of the schema of `side`.
Result<std::string> FormatSequenceDefinitions(MigrationSide& side, const MigrationRecord& record);
// Returns the statements that give the fenced sequences of an old side their next values.
Result<std::string> FormatSequenceRelease(MigrationSide& side);
// Restores the fenced sequences, in one transaction with a change of the state.
Status RestoreSequences(MigrationSide& side, MigrationState state);
// Activates a follower whose other side is lost. Each fenced sequence continues after the values of
// its columns. One that has other uses stays at its limit.
Status RecoverSequences(const SideSchema& schema);
// The two parts of RestoreSequences. Only the first waits for locks.
Status BeginSequenceRestoration(MigrationSide& side);
Status CommitSequenceRestoration(MigrationSide& side, MigrationRecord record);

}  // namespace tallydb::cli

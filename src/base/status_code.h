#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tallydb {

// Packs the five characters of a SQLSTATE into an integer.
constexpr uint64_t PackSqlState(std::string_view text) {
  uint64_t packed = 0;
  for (const char character : text) packed = packed << 8 | static_cast<uint8_t>(character);
  return packed;
}

// The error codes of every component are PostgreSQL's SQLSTATEs, in SQLSTATE order.
enum class StatusCode : uint64_t {
  kSuccessfulCompletion = PackSqlState("00000"),
  kWarning = PackSqlState("01000"),
  kConnectionFailure = PackSqlState("08006"),
  kTransactionResolutionUnknown = PackSqlState("08007"),
  kProtocolViolation = PackSqlState("08P01"),
  kFeatureNotSupported = PackSqlState("0A000"),
  kInvalidGrantOperation = PackSqlState("0LP01"),
  kStackedDiagnosticsAccessedWithoutActiveHandler = PackSqlState("0Z002"),
  kCaseNotFound = PackSqlState("20000"),
  kCardinalityViolation = PackSqlState("21000"),
  kDataException = PackSqlState("22000"),
  kStringDataRightTruncation = PackSqlState("22001"),
  kNumericValueOutOfRange = PackSqlState("22003"),
  kNullValueNotAllowed = PackSqlState("22004"),
  kErrorInAssignment = PackSqlState("22005"),
  kInvalidDatetimeFormat = PackSqlState("22007"),
  kDatetimeFieldOverflow = PackSqlState("22008"),
  kInvalidTimeZoneDisplacementValue = PackSqlState("22009"),
  kSequenceGeneratorLimitExceeded = PackSqlState("2200H"),
  kSubstringError = PackSqlState("22011"),
  kDivisionByZero = PackSqlState("22012"),
  kInvalidPrecedingOrFollowingSize = PackSqlState("22013"),
  kInvalidArgumentForNtile = PackSqlState("22014"),
  kIntervalFieldOverflow = PackSqlState("22015"),
  kInvalidArgumentForNthValue = PackSqlState("22016"),
  kInvalidRegularExpression = PackSqlState("2201B"),
  kInvalidArgumentForLogarithm = PackSqlState("2201E"),
  kInvalidArgumentForPowerFunction = PackSqlState("2201F"),
  kInvalidRowCountInLimitClause = PackSqlState("2201W"),
  kInvalidRowCountInResultOffsetClause = PackSqlState("2201X"),
  kCharacterNotInRepertoire = PackSqlState("22021"),
  kInvalidParameterValue = PackSqlState("22023"),
  kInvalidEscapeSequence = PackSqlState("22025"),
  kArraySubscriptError = PackSqlState("2202E"),
  kInvalidTextRepresentation = PackSqlState("22P02"),
  kInvalidBinaryRepresentation = PackSqlState("22P03"),
  kBadCopyFileFormat = PackSqlState("22P04"),
  kUntranslatableCharacter = PackSqlState("22P05"),
  kNotNullViolation = PackSqlState("23502"),
  kForeignKeyViolation = PackSqlState("23503"),
  kUniqueViolation = PackSqlState("23505"),
  kCheckViolation = PackSqlState("23514"),
  kActiveSqlTransaction = PackSqlState("25001"),
  kReadOnlySqlTransaction = PackSqlState("25006"),
  kNoActiveSqlTransaction = PackSqlState("25P01"),
  kInFailedSqlTransaction = PackSqlState("25P02"),
  kIdleInTransactionSessionTimeout = PackSqlState("25P03"),
  kInvalidSqlStatementName = PackSqlState("26000"),
  kTriggeredDataChangeViolation = PackSqlState("27000"),
  kInvalidAuthorizationSpecification = PackSqlState("28000"),
  kInvalidPassword = PackSqlState("28P01"),
  kDependentObjectsStillExist = PackSqlState("2BP01"),
  kInvalidTransactionTermination = PackSqlState("2D000"),
  kFunctionExecutedNoReturnStatement = PackSqlState("2F005"),
  kInvalidCursorName = PackSqlState("34000"),
  kTriggerProtocolViolated = PackSqlState("39P01"),
  kExternalRoutineInvocationException = PackSqlState("39000"),
  kInvalidSavepointSpecification = PackSqlState("3B001"),
  kInvalidCatalogName = PackSqlState("3D000"),
  kInvalidSchemaName = PackSqlState("3F000"),
  kSerializationFailure = PackSqlState("40001"),
  kDeadlockDetected = PackSqlState("40P01"),
  kInsufficientPrivilege = PackSqlState("42501"),
  kSyntaxError = PackSqlState("42601"),
  kInvalidName = PackSqlState("42602"),
  kDuplicateColumn = PackSqlState("42701"),
  kAmbiguousColumn = PackSqlState("42702"),
  kUndefinedColumn = PackSqlState("42703"),
  kUndefinedObject = PackSqlState("42704"),
  kDuplicateObject = PackSqlState("42710"),
  kDuplicateAlias = PackSqlState("42712"),
  kDuplicateFunction = PackSqlState("42723"),
  kAmbiguousFunction = PackSqlState("42725"),
  kGroupingError = PackSqlState("42803"),
  kDatatypeMismatch = PackSqlState("42804"),
  kWrongObjectType = PackSqlState("42809"),
  kInvalidForeignKey = PackSqlState("42830"),
  kCannotCoerce = PackSqlState("42846"),
  kUndefinedFunction = PackSqlState("42883"),
  kGeneratedAlways = PackSqlState("428C9"),
  kReservedName = PackSqlState("42939"),
  kUndefinedTable = PackSqlState("42P01"),
  kUndefinedParameter = PackSqlState("42P02"),
  kDuplicateCursor = PackSqlState("42P03"),
  kDuplicatePreparedStatement = PackSqlState("42P05"),
  kDuplicateSchema = PackSqlState("42P06"),
  kDuplicateTable = PackSqlState("42P07"),
  kAmbiguousParameter = PackSqlState("42P08"),
  kInvalidColumnReference = PackSqlState("42P10"),
  kInvalidColumnDefinition = PackSqlState("42611"),

  kInvalidCursorDefinition = PackSqlState("42P11"),
  kInvalidFunctionDefinition = PackSqlState("42P13"),
  kInvalidTableDefinition = PackSqlState("42P16"),
  kInvalidObjectDefinition = PackSqlState("42P17"),
  kIndeterminateDatatype = PackSqlState("42P18"),
  kInvalidRecursion = PackSqlState("42P19"),
  kWindowingError = PackSqlState("42P20"),
  kDiskFull = PackSqlState("53100"),
  kOutOfMemory = PackSqlState("53200"),
  kTooManyConnections = PackSqlState("53300"),
  kConfigurationLimitExceeded = PackSqlState("53400"),
  kProgramLimitExceeded = PackSqlState("54000"),
  kStatementTooComplex = PackSqlState("54001"),
  kTooManyColumns = PackSqlState("54011"),
  kTooManyArguments = PackSqlState("54023"),
  kObjectNotInPrerequisiteState = PackSqlState("55000"),
  kObjectInUse = PackSqlState("55006"),
  kCantChangeRuntimeParameter = PackSqlState("55P02"),
  kLockNotAvailable = PackSqlState("55P03"),
  kQueryCanceled = PackSqlState("57014"),
  kAdminShutdown = PackSqlState("57P01"),
  kCannotConnectNow = PackSqlState("57P03"),
  kIdleSessionTimeout = PackSqlState("57P05"),
  kIoError = PackSqlState("58030"),
  kUndefinedFile = PackSqlState("58P01"),
  kDuplicateFile = PackSqlState("58P02"),
  kConfigFileError = PackSqlState("F0000"),
  kRaiseException = PackSqlState("P0001"),
  kNoDataFound = PackSqlState("P0002"),
  kTooManyRows = PackSqlState("P0003"),
  kAssertFailure = PackSqlState("P0004"),
  kInternalError = PackSqlState("XX000"),
  kDataCorrupted = PackSqlState("XX001"),
  kIndexCorrupted = PackSqlState("XX002"),
};

// Returns the five-character SQLSTATE of `code`.
inline std::string FormatSqlState(StatusCode code) {
  std::string text;
  for (int shift = 32; shift >= 0; shift -= 8) {
    text.push_back(static_cast<char>(static_cast<uint64_t>(code) >> shift));
  }
  return text;
}

}  // namespace tallydb

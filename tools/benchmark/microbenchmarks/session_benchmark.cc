// Measures the CPU time that the calling thread spends on one wallet transfer in each way that a
// client can send it, without sockets and with an in-memory commit service.
// Usage: session_benchmark [TRANSFER_COUNT], from the repository root.

#include <ctime>
#include <fstream>
#include <functional>
#include <random>
#include <sstream>

#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

constexpr int kAccountCount = 10'000;

constexpr const char* kStatements[] = {
    "BEGIN",
    "UPDATE accounts SET balance = balance - $1, version = version + 1 WHERE id = $2",
    ("INSERT INTO transfers (id, debit_account, credit_account, amount, memo) "
     "VALUES ($1, $2, $3, $4, 'payment for order 000123456789')"),
    "UPDATE accounts SET balance = balance + $1, version = version + 1 WHERE id = $2",
    "COMMIT",
};

using Arguments = std::vector<std::string>;
// Sends statement `index` of kStatements.
using Sender = std::function<Status(Session&, size_t index, const Arguments&)>;

double GetThreadCpuMicroseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

void CheckStatus(const Status& status) { CHECK(status.IsOk(), "{}", status.ToString()); }

Status SendPrepared(Session& session, std::string_view name, const Arguments& arguments) {
  const std::vector<std::optional<std::string_view>> values(arguments.begin(), arguments.end());
  RETURN_IF_ERROR(
      session.Bind({.statement_name = name, .parameter_values = values, .is_executed_next = true}));
  RETURN_IF_ERROR(session.DescribePortal(""));
  RETURN_IF_ERROR(session.Execute("", 0));
  return session.Sync();
}

std::string SubstituteArguments(std::string text, const Arguments& arguments) {
  for (const std::string& argument : arguments) text.replace(text.find('$'), 2, argument);
  return text;
}

void Measure(std::string_view name, int transfer_count, const Sender& send) {
  TestNode node;
  TestClient client(node);
  std::stringstream schema;
  schema << std::ifstream("workloads/schema.sql").rdbuf();
  CheckStatus(client.Query(schema.str()).error);
  CheckStatus(client
                  .Query(fmt::format("INSERT INTO accounts SELECT i, 1000000000, 0, 'owner' "
                                     "FROM generate_series(1, {}) i",
                                     kAccountCount))
                  .error);
  for (size_t i = 0; i < std::size(kStatements); ++i) {
    CheckStatus(client.GetSession().Parse(fmt::format("s{}", i), kStatements[i], {}));
  }
  std::mt19937 random(1);
  const double start_microseconds = GetThreadCpuMicroseconds();
  for (int id = 0; id < transfer_count; ++id) {
    const std::string amount = std::to_string(random() % 100 + 1);
    const std::string payer = std::to_string(random() % kAccountCount + 1);
    const std::string payee = std::to_string(random() % kAccountCount + 1);
    const Arguments arguments[] = {
        {}, {amount, payer}, {std::to_string(id), payer, payee, amount}, {amount, payee}, {}};
    for (size_t i = 0; i < std::size(kStatements); ++i) {
      CheckStatus(client.Finish(send(client.GetSession(), i, arguments[i])).error);
    }
  }
  fmt::print("{:<24}{:8.2f} us per transfer\n", name,
             (GetThreadCpuMicroseconds() - start_microseconds) / transfer_count);
  const ClientOutput totals =
      client.Query("SELECT sum(balance), (SELECT count(*) FROM transfers) FROM accounts");
  CHECK(totals.lines.at(0) == fmt::format("{}000000000|{}", kAccountCount, transfer_count),
        "wrong totals: {}", totals.lines.at(0));
}

void MeasureEachProtocol(int transfer_count) {
  Measure("named statements", transfer_count,
          [](Session& session, size_t i, const Arguments& arguments) {
            return SendPrepared(session, fmt::format("s{}", i), arguments);
          });
  Measure("unnamed statements", transfer_count,
          [](Session& session, size_t i, const Arguments& arguments) {
            RETURN_IF_ERROR(session.Parse("", kStatements[i], {}));
            return SendPrepared(session, "", arguments);
          });
  Measure("simple queries", transfer_count,
          [](Session& session, size_t i, const Arguments& arguments) {
            return session.ExecuteSimpleQuery(SubstituteArguments(kStatements[i], arguments));
          });
  // The literal extractor leaves a query with a nested comment to the parser.
  Measure("parsed simple queries", transfer_count,
          [](Session& session, size_t i, const Arguments& arguments) {
            const std::string text = SubstituteArguments(kStatements[i], arguments);
            return session.ExecuteSimpleQuery(arguments.empty() ? text : "/*/**/*/" + text);
          });
}

}  // namespace
}  // namespace tallydb::sql

int main(int argument_count, char** arguments) {
  tallydb::sql::MeasureEachProtocol(argument_count > 1 ? std::stoi(arguments[1]) : 50'000);
}

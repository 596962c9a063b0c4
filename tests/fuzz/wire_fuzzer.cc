// Sends each input to a connection that has the real SQL layer behind it. An input that starts with
// a NUL byte is sent as the startup packet; any other is sent after a login.

#include <spdlog/spdlog.h>

#include "base/scram.h"
#include "base/testing/status_assertions.h"
#include "fuzz_target.h"
#include "pgwire/connection.h"
#include "pgwire/testing/raw_client.h"
#include "transaction/testing/test_database.h"

namespace tallydb {
namespace {

using namespace std::string_literals;
using pgwire::EncodeFrontendMessage;
using pgwire::EncodeQuery;

// Below the socket's buffer size, so that sending never waits for the replies to be read.
constexpr size_t kMaximumInputSizeBytes = 32 << 10;

class FuzzedServer {
 public:
  FuzzedServer() {
    spdlog::set_level(spdlog::level::err);
    const Status status = database_->Bootstrap("tallydb", "alice",
                                               MakeScramVerifier("secret", /*iteration_count=*/1));
    CHECK(status.IsOk(), "{}", status.ToString());
  }

  void RunConnection(std::string_view input) {
    int descriptors[2];
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors) == 0, "errno={}", errno);
    pgwire::RawClient client{UniqueDescriptor(descriptors[0])};
    loop_.Post([&] {
      connection_ = std::make_unique<pgwire::Connection>(
          context_, loop_, pgwire::ClientStream(UniqueDescriptor(descriptors[1])), peer_address_,
          [this](pgwire::Connection&) { connection_.reset(); });
      connection_->Start();
    });
    if (!input.starts_with('\0')) {
      const std::string transcript = client.LogIn("alice", "secret");
      CHECK(transcript.ends_with('Z'), "login failed: {}", transcript);
    }
    client.Send(input);
    client.CloseOutput();
    client.WaitForClosure();
  }

 private:
  const SocketAddress peer_address_ = GetValueOrAbort(ResolveAddress("127.0.0.1:1"));
  TestDatabase storage_;
  const std::unique_ptr<sql::Database> database_ = GetValueOrAbort(sql::Database::Create(
      storage_.GetManager(), {.default_settings = {{"statement_timeout", "100ms"}}}));
  pgwire::ServerContext context_{{.maximum_message_size_bytes = 1 << 20}, *database_};
  std::unique_ptr<pgwire::Connection> connection_;
  EventLoop loop_{"fuzz"};
};

// Returns Parse, Describe, Bind, Execute with a row limit, Close and Sync for one parameter.
std::string EncodeExtendedQuery(const std::string& text, bool is_binary, const std::string& value) {
  const std::string formats = is_binary ? "\0\1\0\1"s : "\0\0"s;
  std::string bind = "p\0s\0"s + formats + "\0\1"s;
  AppendBigEndian(bind, static_cast<uint32_t>(value.size()));
  const std::string execute = EncodeFrontendMessage('E', "p\0\0\0\0\1"s);
  return EncodeFrontendMessage('P', "s\0"s + text + "\0\0\1\0\0\0\0"s) +
         EncodeFrontendMessage('D', "Ss\0"s) + EncodeFrontendMessage('B', bind + value + formats) +
         EncodeFrontendMessage('D', "Pp\0"s) + execute + EncodeFrontendMessage('H') + execute +
         EncodeFrontendMessage('C', "Ss\0"s) + EncodeFrontendMessage('S');
}

}  // namespace

std::vector<std::string> MakeSeedInputs() {
  const std::string create_table =
      EncodeQuery("BEGIN; CREATE TABLE t (id int PRIMARY KEY, amount numeric(9,2), note text)");
  return {
      pgwire::EncodeStartupPacket(80877103) + pgwire::EncodeStartupMessage("alice") +
          EncodeFrontendMessage('p', "SCRAM-SHA-256\0\0\0\0\x0An,,n=,r=ab"s) +
          EncodeFrontendMessage('p', "c=biws,r=ab,p=AAAA"),
      pgwire::EncodeStartupPacket(80877102, "12345678"),
      create_table + EncodeQuery("COPY t FROM STDIN") +
          EncodeFrontendMessage('d', "1\t2.5\ta\\n\n2\t") +
          EncodeFrontendMessage('d', "\\N\tb\r\n") + EncodeFrontendMessage('c') +
          EncodeQuery("COPY t TO STDOUT (FORMAT csv)") + EncodeFrontendMessage('X'),
      create_table + EncodeQuery("COPY t FROM STDIN CSV") +
          EncodeFrontendMessage('d', "1,2,\"a\"\"\n\"\n") + EncodeFrontendMessage('f', "reason\0"s),
      create_table + EncodeExtendedQuery("INSERT INTO t VALUES ($1) RETURNING *", false, "7"),
      EncodeExtendedQuery("SELECT generate_series(1, $1::int2)", true, "\0\3"s),
      EncodeExtendedQuery("SELECT $1::numeric::text", true, "\0\2\0\0\0\0\0\2\0\1\x13\x88"s),
      EncodeExtendedQuery("SELECT $1::int4[]", true,
                          "\0\0\0\1\0\0\0\0\0\0\0\x17\0\0\0\1\0\0\0\1\0\0\0\4\0\0\0\7"s),
      EncodeExtendedQuery("SELECT $1::jsonb -> 'a'", true, "\1{\"a\": [1.5, \"\\u00e9\"]}"),
      EncodeExtendedQuery("SELECT $1::timestamptz::text", true, "\0\2\xB0\0\0\0\0\0"s),
      EncodeExtendedQuery("SELECT $1::interval::text", true, std::string(16, '\1')),
      EncodeExtendedQuery("SELECT $1::timestamptz", false, "2027-01-06 10:00:00.5+01"),
      EncodeExtendedQuery("SELECT $1::text[]", false, "{a,\"b,\\\"c\",NULL}"),
  };
}

void RunFuzzInput(std::string_view input) {
  static FuzzedServer server;
  server.RunConnection(input.substr(0, kMaximumInputSizeBytes));
}

}  // namespace tallydb

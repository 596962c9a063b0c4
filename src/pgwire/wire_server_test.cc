#include "pgwire/wire_server.h"

#include "base/fiber.h"
#include "base/testing/status_assertions.h"
#include "pgwire/testing/raw_client.h"
#include "pgwire/testing/scripted_database.h"
#include "pgwire/wire_settings.h"

namespace tallydb::pgwire {
namespace {

using namespace std::string_literals;
using BarrierState = ScriptedDatabase::BarrierState;

constexpr std::string_view kLoginTranscript = "RRKZ";
const std::string kSync = EncodeFrontendMessage('S');

// Returns Parse, Bind and Execute of the unnamed statement and portal.
std::string EncodeExtendedQuery(const std::string& text) {
  return EncodeFrontendMessage('P', "\0"s + text + "\0\0\0"s) +
         EncodeFrontendMessage('B', std::string(8, '\0')) +
         EncodeFrontendMessage('E', std::string(5, '\0'));
}

void WaitUntil(absl::FunctionRef<bool()> condition) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + std::chrono::seconds(30);
  while (!condition()) {
    CHECK(GetSystemMonotonicTime() < deadline, "timeout");
    SleepFor(std::chrono::milliseconds(1));
  }
}

class WireServerTest : public ::testing::Test {
 protected:
  RawClient Connect() {
    if (!server_) {
      UniqueDescriptor listener =
          GetValueOrAbort(ListenOn(GetValueOrAbort(ResolveAddress("127.0.0.1:0"))));
      address_ = GetValueOrAbort(GetLocalAddress(listener.Get()));
      server_ = std::make_unique<WireServer>(std::move(listener), options_, database_);
    }
    return RawClient(GetValueOrAbort(StartConnect(address_)));
  }

  RawClient LogIn() {
    RawClient client = Connect();
    EXPECT_EQ(client.LogIn("alice", "secret"), kLoginTranscript);
    return client;
  }

  void WaitForStatements(int count) {
    WaitUntil([&] { return database_.started_statement_count >= count; });
  }

  WireOptions options_;
  ScriptedDatabase database_;
  SocketAddress address_;
  std::unique_ptr<WireServer> server_;
};

// Returns the number of event loops after `connection_count` connections.
size_t CountEventLoops(const WireSettings& settings, size_t core_count, size_t connection_count,
                       bool is_loopback) {
  const WireOptions options = MakeWireOptions(settings, core_count, 1 << 20, 1 << 30);
  std::vector<size_t> connection_counts(1);
  for (size_t index = 0; index < connection_count; ++index) {
    if (options.ShouldStartEventLoop(connection_counts.size(), std::ranges::min(connection_counts),
                                     is_loopback))
      connection_counts.push_back(0);
    ++*std::ranges::min_element(connection_counts);
  }
  return connection_counts.size();
}

TEST(WireOptionsTest, StartsMoreEventLoopsOnlyForManyRemoteConnections) {
  EXPECT_EQ(CountEventLoops({}, 8, 3000, /*is_loopback=*/false), 6);
  EXPECT_EQ(CountEventLoops({}, 8, 3000, /*is_loopback=*/true), 4);
  EXPECT_EQ(CountEventLoops({}, 8, 256, /*is_loopback=*/false), 4);
  EXPECT_EQ(CountEventLoops({}, 8, 2, /*is_loopback=*/false), 2);
  EXPECT_EQ(CountEventLoops({}, 1, 3000, /*is_loopback=*/false), 1);
  EXPECT_EQ(CountEventLoops({.sql_thread_count = 3}, 8, 3000, /*is_loopback=*/false), 3);
}

TEST_F(WireServerTest, GivesTheSameErrorForWrongPasswordAndUnknownUser) {
  EXPECT_EQ(Connect().LogIn("alice", "wrong"), "E(28P01)$");
  EXPECT_EQ(Connect().LogIn("bob", "secret"), "E(28P01)$");
  EXPECT_EQ(server_->GetStatistics().failed_login_count, 2);
}

TEST_F(WireServerTest, RefusesQueryBeforeAuthentication) {
  RawClient client = Connect();
  client.Send(EncodeStartupMessage("alice") + EncodeQuery("commit"));
  EXPECT_EQ(client.ReadTranscript(), "RE(08P01)$");
  EXPECT_EQ(database_.started_statement_count, 0);
}

TEST_F(WireServerTest, RefusesDuplicateUserParameter) {
  EXPECT_EQ(Connect().LogIn("alice\0user\0root"s, "secret"), "E(08P01)$");
}

TEST_F(WireServerTest, RefusesPlaintextIfTlsIsRequired) {
  options_.tls_requirement = TlsRequirement::kAlways;
  EXPECT_EQ(Connect().LogIn("alice", "secret"), "E(28000)$");
}

TEST_F(WireServerTest, NegotiatesNewerMinorVersionDown) {
  RawClient client = Connect();
  client.Send(EncodeStartupPacket(3 << 16 | 2, "user\0alice\0_pq_.x\0y\0\0"s));
  EXPECT_EQ(client.ReadMessage().body, "\0\3\0\0\0\0\0\1_pq_.x\0"s);
  EXPECT_EQ(client.ReadMessage().type, 'R');
}

TEST_F(WireServerTest, ClosesConnectionThatDoesNotAuthenticate) {
  options_.authentication_timeout = std::chrono::milliseconds(10);
  EXPECT_EQ(Connect().ReadTranscript(), "E(57014)$");
}

TEST_F(WireServerTest, LimitsSessionsAndPendingLogins) {
  options_.maximum_session_count = 1;
  options_.maximum_pending_login_count = 1;
  const RawClient session = LogIn();
  server_->HandleRoleChange(/*is_primary=*/true);
  EXPECT_EQ(Connect().LogIn("alice", "secret"), "RRE(53300)$");
  WaitUntil([&] { return server_->GetStatistics().pending_login_count == 0; });
  const RawClient pending_login = Connect();
  EXPECT_EQ(Connect().ReadTranscript(), "E(53300)$");
}

TEST_F(WireServerTest, FullReplicaAnswersEveryStartupMessageOfABurst) {
  options_.maximum_pending_login_count = 1;
  const RawClient pending_login = Connect();
  constexpr int kClientCount = 50;
  std::vector<RawClient> clients;
  clients.reserve(kClientCount);
  for (int count = 0; count < kClientCount; ++count) clients.push_back(Connect());
  for (RawClient& client : clients) EXPECT_EQ(client.LogIn("alice", "secret"), "E(57P03)$");
  EXPECT_EQ(server_->GetStatistics().pending_login_count, 1);
}

TEST_F(WireServerTest, AcceptsMessagesSplitAtEveryByte) {
  RawClient client = LogIn();
  for (const char byte : EncodeExtendedQuery("select") + kSync) {
    client.Send({&byte, 1});
    SleepFor(std::chrono::microseconds(200));
  }
  EXPECT_EQ(client.ReadTranscript(), "12CZ");
}

TEST_F(WireServerTest, SkipsToSyncAfterError) {
  RawClient client = LogIn();
  client.Send(EncodeExtendedQuery("fail") + EncodeExtendedQuery("skipped") + kSync +
              EncodeExtendedQuery("next") + kSync);
  EXPECT_EQ(client.ReadTranscript(), "12E(22012)Z");
  EXPECT_EQ(client.ReadTranscript(), "12CZ");
  EXPECT_EQ(database_.started_statement_count, 2);
}

TEST_F(WireServerTest, SendsErrorWithoutSync) {
  RawClient client = LogIn();
  client.Send(EncodeExtendedQuery("fail") + EncodeFrontendMessage('H'));
  EXPECT_EQ(client.ReadTranscript('E'), "12E(22012)");
}

TEST_F(WireServerTest, WithholdsRepliesButContinuesPipelineUntilBarrierPasses) {
  RawClient client = LogIn();
  database_.barrier_state = BarrierState::kPending;
  client.Send(EncodeQuery("commit") + EncodeQuery("commit") + EncodeQuery("rows"));
  WaitForStatements(3);
  SleepFor(std::chrono::milliseconds(20));
  EXPECT_FALSE(client.HasInput());

  database_.barrier_state = BarrierState::kPassed;

  EXPECT_EQ(client.ReadTranscript(), "CZ");
  EXPECT_EQ(client.ReadTranscript(), "CZ");
  EXPECT_EQ(client.ReadTranscript(), std::string(10'000, 'D') + "CZ");
}

TEST_F(WireServerTest, DiscardsRepliesIfOutcomeIsUnknown) {
  database_.barrier_state = BarrierState::kFailed;
  for (const std::string& suffix : {""s, EncodeQuery("rows"), EncodeQuery("copy"),
                                    EncodeFrontendMessage('X'), EncodeFrontendMessage('?')}) {
    RawClient client = LogIn();
    client.Send(EncodeQuery("commit") + suffix);
    EXPECT_EQ(client.ReadTranscript(), "E(08007)$");
  }
}

TEST_F(WireServerTest, SendsNoErrorForCommandBeforeUnknownCommit) {
  database_.barrier_state = BarrierState::kFailed;
  const std::string commit = EncodeExtendedQuery("commit") + EncodeFrontendMessage('H');
  const std::string parse = EncodeFrontendMessage('P', "\0commit\0\0\0"s);
  const std::string describe = EncodeFrontendMessage('D', "P\0"s);
  const std::string execution = EncodeFrontendMessage('B', std::string(8, '\0')) + describe +
                                EncodeFrontendMessage('E', std::string(5, '\0')) +
                                EncodeFrontendMessage('H');
  RawClient single_client = LogIn();
  single_client.Send(parse + EncodeFrontendMessage('S'));
  EXPECT_EQ(single_client.ReadTranscript(), "1Z");
  single_client.Send(execution);
  EXPECT_EQ(single_client.ReadTranscript(), "E(08007)$");

  // Each of these can be a separate command of a pipeline.
  for (const std::string& command : {parse, describe}) {
    RawClient client = LogIn();
    client.Send(parse + EncodeFrontendMessage('S'));
    EXPECT_EQ(client.ReadTranscript(), "1Z");
    client.Send(command + execution);
    EXPECT_EQ(client.ReadTranscript(), "N(08007)$");
  }

  RawClient pipeline_client = LogIn();
  pipeline_client.Send(EncodeExtendedQuery("begin") + commit);
  EXPECT_EQ(pipeline_client.ReadTranscript(), "N(08007)$");
}

TEST_F(WireServerTest, DiscardsOnlyTheRepliesOfTheTransactionThatAStepDownAborts) {
  RawClient client = LogIn();
  client.Send(EncodeQuery("commit") + EncodeQuery("refused commit"));
  EXPECT_EQ(client.ReadTranscript(), "CZ");
  EXPECT_EQ(client.ReadTranscript(), "CE(08006)$");
}

TEST_F(WireServerTest, KeepsTheReplyOfAChainedCommit) {
  RawClient client = LogIn();
  client.Send(EncodeQuery("refused commit after chain"));
  EXPECT_EQ(client.ReadTranscript(), "CE(08006)$");
}

TEST_F(WireServerTest, SendsEarlierRepliesWhileLaterStatementWaits) {
  RawClient client = LogIn();
  client.Send(EncodeQuery("commit") + EncodeQuery("block"));
  EXPECT_EQ(client.ReadTranscript(), "CZ");
}

TEST_F(WireServerTest, CancelsOnlyWithTheRightKey) {
  constexpr uint32_t kCancelRequestCode = 80877102;
  RawClient client = LogIn();
  client.Send(EncodeQuery("block"));
  WaitForStatements(1);
  const auto send_cancel_request = [&](const std::string& key_data) {
    RawClient canceler = Connect();
    canceler.Send(EncodeStartupPacket(kCancelRequestCode, key_data));
    EXPECT_EQ(canceler.ReadTranscript(), "$");
  };
  std::string wrong_key_data = client.GetKeyData();
  wrong_key_data.back() ^= 1;

  send_cancel_request(wrong_key_data);
  SleepFor(std::chrono::milliseconds(20));
  EXPECT_FALSE(client.HasInput());
  send_cancel_request(client.GetKeyData());
  EXPECT_EQ(client.ReadTranscript(), "E(57014)Z");
}

TEST_F(WireServerTest, EndsWaitingSessionOfDisconnectedClient) {
  {
    RawClient client = LogIn();
    client.Send(EncodeQuery("block"));
    WaitForStatements(1);
    EXPECT_EQ(database_.open_session_count, 1);
  }
  WaitUntil([&] { return database_.open_session_count == 0; });
}

TEST_F(WireServerTest, DiscardsCopyDataAfterError) {
  RawClient client = LogIn();
  client.Send(EncodeQuery("copy") + EncodeFrontendMessage('d', std::string(300'000, 'x')) + kSync +
              EncodeFrontendMessage('d', "bad") + EncodeFrontendMessage('d', "more") +
              EncodeFrontendMessage('c') + EncodeQuery("next"));
  EXPECT_EQ(client.ReadTranscript(), "GE(22P04)Z");
  EXPECT_EQ(client.ReadTranscript(), "CZ");
  EXPECT_EQ(database_.copied_size_bytes, 300'000);
}

TEST_F(WireServerTest, SurvivesOversizedAndMalformedMessages) {
  options_.maximum_message_size_bytes = 500'000;
  options_.input_memory_limit_bytes = 200'000;
  RawClient client = LogIn();
  client.Send(EncodeQuery(std::string(600'000, 'x')) + EncodeQuery(std::string(300'000, 'x')) +
              EncodeFrontendMessage('B', "\0\0\0\0\xFF\xFF"s) + kSync +
              EncodeQuery(std::string(150'000, 'x')));
  EXPECT_EQ(client.ReadTranscript(), "E(54000)Z");
  EXPECT_EQ(client.ReadTranscript(), "E(53200)Z");
  EXPECT_EQ(client.ReadTranscript(), "E(08P01)Z");
  EXPECT_EQ(client.ReadTranscript(), "CZ");
}

TEST_F(WireServerTest, StepDownClosesConnectionWhoseStatementIgnoresCancellation) {
  options_.termination_timeout = std::chrono::milliseconds(10);
  RawClient client = LogIn();
  server_->HandleRoleChange(/*is_primary=*/true);
  client.Send(EncodeQuery("hang"));
  WaitForStatements(1);
  server_->HandleRoleChange(/*is_primary=*/false);
  EXPECT_EQ(client.ReadTranscript(), "$");
  database_.is_released = true;
}

TEST_F(WireServerTest, ReportsSpinningLoopAndClosesItsConnectionsAfterStepDown) {
  const auto is_reported = std::make_shared<std::atomic<bool>>(false);
  options_.report_blocked_loop = [is_reported](bool is_blocked) { *is_reported = is_blocked; };
  options_.maximum_spin_duration = std::chrono::milliseconds(1);
  options_.event_loop_count = 2;
  RawClient client = LogIn();
  server_->HandleRoleChange(/*is_primary=*/true);
  client.Send(EncodeQuery("spin"));
  WaitUntil([&] { return is_reported->load(); });
  // Both logins need the other loop.
  const std::array other_clients{LogIn(), LogIn()};
  EXPECT_FALSE(client.HasInput());
  server_->HandleRoleChange(/*is_primary=*/false);
  EXPECT_EQ(client.ReadTranscript(), "$");
  database_.is_released = true;
}

TEST_F(WireServerTest, DoesNotReportLongStatementThatYields) {
  const auto poll_count = std::make_shared<std::atomic<int>>(0);
  options_.report_blocked_loop = [poll_count](bool is_blocked) {
    EXPECT_FALSE(is_blocked);
    ++*poll_count;
  };
  options_.maximum_spin_duration = std::chrono::milliseconds(200);
  RawClient client = LogIn();
  client.Send(EncodeQuery("compute"));
  WaitUntil([&] { return *poll_count >= 4; });
  database_.is_released = true;
  EXPECT_EQ(client.ReadTranscript(), "CZ");
}

TEST_F(WireServerTest, RestartedPrimaryClosesConnectionAfterRefusedWriteUntilItIsElected) {
  options_.is_former_primary = true;
  RawClient client = LogIn();
  RawClient surviving_client = LogIn();
  client.Send(EncodeQuery("write"));
  EXPECT_EQ(client.ReadTranscript(), "E(25006)Z");
  EXPECT_EQ(client.ReadTranscript(), "E(08006)$");
  server_->HandleRoleChange(/*is_primary=*/true);
  LogIn();  // The accept loop has then handled the role change.
  surviving_client.Send(EncodeQuery("write") + EncodeQuery("select"));
  EXPECT_EQ(surviving_client.ReadTranscript(), "E(25006)Z");
  EXPECT_EQ(surviving_client.ReadTranscript(), "CZ");
}

TEST_F(WireServerTest, ClosesIdleConnection) {
  RawClient client = LogIn();
  client.Send(EncodeQuery("idle"));
  EXPECT_EQ(client.ReadTranscript('$'), "CZE(57P05)$");
}

TEST_F(WireServerTest, ShutdownEndsIdleWaitingAndUnreadConnections) {
  RawClient idle_client = LogIn();
  RawClient waiting_client = LogIn();
  RawClient client_that_does_not_read = LogIn();
  waiting_client.Send(EncodeQuery("block"));
  client_that_does_not_read.Send(EncodeQuery("rows"));
  WaitForStatements(2);

  server_.reset();

  EXPECT_EQ(idle_client.ReadTranscript(), "E(08006)$");
  EXPECT_EQ(waiting_client.ReadTranscript(), "E(08006)$");
  EXPECT_EQ(database_.open_session_count, 0);
}

}  // namespace
}  // namespace tallydb::pgwire

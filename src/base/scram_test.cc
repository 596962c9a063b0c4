#include "base/scram.h"

#include "base/testing/status_assertions.h"

namespace tallydb {
namespace {

Status RunExchange(const ScramVerifier& verifier, const std::string& password) {
  ScramServer server(verifier, /*certificate_hash=*/"");
  ScramClient client(password);
  ASSIGN_OR_RETURN(const std::string server_first,
                   server.HandleClientFirst(kScramMechanism, client.MakeClientFirst()));
  ASSIGN_OR_RETURN(const std::string client_final, client.HandleServerFirst(server_first));
  ASSIGN_OR_RETURN(const std::string server_final, server.HandleClientFinal(client_final));
  return client.HandleServerFinal(server_final);
}

ScramVerifier MakeVerifier(std::string_view password) {
  return ParseScramVerifier(MakeScramVerifier(password, /*iteration_count=*/8)).value();
}

TEST(ScramTest, AcceptsOnlyTheRightPassword) {
  const ScramVerifier verifier = MakeVerifier("secret");
  EXPECT_OK(RunExchange(verifier, "secret"));
  EXPECT_EQ(RunExchange(verifier, "Secret").GetCode(), StatusCode::kInvalidPassword);
}

TEST(ScramTest, RandomPasswordHasOneIterationOnlyForClientsWithoutUserName) {
  const std::string verifiers = MakeRandomPasswordVerifiers("secret");
  const ScramVerifier short_verifier = SelectScramVerifier(verifiers, "n,,n=,r=nonce").value();
  const ScramVerifier usual_verifier = SelectScramVerifier(verifiers, "n,,n=*,r=nonce").value();
  EXPECT_EQ(short_verifier.iteration_count, 1);
  EXPECT_EQ(usual_verifier.iteration_count, kDefaultScramIterationCount);
  EXPECT_OK(RunExchange(short_verifier, "secret"));
  EXPECT_OK(RunExchange(usual_verifier, "secret"));
  EXPECT_EQ(SelectScramVerifier(MakeScramVerifier("secret"), "n,,n=,r=nonce")->iteration_count,
            kDefaultScramIterationCount);
}

TEST(ScramTest, NormalizesUnicodePasswords) {
  EXPECT_OK(RunExchange(MakeVerifier("caf\u00e9"), "cafe\u0301"));
  EXPECT_OK(RunExchange(MakeVerifier("\xff\xfe"), "\xff\xfe"));
}

TEST(ScramTest, MockVerifierHasStableSaltAndRejectsPasswords) {
  EXPECT_EQ(MakeMockScramVerifier("key", "alice").salt, MakeMockScramVerifier("key", "alice").salt);
  EXPECT_EQ(RunExchange(MakeMockScramVerifier("key", "alice"), "").GetCode(),
            StatusCode::kInvalidPassword);
}

TEST(ScramTest, RejectsChannelBindingDowngrade) {
  ScramServer server(MakeVerifier("secret"), /*certificate_hash=*/"hash");
  EXPECT_EQ(server.HandleClientFirst(kScramMechanism, "y,,n=,r=nonce").GetStatus().GetCode(),
            StatusCode::kProtocolViolation);
}

TEST(ScramTest, RejectsMalformedVerifier) {
  EXPECT_FALSE(ParseScramVerifier("SCRAM-SHA-256$4096:c2FsdA==$c2hvcnQ=:c2hvcnQ="));
}

}  // namespace
}  // namespace tallydb

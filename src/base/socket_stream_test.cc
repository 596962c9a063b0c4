// The other end of each stream is OpenSSL, as in libpq and in the nodes of release 0.1.0.

#include "base/socket_stream.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <optional>
#include <random>

#include "base/certificate.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"

namespace tallydb {
namespace {

constexpr int kMaximumHandshakeStepCount = 20;

std::array<UniqueDescriptor, 2> CreateSocketPair() {
  std::array<int, 2> descriptors{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0, "errno={}",
        errno);
  const int buffer_size_bytes = 4096;
  for (const int descriptor : descriptors) {
    setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &buffer_size_bytes, sizeof(buffer_size_bytes));
  }
  return {UniqueDescriptor(descriptors[0]), UniqueDescriptor(descriptors[1])};
}

// Returns the first error of either side.
Status RunTlsHandshake(const TlsContext& server_context, const TlsContext& client_context,
                       std::string_view expected_host = {}) {
  auto sockets = CreateSocketPair();
  SocketStream server(std::move(sockets[0]));
  SocketStream client(std::move(sockets[1]));
  RETURN_IF_ERROR(server.StartTls(server_context, TlsRole::kServer));
  RETURN_IF_ERROR(client.StartTls(client_context, TlsRole::kClient, expected_host));
  for (int step = 0; step < kMaximumHandshakeStepCount; ++step) {
    ASSIGN_OR_RETURN(const bool is_client_complete, client.ContinueHandshake());
    ASSIGN_OR_RETURN(const bool is_server_complete, server.ContinueHandshake());
    if (is_client_complete && is_server_complete) return MakeOkStatus();
  }
  return MakeError(StatusCode::kInternalError, "the handshake does not end");
}

class TlsStreamTest : public ::testing::Test {
 protected:
  std::string WriteIdentity(std::string_view name) {
    const GeneratedCertificate identity =
        GetValueOrAbort(GenerateSelfSignedCertificate("node", "DNS:node.invalid,IP:127.0.0.1"));
    std::string path = directory_.GetChildPath(name);
    EXPECT_OK(
        WriteSyncedFile(GetPosixFileSystem(), path, identity.key_pem + identity.certificate_pem));
    return path;
  }

  // Writes a certificate with `key_usage` that is signed by its own key, and that key.
  std::string WriteRsaIdentity(size_t key_bit_count, const char* key_usage) {
    const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_file(identity_path_.c_str(), "r"),
                                                          BIO_free);
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(
        PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free);
    const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
        EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", key_bit_count), EVP_PKEY_free);
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_key_usage, key_usage), X509_EXTENSION_free);
    X509_add_ext(certificate.get(), extension.get(), -1);
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), EVP_sha256());
    std::string path = directory_.GetChildPath("rsa.pem");
    const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new_file(path.c_str(), "w"),
                                                           BIO_free);
    PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
    PEM_write_bio_X509(output.get(), certificate.get());
    return path;
  }

  static std::shared_ptr<TlsContext> CreatePeerContext(const std::string& path) {
    return GetValueOrAbort(
        TlsContext::CreateForPeers(GetValueOrAbort(ReadWholeFile(GetPosixFileSystem(), path))));
  }

  // Returns the server's error.
  Status Connect() {
    auto sockets = CreateSocketPair();
    RETURN_IF_ERROR(server_.emplace(std::move(sockets[0])).StartTls(*context_, TlsRole::kServer));
    client_socket_ = std::move(sockets[1]);
    client_.reset(SSL_new(client_context_.get()));
    SSL_set_fd(client_.get(), client_socket_.Get());
    SSL_set_mode(client_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
    for (int step = 0; step < kMaximumHandshakeStepCount; ++step) {
      const bool is_client_complete = SSL_connect(client_.get()) == 1;
      ASSIGN_OR_RETURN(const bool is_server_complete, server_->ContinueHandshake());
      if (is_client_complete && is_server_complete) return MakeOkStatus();
    }
    return MakeError(StatusCode::kInternalError, "the handshake does not end");
  }

  size_t WriteOnClient(std::string_view bytes) {
    size_t size_bytes = 0;
    return SSL_write_ex(client_.get(), bytes.data(), bytes.size(), &size_bytes) == 1 ? size_bytes
                                                                                     : 0;
  }

  std::string ReadOnClient() {
    std::string bytes(5000, '\0');
    bytes.resize(
        std::max(SSL_read(client_.get(), bytes.data(), static_cast<int>(bytes.size())), 0));
    return bytes;
  }

  static std::string ReadFrom(SocketStream& stream, size_t maximum_size_bytes) {
    std::string bytes(maximum_size_bytes, '\0');
    bytes.resize(GetValueOrAbort(stream.Read(bytes)));
    return bytes;
  }

  TemporaryDirectory directory_;
  const std::string identity_path_ = WriteIdentity("server.pem");
  std::shared_ptr<TlsContext> context_ =
      GetValueOrAbort(TlsContext::CreateForServer(identity_path_, identity_path_));
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> client_context_{
      SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  std::optional<SocketStream> server_;
  UniqueDescriptor client_socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> client_{nullptr, SSL_free};
};

TEST_F(TlsStreamTest, EchoesThroughFullSocketsAndKeyUpdates) {
  std::mt19937 random(1);
  std::string expected(1 << 20, '\0');
  for (char& byte : expected) byte = static_cast<char>(random());
  for (const int version : {TLS1_3_VERSION, TLS1_2_VERSION}) {
    SSL_CTX_set_max_proto_version(client_context_.get(), version);
    ASSERT_OK(Connect());
    std::string_view unsent = expected;
    std::string server_buffer;
    std::string echoed;
    size_t key_update_count = 0;
    for (int step = 0; step < 100'000 && echoed.size() < expected.size(); ++step) {
      if (!unsent.empty()) unsent.remove_prefix(WriteOnClient(unsent));
      if (version == TLS1_3_VERSION &&
          expected.size() - unsent.size() > (key_update_count + 1) * 200'000) {
        key_update_count += SSL_key_update(client_.get(), SSL_KEY_UPDATE_REQUESTED);
      }
      server_buffer += ReadFrom(*server_, 1 + random() % 20'000);
      server_buffer.erase(0, GetValueOrAbort(server_->Write(server_buffer)));
      if (random() % 2 == 0) echoed += ReadOnClient();
    }
    EXPECT_TRUE(echoed == expected) << "version=" << version << ", size=" << echoed.size();
    EXPECT_EQ(key_update_count, version == TLS1_3_VERSION ? 5 : 0);
  }
}

TEST_F(TlsStreamTest, UnreadRecordsSurviveTheReadsOfAnotherStream) {
  ASSERT_OK(Connect());
  for (const char* record : {"one", "two", "three"}) WriteOnClient(record);
  SocketStream first = *std::move(server_);
  EXPECT_EQ(ReadFrom(first, 2), "on");
  ASSERT_OK(Connect());
  WriteOnClient(std::string(200, 'x'));
  EXPECT_EQ(ReadFrom(*server_, 1000), std::string(200, 'x'));
  EXPECT_EQ(ReadFrom(first, 2), "et");
  EXPECT_EQ(ReadFrom(first, 100), "wothree");
}

TEST_F(TlsStreamTest, RepliesToAClientThatHasClosedItsOwnDirection) {
  ASSERT_OK(Connect());
  WriteOnClient("query");
  shutdown(client_socket_.Get(), SHUT_WR);
  EXPECT_EQ(ReadFrom(*server_, 100), "query");
  std::array<char, 10> buffer{};
  EXPECT_EQ(server_->Read(buffer).GetStatus().GetMessage(), "connection closed by peer");
  ASSERT_OK(server_->Write("reply"));
  EXPECT_EQ(ReadOnClient(), "reply");
}

TEST_F(TlsStreamTest, InvalidRecordEndsBothDirections) {
  ASSERT_OK(Connect());
  WriteOnClient("valid");
  ASSERT_OK(SendToSocket(client_socket_.Get(),
                         std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 'x')));
  EXPECT_EQ(ReadFrom(*server_, 100), "valid");
  std::array<char, 10> buffer{};
  EXPECT_EQ(server_->Read(buffer).GetStatus().GetCode(), StatusCode::kConnectionFailure);
  EXPECT_EQ(server_->Write("reply").GetStatus().GetCode(), StatusCode::kConnectionFailure);
}

TEST_F(TlsStreamTest, ServerSelectsItsFirstGroupThatTheClientSupports) {
  SSL_CTX_set1_groups_list(client_context_.get(), "P-384:X25519");
  ASSERT_OK(Connect());
  EXPECT_EQ(SSL_get_negotiated_group(client_.get()), NID_X25519);
  SSL_CTX_set1_groups_list(client_context_.get(), "P-384");
  ASSERT_OK(Connect());
  EXPECT_EQ(SSL_get_negotiated_group(client_.get()), NID_secp384r1);

  context_ =
      GetValueOrAbort(TlsContext::CreateForServer(identity_path_, identity_path_, "x25519, P-256"));
  EXPECT_EQ(Connect().GetCode(), StatusCode::kConnectionFailure);
  EXPECT_THAT(TlsContext::CreateForServer(identity_path_, identity_path_, "X25519:P-1")
                  .GetStatus()
                  .ToString(),
              ::testing::HasSubstr("unknown group \"P-1\""));
}

TEST_F(TlsStreamTest, ClientVerifiesTheRootAndTheHost) {
  const auto client_context = GetValueOrAbort(TlsContext::CreateForClient(identity_path_));
  for (const char* host : {"", "node.invalid", "127.0.0.1"}) {
    EXPECT_OK(RunTlsHandshake(*context_, *client_context, host)) << host;
  }
  const auto is_rejection = ::testing::HasSubstr("certificate verify failed");
  for (const char* host : {"other.invalid", "127.0.0.2"}) {
    EXPECT_THAT(RunTlsHandshake(*context_, *client_context, host).ToString(), is_rejection);
  }
  const auto foreign_context =
      GetValueOrAbort(TlsContext::CreateForClient(WriteIdentity("other.pem")));
  EXPECT_THAT(RunTlsHandshake(*context_, *foreign_context).ToString(), is_rejection);
}

TEST_F(TlsStreamTest, KeyUsageDoesNotLowerTheProtocolVersion) {
  for (const char* key_usage : {"keyEncipherment", "keyCertSign"}) {
    const std::string path = WriteRsaIdentity(2048, key_usage);
    context_ = GetValueOrAbort(TlsContext::CreateForServer(path, path));
    ASSERT_OK(Connect()) << key_usage;
    EXPECT_EQ(SSL_version(client_.get()), TLS1_3_VERSION) << key_usage;
  }
}

TEST_F(TlsStreamTest, ServerAndVerifyingClientRefuseASmallKey) {
  for (const size_t key_bit_count : {1024, 2048}) {
    const std::string path = WriteRsaIdentity(key_bit_count, "digitalSignature");
    EXPECT_EQ(TlsContext::CreateForServer(path, path).IsOk(), key_bit_count == 2048);

    const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> server_context(
        SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
    SSL_CTX_set_security_level(server_context.get(), 0);
    ASSERT_EQ(SSL_CTX_use_certificate_chain_file(server_context.get(), path.c_str()), 1);
    ASSERT_EQ(SSL_CTX_use_PrivateKey_file(server_context.get(), path.c_str(), SSL_FILETYPE_PEM), 1);
    const std::unique_ptr<SSL, decltype(&SSL_free)> server(SSL_new(server_context.get()), SSL_free);
    auto sockets = CreateSocketPair();
    SSL_set_fd(server.get(), sockets[0].Get());
    SocketStream client(std::move(sockets[1]));
    ASSERT_OK(
        client.StartTls(*GetValueOrAbort(TlsContext::CreateForClient(path)), TlsRole::kClient));
    ASSERT_OK(client.ContinueHandshake());
    SSL_accept(server.get());
    const Result<bool> is_complete = client.ContinueHandshake();
    EXPECT_EQ(is_complete.IsOk() && *is_complete, key_bit_count == 2048);
  }
}

TEST_F(TlsStreamTest, PeersRequireTheSameCertificate) {
  const std::string foreign_path = WriteIdentity("other.pem");
  context_ = CreatePeerContext(identity_path_);
  EXPECT_OK(RunTlsHandshake(*context_, *context_));
  const auto foreign_server =
      GetValueOrAbort(TlsContext::CreateForServer(foreign_path, foreign_path));
  EXPECT_EQ(RunTlsHandshake(*foreign_server, *context_).GetCode(), StatusCode::kConnectionFailure);

  EXPECT_EQ(Connect().GetCode(), StatusCode::kConnectionFailure);  // Without a certificate.
  for (const std::string& path : {foreign_path, identity_path_}) {
    ASSERT_EQ(SSL_CTX_use_certificate_chain_file(client_context_.get(), path.c_str()), 1);
    ASSERT_EQ(SSL_CTX_use_PrivateKey_file(client_context_.get(), path.c_str(), SSL_FILETYPE_PEM),
              1);
    EXPECT_EQ(Connect().IsOk(), path == identity_path_);
    EXPECT_EQ(server_->HasRejectedPeerCertificate(), path == foreign_path);
  }
}

TEST_F(TlsStreamTest, RefusesTheKeyOfAnotherCertificate) {
  EXPECT_EQ(
      TlsContext::CreateForServer(identity_path_, WriteIdentity("other.pem")).GetStatus().GetCode(),
      StatusCode::kConfigFileError);
}

}  // namespace
}  // namespace tallydb

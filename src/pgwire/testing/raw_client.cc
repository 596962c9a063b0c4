#include "pgwire/testing/raw_client.h"

#include <fcntl.h>
#include <poll.h>

#include "base/coding.h"
#include "base/scram.h"

namespace tallydb::pgwire {

using namespace std::string_literals;

std::string EncodeFrontendMessage(char type, std::string_view body) {
  std::string message(1, type);
  AppendBigEndian(message, static_cast<uint32_t>(body.size() + 4));
  return message.append(body);
}

std::string EncodeQuery(std::string_view text) {
  return EncodeFrontendMessage('Q', std::string(text) + '\0');
}

std::string EncodeStartupPacket(uint32_t code, std::string_view body) {
  std::string content;
  AppendBigEndian(content, code);
  return EncodeFrontendMessage(' ', content.append(body)).substr(1);
}

std::string EncodeStartupMessage(std::string_view user_name) {
  return EncodeStartupPacket(3 << 16, "user\0"s.append(user_name) + "\0database\0tallydb\0\0"s);
}

RawClient::RawClient(UniqueDescriptor socket) : socket_(std::move(socket)) {
  fcntl(socket_.Get(), F_SETFL, 0);
  const timeval timeout{.tv_sec = 30};
  setsockopt(socket_.Get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
}

std::string RawClient::LogIn(std::string_view user_name, const std::string& password) {
  Send(EncodeStartupMessage(user_name));
  if (std::string transcript = ReadTranscript('R'); transcript != "R") return transcript;
  ScramClient scram(password);
  std::string body = std::string(kScramMechanism) + '\0';
  AppendBigEndian(body, static_cast<uint32_t>(scram.MakeClientFirst().size()));
  Send(EncodeFrontendMessage('p', body + scram.MakeClientFirst()));
  const Result<std::string> client_final = scram.HandleServerFirst(ReadMessage().body.substr(4));
  CHECK(client_final.IsOk(), "{}", client_final.GetStatus().ToString());
  Send(EncodeFrontendMessage('p', *client_final));
  return ReadTranscript();
}

void RawClient::Send(std::string_view bytes) {
  send(socket_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

void RawClient::CloseOutput() { shutdown(socket_.Get(), SHUT_WR); }

bool RawClient::HasInput() const {
  pollfd request{.fd = socket_.Get(), .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

std::string RawClient::ReadBytes(size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  if (size_bytes == 0) return bytes;
  const ssize_t read_size_bytes = recv(socket_.Get(), bytes.data(), size_bytes, MSG_WAITALL);
  CHECK(read_size_bytes >= 0 || errno != EAGAIN, "timeout waiting for the server");
  return bytes.substr(0, std::max<ssize_t>(read_size_bytes, 0));
}

void RawClient::WaitForClosure() {
  while (!ReadBytes(4096).empty()) continue;
}

RawClient::Message RawClient::ReadMessage() {
  const std::string header = ReadBytes(5);
  if (header.size() < 5) return {};
  return {header[0], ReadBytes(LoadBigEndian<uint32_t>(&header[1]) - 4)};
}

std::string RawClient::ReadTranscript(char last_type) {
  std::string transcript;
  while (true) {
    const Message message = ReadMessage();
    if (message.type == '\0') return transcript + "$";
    transcript.push_back(message.type);
    if (message.type == 'K') key_data_ = message.body;
    if (message.type == 'E' || message.type == 'N') {
      transcript += fmt::format("({})", message.body.substr(message.body.find("\0C"s) + 2, 5));
    }
    if (message.type == last_type) return transcript;
  }
}

}  // namespace tallydb::pgwire

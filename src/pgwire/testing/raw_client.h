#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/socket.h"

namespace tallydb::pgwire {

// Returns a frontend message with its type byte and length.
std::string EncodeFrontendMessage(char type, std::string_view body = {});
std::string EncodeQuery(std::string_view text);
// Returns a packet without a type byte: `code`, then `body`.
std::string EncodeStartupPacket(uint32_t code, std::string_view body = {});
std::string EncodeStartupMessage(std::string_view user_name);

// A blocking client that sends arbitrary bytes. It aborts the process after a timeout of 30 s.
class RawClient {
 public:
  struct Message {
    char type = '\0';  // NUL if the server has closed the connection.
    std::string body;
  };

  explicit RawClient(UniqueDescriptor socket);

  // Returns the result of ReadTranscript after the authentication.
  std::string LogIn(std::string_view user_name, const std::string& password);
  // Ignores a closed connection.
  void Send(std::string_view bytes);
  void CloseOutput();
  bool HasInput() const;
  Message ReadMessage();
  // Reads up to `last_type` and returns the type bytes. An error is "E(<SQLSTATE>)", a notice is
  // "N(<SQLSTATE>)", and a closed connection ends the transcript with "$".
  std::string ReadTranscript(char last_type = 'Z');
  // Discards bytes until the server closes the connection.
  void WaitForClosure();

  const std::string& GetKeyData() const { return key_data_; }

 private:
  std::string ReadBytes(size_t size_bytes);

  UniqueDescriptor socket_;
  std::string key_data_;
};

}  // namespace tallydb::pgwire

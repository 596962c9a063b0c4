#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/analyzer/stored_definition.h"
#include "sql/parser/parser.h"
#include "sql/parser/tree_walker.h"

namespace tallydb::sql {

// A modifiable copy of an expression or of a view's query, which becomes text in the catalog.
class StoredExpression {
 public:
  // Whether column references lose their table, as those on a single table must to survive its
  // rename.
  enum class Qualifiers : uint8_t { kRemove, kKeep };

  // Replaces each name of `bindings` with its OID, and gives each literal its type.
  explicit StoredExpression(const ParseNode& expression, const NameBindings& bindings = {},
                            Qualifiers qualifiers = Qualifiers::kKeep);
  static Result<StoredExpression> Parse(std::string_view text);

  const ParseNode& GetNode() const { return *root_; }
  // Returns the messages of one type, each before those below it.
  template <typename Message>
  std::vector<Message*> ListMessages(const ProtobufCMessageDescriptor& descriptor) const {
    std::vector<Message*> messages;
    VisitParseMessages(root_->base, [&](const ProtobufCMessage& message) {
      if (message.descriptor == &descriptor)
        messages.push_back(reinterpret_cast<Message*>(const_cast<ProtobufCMessage*>(&message)));
    });
    return messages;
  }
  // Returns the text for the catalog, after checking that it parses back to the same tree.
  Result<std::string> Format() const;

  void RenameColumn(std::string_view old_name, std::string_view new_name);

 private:
  class Binder;

  Result<std::string> FormatOnThisStack() const;
  void ParenthesizeOperands();

  Arena arena_;  // Owns every node.
  ParseNode* root_ = nullptr;
};

}  // namespace tallydb::sql

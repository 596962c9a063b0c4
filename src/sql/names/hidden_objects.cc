#include "sql/names/hidden_objects.h"

namespace tallydb::sql {
namespace {

constexpr std::string_view kHiddenObjectMessage =
    "a function of an index cannot use another role's object";

}  // namespace

Status MakeHiddenObjectError(const QualifiedName& name) {
  return MakeError(StatusCode::kInsufficientPrivilege, "{} \"{}\"", kHiddenObjectMessage,
                   name.Format())
      .WithHint("If the index needs that object, give it to the table's owner. Otherwise drop it.");
}

bool IsHiddenObjectError(const Status& status) {
  return status.GetCode() == StatusCode::kInsufficientPrivilege &&
         !status.GetFields().is_user_defined &&
         status.GetMessage().starts_with(kHiddenObjectMessage);
}

}  // namespace tallydb::sql

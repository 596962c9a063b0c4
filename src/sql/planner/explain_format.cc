#include "sql/planner/explain_format.h"

#include <re2/re2.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace tallydb::sql {
namespace {

// As in PostgreSQL, the row count is that of one run.
double GetRowCountPerRun(const NodeProfile& profile) {
  return static_cast<double>(profile.row_count) /
         static_cast<double>(std::max<uint64_t>(profile.run_count, 1));
}

std::string FormatNodeCounts(const ExplainedNode& node, bool has_times) {
  std::string text;
  if (node.estimated_row_count)
    text = fmt::format(" (estimated rows={:.0f})", *node.estimated_row_count);
  if (!node.profile) return text;
  if (node.profile->run_count == 0) return text + " (never executed)";
  text += fmt::format(" (actual rows={:.0f} loops={}", GetRowCountPerRun(*node.profile),
                      node.profile->run_count);
  if (has_times) text += fmt::format(" total time={:.3f} ms", node.profile->duration.count());
  return text + ")";
}

void AppendNodeLines(const ExplainedNode& node, size_t depth, bool has_times,
                     std::vector<std::string>& lines) {
  const std::string indent = depth == 0 ? "" : std::string(4 * depth - 3, ' ') + "-> ";
  lines.push_back(indent + node.description + FormatNodeCounts(node, has_times));
  for (const ExplainedNode& input : node.inputs)
    AppendNodeLines(input, depth + 1, has_times, lines);
}

double RoundMilliseconds(double milliseconds) { return std::round(milliseconds * 1000) / 1000; }

nlohmann::ordered_json ConvertNodeToJson(const ExplainedNode& node, bool has_times) {
  // A description starts with the capitalized words of its operator.
  static const RE2 kOperatorName("^([A-Z][A-Za-z-]*(?: [A-Z][A-Za-z-]*)*)");
  std::string node_type;
  RE2::PartialMatch(node.description, kOperatorName, &node_type);
  nlohmann::ordered_json json = {{"Node Type", node_type}, {"Description", node.description}};
  if (!node.subplan_name.empty()) json["Subplan Name"] = node.subplan_name;
  if (!node.table_name.empty()) json["Relation Name"] = node.table_name;
  if (node.estimated_row_count) json["Plan Rows"] = std::round(*node.estimated_row_count);
  if (node.profile) {
    const auto run_count = static_cast<double>(std::max<uint64_t>(node.profile->run_count, 1));
    if (has_times)
      json["Actual Total Time"] = RoundMilliseconds(node.profile->duration.count() / run_count);
    json["Actual Rows"] = std::llround(GetRowCountPerRun(*node.profile));
    json["Actual Loops"] = node.profile->run_count;
  }
  for (const ExplainedNode& input : node.inputs)
    json["Plans"].push_back(ConvertNodeToJson(input, has_times));
  return json;
}

}  // namespace

std::vector<std::string> FormatExplanation(const StatementPlan& plan, const PlanProfile& profile,
                                           const std::optional<NodeProfile>& totals) {
  std::vector<ExplainedNode> roots = ExplainPlan(plan, profile);
  if (plan.explains_as_json) {
    std::move(roots.begin() + 1, roots.end(), std::back_inserter(roots.front().inputs));
    nlohmann::ordered_json json = {{"Plan", ConvertNodeToJson(roots.front(), plan.explains_times)}};
    if (totals) json["Execution Time"] = RoundMilliseconds(totals->duration.count());
    return {nlohmann::ordered_json::array({json}).dump(
        2, ' ', /*ensure_ascii=*/false, nlohmann::ordered_json::error_handler_t::replace)};
  }
  std::vector<std::string> lines;
  for (const ExplainedNode& root : roots) {
    if (!root.subplan_name.empty()) lines.push_back(root.subplan_name);
    AppendNodeLines(root, root.subplan_name.empty() ? 0 : 1, plan.explains_times, lines);
  }
  if (!totals) return lines;
  lines.push_back(fmt::format("Rows: {}", totals->row_count));
  lines.push_back(fmt::format("Execution Time: {:.3f} ms", totals->duration.count()));
  return lines;
}

}  // namespace tallydb::sql

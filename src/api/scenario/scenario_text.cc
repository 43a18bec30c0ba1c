#include "api/scenario/scenario_text.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <vector>

#include "base/time.h"
#include "http/http.h"
#include "scenario/study.h"
#include "scenario/window.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// The fields of a change, in the order and with the prefix of its text.
constexpr std::pair<const char*, const char*> kChangePrefixes[] = {
    {"object", ""},
    {"area", ""},
    {"sensor", ""},
    {"type", "each "},
    {"stop_for", "stop for "},
    {"insert", "insert "},
    {"add_sensor", "add sensor "},
    {"remove", "remove "},
    {"set", ""},
    {"watch", "departure of "},
    {"after", "after "},
    {"at", "at "}};

std::string format_change(const json& change) {
  std::vector<std::string> phrases;
  if (change.contains("orders")) {
    phrases.push_back(
        fmt::format("changed orders: {}", change["orders"].size()));
  }
  for (const auto& [name, prefix] : kChangePrefixes) {
    const json value = change.value(name, json());
    if (value.is_null()) continue;
    if (std::string_view(name) != "set") {
      phrases.push_back(prefix + format_change_value(value));
      continue;
    }
    for (const auto& parameter : value.items()) {
      phrases.push_back(parameter.key() + " " +
                        format_change_value(parameter.value()));
    }
  }
  return fmt::to_string(fmt::join(phrases, ", "));
}

std::vector<std::string> format_change_list(const std::string& changes) {
  std::vector<std::string> texts;
  if (changes.empty()) return texts;
  for (const json& change : json::parse(changes))
    texts.push_back(format_change(change));
  return texts;
}

std::string format_study(const pb::Study& study) {
  const json question = json::parse(study.question());
  const auto format_field = [&](const char* name) {
    return format_change_value(question[name]);
  };
  const std::string scope = format_change(question);
  return fmt::format(
      "{}{}{} {}", study.has_search() ? "search " : "sensitivity to ",
      scope.empty() ? "" : scope + ", ", format_field("parameter"),
      study.has_search() ? format_field("min") + " to " + format_field("max")
                         : format_field("value"));
}

std::vector<std::string> format_changes(const pb::ScenarioRequest& request) {
  std::vector<std::string> texts = format_change_list(request.changes());
  texts.insert(texts.begin(), request.plant_differences().begin(),
               request.plant_differences().end());
  if (request.has_study()) texts.push_back(format_study(request.study()));
  const char* prefix = "either ";
  for (pb::ScenarioAlternative alternative : request.alternatives()) {
    alternative.clear_name();
    texts.push_back(std::exchange(prefix, "or ") +
                    format_alternative(alternative));
  }
  return texts;
}

std::string format_target(const pb::ScenarioTarget& target) {
  std::string text = "target " + target.kpi();
  if (!target.area().empty()) text += " in " + target.area();
  if (target.has_at_least())
    text += fmt::format(" at least {}", target.at_least());
  if (target.has_at_most())
    text += fmt::format(" at most {}", target.at_most());
  return text;
}

std::string format_period(const pb::ScenarioRequest& request) {
  const plant::Interval window = get_window(request);
  if (!request.has_window_start())
    return format_duration(window.end - window.begin);
  return fmt::format("{:.19}Z to {:.19}Z", format_time(window.begin),
                     format_time(window.end));
}

}  // namespace

std::string format_change_value(const json& value) {
  return value.is_string() ? value.get<std::string>() : serialize_json(value);
}

std::string format_alternative(const pb::ScenarioAlternative& alternative) {
  if (!alternative.name().empty()) return alternative.name();
  const std::vector<std::string> texts =
      format_change_list(alternative.changes());
  return texts.empty() ? "no changes" : fmt::to_string(fmt::join(texts, "; "));
}

json describe_request_text(const pb::ScenarioRequest& request) {
  const std::vector<std::string> changes =
      format_changes(restore_submitted_request(request));
  std::string title = request.name();
  if (title.empty()) title = fmt::to_string(fmt::join(changes, "; "));
  if (title.empty()) title = format_period(request) + " without changes";
  return {{"title", title}, {"changes", changes}};
}

std::string format_question(const pb::ScenarioRequest& request) {
  std::vector<std::string> texts = format_changes(request);
  if (texts.empty()) texts.emplace_back("no changes");
  if (request.has_target()) texts.push_back(format_target(request.target()));
  texts.push_back((request.has_window_start() ? "window " : "horizon ") +
                  format_period(request));
  texts.push_back(
      request.has_precision()
          ? fmt::format("up to {} replications, until {} is within {}",
                        request.replication_count(), request.precision().kpi(),
                        request.precision().half_width())
          : fmt::format("replications {}", request.replication_count()));
  return fmt::to_string(fmt::join(texts, "; "));
}

}  // namespace twinwarp

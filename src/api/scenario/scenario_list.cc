#include "api/scenario/scenario_list.h"

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "api/scenario/scenario_json.h"
#include "api/scenario/scenario_text.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::uint64_t kDefaultListLength = 50;
constexpr std::uint64_t kMaxListLength = 200;
// Bounds the records that are read before their memory can be reserved.
constexpr std::uint64_t kMaxPageLength = kDefaultListLength + 1;

// Reads the store one page at a time, until enough scenarios match.
struct ScenarioSearch : std::enable_shared_from_this<ScenarioSearch> {
  ScenarioSearch(ApiContext& api_context, ScenarioService& service,
                 Responder request_responder)
      : context(api_context),
        scenarios(service),
        responder(std::move(request_responder)) {}

  // One record beyond `limit` tells whether the list is truncated.
  std::uint32_t get_page_length() const {
    return lowercase_text.empty() ? std::min(limit + 1, kMaxPageLength)
                                  : kMaxPageLength;
  }

  void read_page() {
    scenarios.list_scenarios(
        get_page_length(), before_id,
        responder.on_result<pb::ScenarioRecords>([self = shared_from_this()](
                                                     pb::ScenarioRecords page) {
          if (!self->reserve_memory(page)) return;
          self->context.scenario_workers.run_task(
              [self, page = std::move(page)] { return self->add_page(page); },
              [self](std::optional<HttpResponse> response) {
                if (!response) return self->read_page();
                self->responder.send_response(*std::move(response));
              });
        }));
  }

  // Replaces the reservation. Returns false after it has sent a refusal.
  bool reserve_memory(const pb::ScenarioRecords& page) {
    // The page itself, and its text.
    constexpr std::size_t kBytesPerPageByte = 3;
    return reserve_read_memory(
        context, responder,
        matches.get_size_bytes() + kBytesPerPageByte * page.ByteSizeLong(),
        reservation);
  }

  bool matches_request(const pb::ScenarioRequest& request,
                       const std::string& title) const {
    return std::ranges::any_of(
        std::initializer_list<std::string_view>{
            request.id(), title, request.question(), request.planner(),
            request.changes()},
        [this](std::string_view field) {
          return absl::StrContains(absl::AsciiStrToLower(std::string(field)),
                                   lowercase_text);
        });
  }

  // Returns the response once the list is complete.
  std::optional<HttpResponse> add_page(const pb::ScenarioRecords& page) {
    for (const pb::ScenarioRecord& record : page.records()) {
      before_id = record.request().id();
      json text = describe_request_text(record.request());
      if (!matches_request(record.request(), text["title"].get<std::string>()))
        continue;
      if (matches.get_entry_count() == limit) return create_response(true);
      json description = describe_scenario(record);
      description["text"] = std::move(text);
      matches.append_entry(description);
    }
    if (std::cmp_less(page.records_size(), get_page_length())) {
      return create_response(false);
    }
    return std::nullopt;
  }

  HttpResponse create_response(bool is_truncated) {
    return std::move(matches).create_response("scenarios",
                                              {{"truncated", is_truncated}});
  }

  ApiContext& context;
  ScenarioService& scenarios;
  const Responder responder;
  std::uint64_t limit = 0;
  std::string lowercase_text;
  std::string before_id;
  JsonListWriter matches;
  Quota::Reservation reservation;
};

}  // namespace

absl::Status send_scenario_list(ApiContext& context, ScenarioService& scenarios,
                                const HttpRequest& request,
                                const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(
      const auto limit,
      parse_integer_parameter(request, "limit", 1, kMaxListLength));
  const auto search =
      std::make_shared<ScenarioSearch>(context, scenarios, responder);
  search->limit = limit.value_or(kDefaultListLength);
  search->lowercase_text = absl::AsciiStrToLower(
      std::string(request.find_query("search").value_or("")));
  search->before_id = request.find_query("before").value_or("");
  if (search->before_id.find_first_not_of(kScenarioIdCharacters) !=
      std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("before={} must be the id of a scenario",
                    quote_text(search->before_id)));
  }
  search->read_page();
  return absl::OkStatus();
}

}  // namespace twinwarp

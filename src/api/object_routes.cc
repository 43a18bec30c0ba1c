#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/object_json.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr Duration kDefaultHistoryLength = 10 * kMinute;
// How much history one query reads, and how much one request reads.
constexpr Duration kHistoryWindow = 2 * kMinute;
constexpr Duration kMaxHistoryLength = 8 * kHour;
constexpr std::uint64_t kDefaultChangeCount = 1000;
constexpr std::uint64_t kMaxChangeCount = 10'000;

const std::string& get_state(const Snapshot& snapshot, ObjectIndex object) {
  return std::partition_point(
             snapshot.objects.begin(), snapshot.objects.end(),
             [&](const ObjectState& state) { return state.object < object; })
      ->bytes;
}

void send_object(const Responder& responder, const PlantAnswer& answer) {
  json body = describe_consistency(answer);
  body["state"] = json::parse(answer.results.at(0));
  responder.send_json(body);
}

absl::Status get_object(ApiContext& context, HttpRequest& request,
                        const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const ObjectIndex object,
                            resolve_object(context, request.path_parameter));
  TWINWARP_ASSIGN_OR_RETURN(const TimeSelection selection,
                            parse_time_selection(request));
  if (selection.time || !selection.is_speculative) {
    query_plant(context, selection,
                create_object_query(context, "object", object),
                responder.on_result<PlantAnswer>(
                    std::bind_front(send_object, responder)));
    return absl::OkStatus();
  }
  context.service.read_speculative_state(
      object,
      responder.on_result<SpeculativeState>(
          [&context, object, responder](const SpeculativeState& estimate) {
            send_object(responder,
                        {estimate.time,
                         estimate.commit_point,
                         {serialize_json(describe_object(
                             context.service.get_model().get_plant(), object,
                             estimate.state, estimate.last_readings))}});
          }));
  return absl::OkStatus();
}

struct ChangeHeader {
  Time time = 0;
  std::uint32_t state_size = 0;
  ModelVersion model_version = 0;
};

// Returns the state at `from` and the changes in (from, to], each as a
// ChangeHeader and the state.
std::string list_changes(const TwinService& service, const Segment& segment,
                         Time from, Time to, std::string_view argument) {
  const pb::Genesis& genesis = service.get_genesis();
  // The state at a switch time is the last of the earlier version.
  if (find_version(genesis, from) != segment.version) ++from;
  const auto encode_change = [&](Time time, const std::string& state) {
    return encode_record(
               ChangeHeader{time, static_cast<std::uint32_t>(state.size()),
                            get_model_version(genesis, segment.version)}) +
           state;
  };
  const auto object = decode_record<ObjectIndex>(argument);
  const std::string* initial = &get_state(segment.checkpoint.snapshot, object);
  std::string changes;
  for (const StateChange& change : segment.changes) {
    if (change.state.object != object || change.time > to) continue;
    if (change.time <= from) {
      initial = &change.state.bytes;
      continue;
    }
    changes += encode_change(change.time, change.state.bytes);
  }
  return encode_change(from, *initial) + changes;
}

// Collects the distinct states of an object, one window at a time.
struct HistoryReader : std::enable_shared_from_this<HistoryReader> {
  HistoryReader(ApiContext& api_context, Responder request_responder)
      : context(api_context), responder(std::move(request_responder)) {}

  void start_reading(Interval requested) {
    interval = requested;
    read_through = interval.from;
    // An interval that begins at a switch time has no segment with the state at
    // that time.
    const bool begins_at_switch =
        !list_switch_times(context.service.get_genesis(), interval.from,
                           interval.from + 1)
             .empty();
    read_window(begins_at_switch ? 0 : kHistoryWindow);
  }

  void read_window(Duration length) {
    const Time from = std::exchange(
        read_through, std::min(interval.to, read_through + length));
    context.service.query_history(
        {"object_changes",
         encode_record(object),
         from,
         read_through,
         {context.service.get_model().object_lps[object]}},
        responder.on_result<HistoryResult>(
            [self = shared_from_this()](HistoryResult lps) {
              self->context.workers.run_task(
                  [self, segments = std::move(lps.at(0))] {
                    return self->add_states(segments);
                  },
                  [self](bool is_full) { self->continue_reading(is_full); });
            }));
  }

  // Returns whether the limit has been reached.
  bool add_states(const std::vector<std::string>& segments) {
    for (std::string_view bytes : segments) {
      while (!bytes.empty()) {
        const auto header = consume_record<ChangeHeader>(bytes);
        json state =
            context.service.get_model()
                .get_plant_version(header.model_version)
                .describe_state(object, bytes.substr(0, header.state_size));
        bytes.remove_prefix(header.state_size);
        if (lists_status_only) state = {{"status", state["status"]}};
        if (!states.empty() && states.back()["state"] == state) continue;
        if (states.size() > limit) {
          read_through = header.time - 1;
          return true;
        }
        states.push_back(
            {{"time", format_time(header.time)}, {"state", std::move(state)}});
      }
    }
    return false;
  }

  void continue_reading(bool is_full) {
    if (!is_full && read_through < interval.to &&
        read_through - interval.from < kMaxHistoryLength) {
      return read_window(kHistoryWindow);
    }
    context.workers.respond_from_worker(responder, [self = shared_from_this()] {
      return create_json_response(
          {{"consistency", "committed"},
           {"from", format_time(self->interval.from)},
           {"to", format_time(self->read_through)},
           {"truncated", self->read_through < self->interval.to},
           {"states", std::move(self->states)}});
    });
  }

  ApiContext& context;
  const Responder responder;
  ObjectIndex object = 0;
  std::uint64_t limit = 0;
  bool lists_status_only = false;
  Interval interval;
  Time read_through = 0;
  json states = json::array();
};

absl::Status get_history(ApiContext& context, HttpRequest& request,
                         const Responder& responder) {
  const auto reader = std::make_shared<HistoryReader>(context, responder);
  TWINWARP_ASSIGN_OR_RETURN(reader->object,
                            resolve_object(context, request.path_parameter));
  TWINWARP_ASSIGN_OR_RETURN(
      const auto limit,
      parse_integer_parameter(request, "limit", 1, kMaxChangeCount));
  reader->limit = limit.value_or(kDefaultChangeCount);
  const auto detail = request.find_query("detail").value_or("state");
  if (detail != "state" && detail != "status") {
    return absl::InvalidArgumentError(
        fmt::format("detail={} must be state or status", quote_text(detail)));
  }
  reader->lists_status_only = detail == "status";
  return confirm_interval(
      context, request, kDefaultHistoryLength, responder,
      std::bind_front(&HistoryReader::start_reading, reader));
}

}  // namespace

void add_object_routes(ApiContext& context) {
  context.service.register_history_function(
      "object", [&context](const Segment& segment, Time /*from*/, Time time,
                           std::string_view argument) {
        const auto object = decode_record<ObjectIndex>(argument);
        const LpState lp = restore_lp(segment, time);
        return serialize_json(
            describe_object(get_plant_version(context, segment.version), object,
                            get_state(lp.snapshot, object), lp.last_readings));
      });
  // A forecast has no readings.
  context.snapshot_functions["object"] = [](const PlantVersion& plant,
                                            const Snapshot& snapshot,
                                            std::string_view argument) {
    const auto object = decode_record<ObjectIndex>(argument);
    return serialize_json(
        describe_object(plant, object, get_state(snapshot, object), {}));
  };
  context.service.register_history_function(
      "object_changes",
      std::bind_front(list_changes, std::cref(context.service)));

  context.router.add_route({.method = "GET",
                            .pattern = "/v1/objects/{name}",
                            .role = Role::kRead,
                            .query_parameters = {"at", "consistency"},
                            .handler = bind_context(context, get_object)});
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/objects/{name}/history",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "limit", "detail"},
       .handler = bind_context(context, get_history)});
}

}  // namespace twinwarp

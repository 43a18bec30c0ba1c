#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/query/object_json.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"
#include "http/request_parsing.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr Duration kDefaultHistoryLength = 10 * kMinute;
// How much history the first query reads, and how much one request reads.
constexpr Duration kFirstHistoryWindow = 2 * kMinute;
constexpr Duration kMaxHistoryLength = 8 * kHour;
constexpr std::uint64_t kDefaultChangeCount = 1000;
constexpr std::uint64_t kMaxChangeCount = 10'000;
constexpr std::size_t kMaxHistoryBytes = 16 << 20;
// The protocol thread copies the result for one segment in one step.
constexpr double kMaxSegmentChangeBytes = 1 << 20;
constexpr double kMaxWindowChangeBytes = 4 << 20;
// A state with about 100 parts. A larger one is rendered on a worker thread.
constexpr std::size_t kMaxInlineObjectBytes = 8 << 10;

const std::string& get_state(const Snapshot& snapshot, ObjectIndex object) {
  return std::partition_point(
             snapshot.objects.begin(), snapshot.objects.end(),
             [&](const ObjectState& state) { return state.object < object; })
      ->bytes;
}

struct ResolvedObject {
  std::string name;
  ObjectIndex index = 0;
  // In which `name` was resolved.
  std::uint32_t revision = 0;
};

// The result of the query "object". Its JSON would take the protocol thread
// hundreds of milliseconds for a large buffer.
std::string encode_object(std::string_view state,
                          const std::vector<Reading>& last_readings) {
  std::string bytes;
  append_sized_bytes(bytes, state);
  return bytes += get_array_bytes(last_readings);
}

HttpResponse render_object(ObjectIndex object, const PlantAnswer& answer) {
  std::string_view bytes = answer.results.at(0);
  // The copy is aligned.
  const std::string state(consume_sized_bytes(bytes));
  json body = describe_consistency(answer);
  if (answer.may_omit_other_lps) body["may_omit_other_lps"] = true;
  body["state"] = describe_object(*answer.plant, object, state,
                                  decode_array<Reading>(bytes));
  return create_json_response(body);
}

void send_object(ApiContext& context, const ResolvedObject& object,
                 const Responder& responder, PlantAnswer answer) {
  if (const plant::PlantDefinition& plant = answer.plant->get_definition();
      plant.revision > object.revision &&
      plant.find_object(object.name) != object.index) {
    return responder.send_error(
        absl::UnavailableError("the plant has changed during the request"));
  }
  if (answer.results.at(0).empty()) {
    return responder.send_error(
        absl::UnavailableError("the forecast precedes the revision with this "
                               "object; the next one will have it"));
  }
  const std::size_t size = answer.results.at(0).size();
  if (size <= kMaxInlineObjectBytes)
    return responder.send_response(render_object(object.index, answer));
  if (!reserve_read_memory(context, responder, size, answer.reservation))
    return;
  context.query_worker.respond_from_worker(
      responder,
      std::bind_front(render_object, object.index, std::move(answer)));
}

void send_estimate(ApiContext& context, const ResolvedObject& object,
                   const Responder& responder,
                   const SpeculativeState& estimate) {
  const pb::Genesis& genesis = context.service.get_genesis();
  if (estimate.version > get_newest_version(genesis)) {
    return responder.send_error(
        absl::UnavailableError("this node lacks a revision of the plant"));
  }
  load_plant_version(
      context, get_version_end_time(genesis, estimate.version),
      responder.on_result<SharedPlantVersion>(
          [=, &context](const SharedPlantVersion& plant) {
            send_object(context, object, responder,
                        {.time = estimate.time,
                         .commit_point = estimate.commit_point,
                         .results = {encode_object(estimate.state,
                                                   estimate.last_readings)},
                         .plant = plant,
                         .may_omit_other_lps = estimate.may_omit_other_lps});
          }));
}

// The object has `name` at `name_time`.
void read_object(ApiContext& context, const std::string& name,
                 TimeSelection selection, const Responder& responder,
                 Time name_time) {
  const auto object = resolve_object(context, name, {name_time, name_time});
  if (!object.ok()) return responder.send_error(object.status());
  const ResolvedObject resolved{name, *object,
                                context.get_plant()->find_revision(name_time)};
  if (!selection.is_speculative) selection.time = name_time;
  if (selection.time) {
    return query_plant(
        context, responder.get_client(), selection,
        create_object_query(context, "object", *object),
        responder.on_result<PlantAnswer>(std::bind_front(
            send_object, std::ref(context), resolved, responder)));
  }
  context.service.read_speculative_state(
      *object, responder.on_result<SpeculativeState>(std::bind_front(
                   send_estimate, std::ref(context), resolved, responder)));
}

absl::Status get_object(ApiContext& context, HttpRequest& request,
                        const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const TimeSelection selection,
                            parse_time_selection(request));
  auto read =
      std::bind_front(read_object, std::ref(context),
                      std::move(request.path_parameter), selection, responder);
  if (selection.is_speculative) {
    read(std::min(selection.time.value_or(kMaxTime), get_live_time(context)));
  } else {
    confirm_time(context, selection.time, "at",
                 responder.on_result<Time>(std::move(read)));
  }
  return absl::OkStatus();
}

struct ChangeHeader {
  Time time = 0;
  std::size_t state_size = 0;
};

// Its result is the time through which it is complete, or kMaxTime if that is
// `to`. The state at `from` and the later changes follow, each as a
// ChangeHeader and the state.
class ChangeMapper : public SegmentMapper, private ChangeVisitor {
 public:
  ChangeMapper(const pb::Genesis& genesis, const MapArguments& arguments)
      : ChangeVisitor(
            {.to = arguments.to,
             .has_readings = false,
             .has_events = false,
             .compacted_time = arguments.from,
             .object = decode_record<ObjectIndex>(arguments.argument)}),
        object_(decode_record<ObjectIndex>(arguments.argument)),
        max_bytes_(static_cast<std::size_t>(std::min(
            kMaxSegmentChangeBytes, arguments.share * kMaxWindowChangeBytes))),
        from_(arguments.from) {
    // The state at a switch time is the last of the earlier version.
    if (find_version(genesis, from_) != arguments.version) ++from_;
  }

  SegmentVisitor& get_visitor() override { return *this; }
  std::optional<std::string> finish_mapping() override {
    return encode_record(complete_time_) +
           encode_change(from_, initial_state_) + changes_;
  }

 private:
  void visit_checkpoint(const LpState& checkpoint) override {
    initial_state_ = get_state(checkpoint.snapshot, object_);
  }

  void visit_change(Time time, ObjectIndex object,
                    std::string_view state) override {
    if (object != object_ || time > get_selection().to) return;
    if (time <= from_) {
      initial_state_ = state;
      return;
    }
    changes_ += encode_change(time, state);
    if (changes_.size() >= max_bytes_) {
      complete_time_ = time;
      truncate_selection(complete_time_);
    }
  }

  std::string encode_change(Time time, std::string_view state) const {
    return encode_record(ChangeHeader{time, state.size()}).append(state);
  }

  const ObjectIndex object_;
  const std::size_t max_bytes_;
  Time from_;
  Time complete_time_ = kMaxTime;
  std::string initial_state_;
  std::string changes_;
};

std::unique_ptr<SegmentMapper> create_object_mapper(
    const ApiContext& context, const MapArguments& arguments) {
  const auto object = decode_record<ObjectIndex>(arguments.argument);
  return create_state_mapper(
      {.object = object, .has_last_readings = true},
      [&context, object](LpState state, const MapArguments& mapped) {
        const plant::PlantDefinition& plant =
            get_plant_version(context, mapped.version).get_definition();
        std::erase_if(state.last_readings, [&](const Reading& reading) {
          return plant::get_sensor_object(plant, reading.sensor) != object;
        });
        return encode_object(get_state(state.snapshot, object),
                             state.last_readings);
      },
      arguments);
}

// Collects the distinct states of an object, one window at a time.
struct HistoryReader : std::enable_shared_from_this<HistoryReader> {
  HistoryReader(ApiContext& api_context, Responder request_responder)
      : context(api_context), responder(std::move(request_responder)) {}

  absl::Status start_reading(const std::string& name, Interval requested) {
    TWINWARP_ASSIGN_OR_RETURN(object, resolve_object(context, name, requested));
    interval = requested;
    read_through = interval.from;
    // An interval that begins at a switch time has no segment with the state at
    // that time.
    const bool begins_at_switch =
        !list_switch_times(context.service.get_genesis(), interval.from,
                           interval.from + 1)
             .empty();
    read_window(begins_at_switch ? 0 : kFirstHistoryWindow);
    return absl::OkStatus();
  }

  // A window has one version. Without a length, it is the state at its time.
  void read_window(Duration length) {
    const pb::Genesis& genesis = context.service.get_genesis();
    window_start_time = std::exchange(
        read_through,
        std::min({interval.to, read_through + length,
                  get_version_end_time(
                      genesis, find_version(genesis, read_through + 1))}));
    load_plant_version(context, read_through,
                       responder.on_result<SharedPlantVersion>(std::bind_front(
                           &HistoryReader::query_window, shared_from_this())));
  }

  void query_window(SharedPlantVersion version) {
    plant = std::move(version);
    if (object >= plant->get_definition().objects.size()) {
      return continue_reading(/*is_full=*/false);
    }
    context.service.query_history(
        {"object_changes",
         encode_record(object),
         window_start_time,
         read_through,
         {context.service.get_model().object_lps[object]},
         /*is_point_query=*/true,
         responder.get_client()},
        responder.on_result<HistoryResult>(
            [self = shared_from_this()](HistoryResult lps) {
              if (!self->reserve_memory(lps.at(0))) return;
              self->context.query_worker.run_task(
                  [self, segments = std::move(lps.at(0))] {
                    return self->add_states(segments);
                  },
                  [self](bool is_full) { self->continue_reading(is_full); });
            }));
  }

  // Replaces the reservation. Returns false after it has sent a refusal.
  bool reserve_memory(const std::vector<std::string>& segments) {
    std::size_t bytes = states.capacity();
    for (const std::string& segment : segments) bytes += segment.size();
    return reserve_read_memory(context, responder, bytes, reservation);
  }

  std::string format_state(std::string_view state) const {
    if (!lists_status_only)
      return serialize_json(plant->describe_state(object, state));
    const bool is_removed = plant->get_definition().objects[object].type ==
                            plant::ObjectType::kRemoved;
    return fmt::format(R"({{"status":"{}"}})",
                       is_removed ? "removed" : plant->get_status_name(state));
  }

  // Returns whether a limit has been reached.
  bool add_states(const std::vector<std::string>& segments) {
    for (std::string_view bytes : segments) {
      const auto complete_time = consume_record<Time>(bytes);
      while (!bytes.empty()) {
        const auto header = consume_record<ChangeHeader>(bytes);
        std::string text = format_state(bytes.substr(0, header.state_size));
        bytes.remove_prefix(header.state_size);
        if (text == last_state) continue;
        // An edit may have added the object after the requested `from`.
        if (state_count == 0) interval.from = header.time;
        if (state_count > limit ||
            (state_count > 1 && states.size() > kMaxHistoryBytes)) {
          read_through = header.time - 1;
          return true;
        }
        states += fmt::format(R"({}{{"state":{},"time":"{}"}})",
                              state_count++ == 0 ? "" : ",", text,
                              format_time(header.time));
        last_state = std::move(text);
      }
      if (complete_time != kMaxTime) {
        read_through = complete_time;
        break;
      }
    }
    return false;
  }

  void continue_reading(bool is_full) {
    if (!reserve_memory({})) return;
    if (!is_full && read_through < interval.to &&
        read_through - interval.from < kMaxHistoryLength) {
      // A truncated window would waste the results of its later segments.
      return read_window(
          std::min(std::max(2 * (read_through - window_start_time), kSecond),
                   interval.from + kMaxHistoryLength - read_through));
    }
    context.query_worker.respond_from_worker(
        responder, [self = shared_from_this()] {
          return HttpResponse{
              .body = fmt::format(
                  R"({{"consistency":"committed","from":"{}","states":[{}],)"
                  R"("to":"{}","truncated":{}}})"
                  "\n",
                  format_time(self->interval.from), self->states,
                  format_time(self->read_through),
                  self->read_through < self->interval.to)};
        });
  }

  ApiContext& context;
  const Responder responder;
  // Of the current window.
  SharedPlantVersion plant;
  ObjectIndex object = 0;
  std::uint64_t limit = 0;
  bool lists_status_only = false;
  Interval interval;
  Time window_start_time = 0;
  Time read_through = 0;
  // The entries of the response, as JSON text.
  std::string states;
  std::uint64_t state_count = 0;
  std::string last_state;
  Quota::Reservation reservation;
};

absl::Status get_history(ApiContext& context, HttpRequest& request,
                         const Responder& responder) {
  const auto reader = std::make_shared<HistoryReader>(context, responder);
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
  return confirm_interval(context, request, kDefaultHistoryLength, responder,
                          std::bind_front(&HistoryReader::start_reading, reader,
                                          request.path_parameter));
}

}  // namespace

void add_object_routes(ApiContext& context) {
  context.service.register_history_function(
      "object", {std::bind_front(create_object_mapper, std::cref(context))});
  // A forecast has no readings.
  context.snapshot_functions["object"] = [](const PlantVersion& plant,
                                            const Snapshot& snapshot,
                                            std::string_view argument) {
    const auto object = decode_record<ObjectIndex>(argument);
    if (object >= plant.get_definition().objects.size()) return std::string();
    return encode_object(get_state(snapshot, object), {});
  };
  context.service.register_history_function(
      "object_changes", {.create_mapper =
                             [&context](const MapArguments& arguments) {
                               return std::make_unique<ChangeMapper>(
                                   context.service.get_genesis(), arguments);
                             },
                         .maps_whole_spans = true});

  context.router.add_route({.method = "GET",
                            .pattern = "/v1/objects/{name}",
                            .role = Role::kRead,
                            .query_parameters = {"at", "consistency"},
                            .confirmation = Confirmation::kBeforeRefusal,
                            .handler = bind_context(context, get_object)});
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/objects/{name}/history",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "limit", "detail"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_history)});
}

}  // namespace twinwarp

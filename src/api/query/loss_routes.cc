#include "api/query/loss_routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "absl/container/flat_hash_map.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"
#include "http/request_parsing.h"
#include "plant/kpi/losses.h"

namespace twinwarp {
namespace {

using plant::LossStatus;

// From the start of the window, a Time, to an array of LossStatus.
constexpr ModelVersion kFirstSideLinkModelVersion = 6;
constexpr char kLossFunction[] = "loss_statuses";
constexpr Duration kDefaultLossLength = 8 * kHour;
constexpr Duration kMaxLossLength = plant::kWeek;
// The length of the windows adapts to this many statuses.
constexpr std::int64_t kWindowStatusCount = 200'000;
// With their copies and their signals.
constexpr std::size_t kBytesPerLossStatus = 160;

class LossMapper : public SegmentMapper, private ChangeVisitor {
 public:
  LossMapper(const ApiContext& context, const MapArguments& arguments)
      : ChangeVisitor({.to = arguments.to,
                       .has_readings = false,
                       .has_events = false,
                       .compacted_time = arguments.from}),
        version_(get_plant_version(context, arguments.version)),
        arguments_(arguments) {}

  SegmentVisitor& get_visitor() override { return *this; }

  std::optional<std::string> finish_mapping() override {
    std::string statuses;
    // The earlier segments of the window have reported the start of this one.
    if (arguments_.from == decode_record<Time>(arguments_.argument)) {
      for (const auto& [object, entry] : entries_) {
        if (!are_equivalent(entry.initial, {}))
          append_record(statuses, entry.initial);
      }
    }
    return statuses + changes_;
  }

 private:
  struct Entry {
    LossStatus initial;
    LossStatus last;
  };

  static bool are_equivalent(const LossStatus& left, const LossStatus& right) {
    return left.activity == right.activity && left.target == right.target &&
           left.holds_body == right.holds_body &&
           left.is_removed == right.is_removed;
  }

  void visit_change(Time time, ObjectIndex object,
                    std::string_view state) override {
    if (time > arguments_.to) return;
    const LossStatus status =
        plant::derive_loss_status(version_.get_definition(), object, state,
                                  std::max(time, arguments_.from));
    Entry& entry = entries_[object];
    if (time <= arguments_.from) {
      entry.initial = status;
    } else if (!are_equivalent(status, entry.last)) {
      append_record(changes_, status);
    }
    entry.last = status;
  }

  void visit_checkpoint(const LpState& checkpoint) override {
    for (const ObjectState& state : checkpoint.snapshot.objects)
      visit_change(kMinTime, state.object, state.bytes);
  }

  const PlantVersion& version_;
  const MapArguments arguments_;
  absl::flat_hash_map<ObjectIndex, Entry> entries_;
  std::string changes_;
};

struct LossRequest {
  Interval interval;
  std::optional<plant::AreaIndex> area;
  std::optional<ObjectIndex> station;
  std::size_t limit = 0;
};

// Reads the interval in windows of bounded size.
class LossReader : public std::enable_shared_from_this<LossReader> {
 public:
  LossReader(ApiContext& context, Responder responder, LossRequest request,
             Quota::Reservation reservation)
      : context_(context),
        responder_(std::move(responder)),
        request_(request),
        reservation_(std::move(reservation)),
        attributor_(request.area, request.station),
        window_{request.interval.from, request.interval.from} {}

  void read_next_window() {
    const pb::Genesis& genesis = context_.service.get_genesis();
    window_.begin = window_.end;
    window_.end =
        std::min({request_.interval.to, window_.begin + window_length_,
                  get_version_end_time(
                      genesis, find_version(genesis, window_.begin + 1))});
    follows_side_links_ =
        get_model_version(genesis, find_version(genesis, window_.end)) >=
        kFirstSideLinkModelVersion;
    load_plant_version(context_, window_.end,
                       responder_.on_result<SharedPlantVersion>(std::bind_front(
                           &LossReader::query_window, shared_from_this())));
  }

 private:
  void query_window(SharedPlantVersion version) {
    version_ = std::move(version);
    if (!version_->has_gates()) {
      return responder_.send_error(absl::InvalidArgumentError(
          fmt::format("from={} must not be in history of model version 1",
                      format_time(request_.interval.from))));
    }
    if (window_.begin == window_.end) return send_response();
    context_.service.query_history(
        {kLossFunction, encode_record(window_.begin), window_.begin,
         window_.end,
         /*lps=*/{}, /*is_point_query=*/false, responder_.get_client()},
        responder_.on_result<HistoryResult>([self = shared_from_this()](
                                                HistoryResult lps) {
          self->context_.query_worker.run_task(
              [self, lps = std::move(lps)] { return self->add_window(lps); },
              std::bind_front(&LossReader::finish_window, self));
        }));
  }

  // Returns the number of changes.
  std::int64_t add_window(const HistoryResult& lps) {
    std::vector<LossStatus> statuses;
    for (const std::vector<std::string>& segments : lps) {
      std::ranges::copy(decode_records<LossStatus>(segments),
                        std::back_inserter(statuses));
    }
    const std::int64_t count =
        std::ssize(statuses) -
        std::ranges::count(statuses, window_.begin, &LossStatus::time);
    attributor_.add_window(version_->get_definition(), window_,
                           std::move(statuses), follows_side_links_);
    return count;
  }

  void finish_window(std::int64_t change_count) {
    if (window_.end == request_.interval.to) return send_response();
    // After a quiet window, the plant may resume at its highest rate so far.
    max_change_rate_ =
        std::max(max_change_rate_, static_cast<double>(change_count + 1) /
                                       static_cast<double>(window_length_));
    window_length_ = std::clamp(
        static_cast<Duration>(kWindowStatusCount / max_change_rate_), kSecond,
        std::min(4 * window_length_, get_max_window_length()));
    read_next_window();
  }

  // For a plant that has been idle so far: an object changes once a minute.
  Duration get_max_window_length() const {
    return std::max(kSecond,
                    kWindowStatusCount * kMinute /
                        std::ssize(version_->get_definition().objects));
  }

  void send_response() {
    context_.query_worker.respond_from_worker(
        responder_, [self = shared_from_this()] {
          return create_json_response(self->describe_losses());
        });
  }

  nlohmann::json describe_losses() const {
    const plant::PlantDefinition& plant = version_->get_definition();
    const std::vector<plant::Loss>& losses = attributor_.get_losses();
    const auto get_wait = [&](ObjectIndex object) {
      return losses[object].starved_time + losses[object].blocked_time;
    };
    std::vector<ObjectIndex> causes;
    double starved_seconds = 0;
    double blocked_seconds = 0;
    for (ObjectIndex object = 0; object < losses.size(); ++object) {
      if (get_wait(object) > 0) causes.push_back(object);
      starved_seconds += convert_to_seconds(losses[object].starved_time);
      blocked_seconds += convert_to_seconds(losses[object].blocked_time);
    }
    std::ranges::stable_sort(causes, std::greater(), get_wait);
    nlohmann::json body = {{"consistency", "committed"},
                           {"from", format_time(request_.interval.from)},
                           {"to", format_time(request_.interval.to)},
                           {"starved_seconds", starved_seconds},
                           {"blocked_seconds", blocked_seconds},
                           {"cause_count", causes.size()},
                           {"causes", nlohmann::json::array()}};
    causes.resize(std::min(causes.size(), request_.limit));
    for (const ObjectIndex object : causes) {
      const plant::Loss& loss = losses[object];
      body["causes"].push_back(
          {{"object", plant.objects[object].name},
           {"down_seconds", convert_to_seconds(loss.down_time)},
           {"starved_seconds", convert_to_seconds(loss.starved_time)},
           {"blocked_seconds", convert_to_seconds(loss.blocked_time)},
           {"slow_seconds", convert_to_seconds(loss.slow_time)}});
    }
    return body;
  }

  static double convert_to_seconds(Duration duration) {
    return static_cast<double>(duration) / kSecond;
  }

  ApiContext& context_;
  const Responder responder_;
  const LossRequest request_;
  const Quota::Reservation reservation_;
  plant::LossAttributor attributor_;
  plant::Interval window_;
  SharedPlantVersion version_;
  bool follows_side_links_ = true;
  Duration window_length_ = kMinute;
  // For each nanosecond.
  double max_change_rate_ = 0;
};

absl::Status get_losses(ApiContext& context, HttpRequest& request,
                        const Responder& responder) {
  constexpr std::uint64_t kDefaultLimit = 100;
  constexpr std::uint64_t kMaxLimit = 10'000;
  const std::optional<std::string> name(request.find_query("object"));
  TWINWARP_ASSIGN_OR_RETURN(const auto area, parse_area(context, request));
  TWINWARP_ASSIGN_OR_RETURN(
      const auto limit,
      parse_integer_parameter(request, "limit", 1, kMaxLimit));
  return confirm_interval(
      context, request, kDefaultLossLength, responder,
      [=, &context](Interval interval) -> absl::Status {
        if (interval.to - interval.from > kMaxLossLength) {
          return absl::InvalidArgumentError(fmt::format(
              "from={} must be at most {} before to={}",
              format_time(interval.from), format_duration(kMaxLossLength),
              format_time(interval.to)));
        }
        LossRequest losses = {interval, area, std::nullopt,
                              limit.value_or(kDefaultLimit)};
        if (name) {
          TWINWARP_ASSIGN_OR_RETURN(losses.station,
                                    resolve_object(context, *name, interval));
        }
        reserve_query_memory(context, kWindowStatusCount * kBytesPerLossStatus,
                             responder.on_result<Quota::Reservation>(
                                 [=, &context](Quota::Reservation reservation) {
                                   std::make_shared<LossReader>(
                                       context, responder, losses,
                                       std::move(reservation))
                                       ->read_next_window();
                                 }));
        return absl::OkStatus();
      });
}

}  // namespace

void add_loss_routes(ApiContext& context) {
  context.service.register_history_function(
      kLossFunction, {.create_mapper =
                          [&context](const MapArguments& arguments) {
                            return std::make_unique<LossMapper>(context,
                                                                arguments);
                          },
                      .maps_whole_spans = true});
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/losses",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "area", "object", "limit"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_losses)});
}

}  // namespace twinwarp

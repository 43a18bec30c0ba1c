#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr Duration kDefaultKpiLength = 8 * kHour;
// Each step restores the whole plant once.
constexpr std::int64_t kMaxStepCount = 48;
// Earlier model versions divide by the whole interval, even for an area or an
// object that existed in only a part of it.
constexpr ModelVersion kFirstCoverageModelVersion = 4;

// Samples the cumulative counters at the boundaries of the steps. A KPI is a
// function of two samples, so its cost does not depend on the interval's
// length.
class KpiReader : public std::enable_shared_from_this<KpiReader> {
 public:
  KpiReader(ApiContext& context, Responder responder,
            std::optional<ObjectIndex> object, Interval interval,
            std::optional<Duration> step)
      : context_(context),
        responder_(std::move(responder)),
        object_(object),
        interval_(interval),
        step_(step) {}

  void start_reading() { read_sample(interval_.from, SampleKind::kBoundary); }

 private:
  enum class SampleKind { kBoundary, kBeforeSwitch, kAfterSwitch };

  // The counters of two versions are not comparable, so an interval sums the
  // increments within each version. `from` and `to` hold the sums of the
  // samples that begin and end these parts.
  struct SampleSums {
    plant::KpiTotals from;
    plant::KpiTotals to;
    // For how long each area, and the selected object, existed.
    std::map<plant::AreaIndex, Duration> area_durations;
    Duration object_duration = 0;
  };

  void read_sample(Time time, SampleKind kind) {
    PlantQuery query =
        object_ ? create_object_query(context_, "object_kpis", *object_)
                : PlantQuery{.function = "kpis"};
    const pb::Genesis& genesis = context_.service.get_genesis();
    model_version_ = get_model_version(genesis, find_version(genesis, time));
    query.reads_migrated_state = kind == SampleKind::kAfterSwitch;
    query_plant(context_, responder_.get_client(), {.time = time}, query,
                responder_.on_result<PlantAnswer>(
                    [self = shared_from_this(), kind](PlantAnswer answer) {
                      self->context_.query_worker.run_task(
                          [self, kind, answer = std::move(answer)] {
                            return self->add_sample(answer, kind);
                          },
                          self->responder_.on_result<Time>(std::bind_front(
                              &KpiReader::continue_reading, self, kind)));
                    }));
  }

  absl::StatusOr<plant::KpiTotals> decode_sample(
      const PlantAnswer& answer) const {
    plant::KpiTotals sample;
    for (const std::string& result : answer.results) {
      if (object_) {
        sample.plant = decode_record<plant::KpiCounters>(result);
        continue;
      }
      TWINWARP_ASSIGN_OR_RETURN(const auto lp,
                                plant::decode_kpi_totals(result));
      sample.merge(lp);
    }
    return sample;
  }

  // `definition` is the revision from the previous sample through `time`.
  void add_durations(const plant::PlantDefinition& definition, Time time) {
    const Duration duration = time - std::exchange(sample_time_, time);
    if (duration == 0) return;
    for (SampleSums* sums : {&interval_sums_, &step_sums_}) {
      if (!object_) {
        for (std::size_t area = 0; area < definition.areas.size(); ++area) {
          if (definition.area_profiles[area].has_objects)
            sums->area_durations[area] += duration;
        }
      } else if (*object_ < definition.objects.size() &&
                 definition.objects[*object_].type !=
                     plant::ObjectType::kRemoved) {
        sums->object_duration += duration;
      }
    }
  }

  // Returns the time of the sample.
  absl::StatusOr<Time> add_sample(const PlantAnswer& answer, SampleKind kind) {
    TWINWARP_ASSIGN_OR_RETURN(const plant::KpiTotals sample,
                              decode_sample(answer));
    add_durations(answer.plant->get_definition(), answer.time);
    if (kind != SampleKind::kBoundary) {
      for (SampleSums* sums : {&interval_sums_, &step_sums_}) {
        (kind == SampleKind::kBeforeSwitch ? sums->to : sums->from)
            .merge(sample);
      }
      return answer.time;
    }
    if (answer.time == interval_.from) {
      interval_sums_.from = sample;
    } else if (step_) {
      step_sums_.to.merge(sample);
      steps_.push_back(describe_interval(*answer.plant, std::move(step_sums_),
                                         {step_start_time_, answer.time}));
    }
    if (answer.time == interval_.to) {
      interval_sums_.to.merge(sample);
      body_ = describe_interval(*answer.plant, std::move(interval_sums_),
                                interval_);
    }
    step_sums_ = {.from = sample};
    step_start_time_ = answer.time;
    return answer.time;
  }

  // `plant` is the version at the end of `interval`, whose formulas apply.
  json describe_interval(const PlantVersion& plant, SampleSums sums,
                         Interval interval) const {
    sums.from.time = interval.from;
    sums.to.time = interval.to;
    json report;
    if (object_) {
      report["object"] = plant.describe_object_kpis(
          sums.from.plant, sums.to.plant, interval.to - interval.from);
    } else {
      report = plant.describe_kpis(sums.from, sums.to);
    }
    report["from"] = format_time(interval.from);
    report["to"] = format_time(interval.to);
    if (model_version_ < kFirstCoverageModelVersion) return report;
    const auto restrict_kpis = [&](const plant::KpiCounters& from,
                                   const plant::KpiCounters& to,
                                   Duration duration, json& kpis) {
      if (duration == interval.to - interval.from) return;
      json restricted = plant.describe_object_kpis(from, to, duration);
      if (!object_) restricted["bottleneck"] = kpis["bottleneck"];
      restricted["covered_seconds"] = static_cast<double>(duration) / kSecond;
      kpis = std::move(restricted);
    };
    if (object_)
      restrict_kpis(sums.from.plant, sums.to.plant, sums.object_duration,
                    report["object"]);
    const plant::PlantDefinition& definition = plant.get_definition();
    // Includes the areas that have no objects at the end of `interval`.
    std::optional<plant::KpiReport> full_report;
    for (const auto& [area, duration] : sums.area_durations) {
      json& kpis = report["areas"][definition.areas.at(area)];
      if (kpis.is_null()) {
        if (!full_report)
          full_report = plant.derive_kpi_report(sums.from, sums.to);
        kpis = plant::convert_to_json(definition, full_report->areas[area]);
      }
      restrict_kpis(sums.from.areas[area], sums.to.areas[area], duration, kpis);
    }
    return report;
  }

  // `kind` and `time` describe the last sample.
  void continue_reading(SampleKind kind, Time time) {
    if (time == interval_.to) return send_report();
    if (kind == SampleKind::kBeforeSwitch) {
      return read_sample(time, SampleKind::kAfterSwitch);
    }
    const Time step_end_time =
        step_start_time_ +
        std::min(step_.value_or(kMaxTime), interval_.to - step_start_time_);
    const std::vector<Time> switch_times = list_switch_times(
        context_.service.get_genesis(),
        kind == SampleKind::kAfterSwitch ? time + 1 : time, step_end_time);
    if (switch_times.empty())
      return read_sample(step_end_time, SampleKind::kBoundary);
    read_sample(switch_times.front(), SampleKind::kBeforeSwitch);
  }

  void send_report() {
    context_.query_worker.respond_from_worker(
        responder_, [self = shared_from_this()] {
          json& body = self->body_;
          body["consistency"] = "committed";
          if (self->step_) body["steps"] = std::move(self->steps_);
          return create_json_response(body);
        });
  }

  ApiContext& context_;
  const Responder responder_;
  const std::optional<ObjectIndex> object_;
  const Interval interval_;
  const std::optional<Duration> step_;
  SampleSums interval_sums_;
  SampleSums step_sums_;
  Time step_start_time_ = 0;
  // Of the last sample.
  Time sample_time_ = interval_.from;
  ModelVersion model_version_ = 0;
  json body_;
  json steps_ = json::array();
};

absl::Status get_kpis(ApiContext& context, HttpRequest& request,
                      const Responder& responder) {
  const std::optional<std::string> name(request.find_query("object"));
  TWINWARP_ASSIGN_OR_RETURN(const auto step,
                            parse_duration_parameter(request, "step"));
  return confirm_interval(
      context, request, kDefaultKpiLength, responder,
      [&context, responder, name, step](Interval interval) {
        std::optional<ObjectIndex> object;
        if (name) {
          TWINWARP_ASSIGN_OR_RETURN(object,
                                    resolve_object(context, *name, interval));
        }
        const Duration length = interval.to - interval.from;
        if (step && *step <= (length - 1) / kMaxStepCount) {
          return absl::InvalidArgumentError(fmt::format(
              "step={} divides the interval of {} into more than {} steps",
              format_duration(*step), format_duration(length), kMaxStepCount));
        }
        std::make_shared<KpiReader>(context, responder, object, interval, step)
            ->start_reading();
        return absl::OkStatus();
      });
}

}  // namespace

void add_kpi_routes(ApiContext& context) {
  register_snapshot_function(
      context, "kpis",
      [](const PlantVersion& plant, const Snapshot& snapshot,
         std::string_view /*argument*/) {
        return plant::encode_kpi_totals(plant.count_kpis(snapshot));
      });
  register_snapshot_function(
      context, "object_kpis",
      [](const PlantVersion& plant, const Snapshot& snapshot,
         std::string_view argument) {
        const auto object = decode_record<ObjectIndex>(argument);
        return encode_record(object < plant.get_definition().objects.size()
                                 ? plant.count_object_kpis(snapshot, object)
                                 : plant::KpiCounters());
      });
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/kpis",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "step", "object"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_kpis)});
}

}  // namespace twinwarp

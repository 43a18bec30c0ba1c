#include "api/query/plant_query.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "api/api_context.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"
#include "http/request_parsing.h"
#include "plant/definition/names.h"

namespace twinwarp {
namespace {

constexpr Duration kMaxRetentionMargin = kMinute;
constexpr Duration kReservationRetryInterval = 200 * kMillisecond;
// The results of a query take at most about this much memory for each object.
constexpr std::size_t kResultBytesPerObject = 16;
// A smaller read is never refused for its memory.
constexpr std::size_t kUnreservedReadBytes = 64 << 10;

void query_committed(ApiContext& context,
                     std::shared_ptr<RequestControl> client, Time time,
                     PlantQuery query, Callback<PlantAnswer> done,
                     absl::StatusOr<Quota::Reservation> reservation) {
  if (!reservation.ok()) return done(reservation.status());
  // The interval (time, time + 1] selects the first segment after a switch.
  const Time end_time = query.reads_migrated_state ? time + 1 : time;
  const bool is_point_query = query.lps.size() == 1;
  // The replicas load it at the same time.
  load_plant_version(context, end_time, [](const auto& /*plant*/) {});
  context.service.query_history(
      {std::move(query.function), std::move(query.argument), time, end_time,
       std::move(query.lps), is_point_query, std::move(client)},
      [&context, reservation = *std::move(reservation), time, end_time,
       done = std::move(done)](absl::StatusOr<HistoryResult> lps) {
        if (!lps.ok()) return done(lps.status());
        PlantAnswer answer{.time = time, .reservation = reservation};
        for (std::vector<std::string>& segments : *lps) {
          answer.results.push_back(std::move(segments.at(0)));
        }
        complete_answer(context, end_time, std::move(answer), done);
      });
}

// A speculative read of a committed time is answered from history.
void query_speculative(ApiContext& context,
                       std::shared_ptr<RequestControl> client, Time time,
                       PlantQuery query, Callback<PlantAnswer> done) {
  const Time commit_point = context.service.get_statistics().commit_point;
  if (time <= commit_point) {
    return query_plant(
        context, std::move(client), {.time = time}, std::move(query),
        [commit_point, done](absl::StatusOr<PlantAnswer> answer) {
          if (answer.ok()) answer->commit_point = commit_point;
          done(std::move(answer));
        });
  }
  if (!context.query_forecast) {
    return done(absl::UnavailableError("this node has no forecast"));
  }
  context.query_forecast(time, query, std::move(done));
}

// Results such as orders are not bounded by the number of objects. Replaces the
// reservation of `answer` with one for its size if that is far larger.
absl::Status reserve_answer_memory(ApiContext& context, PlantAnswer& answer) {
  constexpr std::size_t kMinExcessBytes = 256 << 10;
  // The results, their decoded copy, and the text of the response.
  constexpr std::size_t kBytesPerResultByte = 4;
  std::size_t bytes = 0;
  for (const std::string& result : answer.results) bytes += result.size();
  if (bytes < kMinExcessBytes + answer.plant->get_definition().objects.size() *
                                    kResultBytesPerObject)
    return absl::OkStatus();
  answer.reservation.reset();
  TWINWARP_ASSIGN_OR_RETURN(answer.reservation,
                            context.service.get_query_service().reserve_memory(
                                bytes * kBytesPerResultByte));
  return absl::OkStatus();
}

absl::Status create_unknown_area_error(std::string_view name) {
  return absl::InvalidArgumentError(
      fmt::format("area={} is not an area of the plant", quote_text(name)));
}

}  // namespace

const PlantVersion& get_plant_version(const ApiContext& context,
                                      VersionIndex version) {
  const pb::Genesis& genesis = context.service.get_genesis();
  return context.service.get_models()
      .get_model(get_switch(genesis, version).revision_id())
      ->get_plant_version(get_model_version(genesis, version));
}

void load_plant_version(const ApiContext& context, Time time,
                        Callback<SharedPlantVersion> done) {
  const pb::Genesis& genesis = context.service.get_genesis();
  context.service.get_models().load_model(
      find_revision_id(genesis, time),
      [model_version = get_model_version(genesis, find_version(genesis, time)),
       done = std::move(done)](const absl::StatusOr<SharedModel>& model) {
        if (!model.ok()) return done(model.status());
        done((*model)->plant_versions.at(model_version - 1));
      });
}

void complete_answer(const ApiContext& context, Time time, PlantAnswer answer,
                     Callback<PlantAnswer> done) {
  load_plant_version(context, time,
                     [answer = std::move(answer), done = std::move(done)](
                         absl::StatusOr<SharedPlantVersion> plant) mutable {
                       if (!plant.ok()) return done(plant.status());
                       answer.plant = *std::move(plant);
                       done(std::move(answer));
                     });
}

void register_snapshot_function(ApiContext& context, const std::string& name,
                                const SnapshotFunction& function,
                                const SnapshotOptions& options) {
  context.snapshot_functions[name] = function;
  const auto map_state = [&context, function](const LpState& state,
                                              const MapArguments& arguments) {
    return function(get_plant_version(context, arguments.version),
                    state.snapshot, arguments.argument);
  };
  const StateSelection selection = {.has_reading_digest =
                                        options.has_reading_digest};
  const auto create_mapper = [&context, selection,
                              map_state](MapArguments arguments) {
    // The two times differ only with PlantQuery::reads_migrated_state.
    if (has_exact_switch(context.service.get_genesis(), arguments.version))
      arguments.to = arguments.from;
    return create_state_mapper(selection, map_state, arguments);
  };
  context.service.register_history_function(
      name, {create_mapper, options.merge_results});
}

std::string select_greatest_result(std::span<const std::string> results) {
  return std::ranges::max(results);
}

PlantQuery create_object_query(const ApiContext& context, std::string function,
                               ObjectIndex object) {
  return {std::move(function),
          encode_record(object),
          {context.service.get_model().object_lps[object]}};
}

absl::StatusOr<TimeSelection> parse_time_selection(const HttpRequest& request) {
  TimeSelection selection;
  TWINWARP_ASSIGN_OR_RETURN(selection.time,
                            parse_time_parameter(request, "at"));
  const auto consistency =
      request.find_query("consistency").value_or("committed");
  selection.is_speculative = consistency == "speculative";
  if (selection.is_speculative || consistency == "committed") return selection;
  return absl::InvalidArgumentError(
      fmt::format(R"(consistency={} must be "committed" or "speculative")",
                  quote_text(consistency)));
}

nlohmann::json describe_consistency(const PlantAnswer& answer) {
  nlohmann::json label = {
      {"consistency", answer.commit_point ? "speculative" : "committed"},
      {"time", format_time(answer.time)}};
  if (answer.commit_point) {
    label["commit_point"] = format_time(*answer.commit_point);
  }
  return label;
}

void confirm_time(ApiContext& context, std::optional<Time> time,
                  std::string_view field, Callback<Time> done) {
  if (!time) return context.service.get_commit_point(std::move(done));
  const Time start_time = context.service.get_genesis().start_time();
  if (*time < start_time) {
    return done(absl::OutOfRangeError(
        fmt::format("{}={} is before start_time={}", field, format_time(*time),
                    format_time(start_time))));
  }
  if (*time <= context.service.get_statistics().commit_point) {
    return done(*time);
  }
  context.service.get_commit_point(
      [time = *time, field = std::string(field),
       done = std::move(done)](const absl::StatusOr<Time>& commit_point) {
        if (!commit_point.ok()) return done(commit_point);
        if (time <= *commit_point) return done(time);
        done(absl::FailedPreconditionError(
            fmt::format("{}={} is after commit_point={}", field,
                        format_time(time), format_time(*commit_point))));
      });
}

void query_plant(ApiContext& context, std::shared_ptr<RequestControl> client,
                 const TimeSelection& selection, PlantQuery query,
                 Callback<PlantAnswer> done) {
  if (selection.is_speculative) {
    const absl::StatusOr<Time> time =
        selection.time ? *selection.time : context.service.get_cluster_time();
    if (!time.ok()) return done(time.status());
    return query_speculative(context, std::move(client), *time,
                             std::move(query), std::move(done));
  }
  confirm_time(
      context, selection.time, "at",
      [&context, client = std::move(client), query = std::move(query),
       done = std::move(done)](const absl::StatusOr<Time>& time) mutable {
        if (!time.ok()) return done(time.status());
        const std::size_t object_count =
            query.lps.size() == 1 || query.is_memory_reserved
                ? 0
                : context.service.get_model().object_lps.size();
        reserve_query_memory(
            context, object_count * kResultBytesPerObject,
            std::bind_front(query_committed, std::ref(context),
                            std::move(client), *time, std::move(query),
                            std::move(done)));
      });
}

void reserve_query_memory(ApiContext& context, std::size_t bytes,
                          Callback<Quota::Reservation> done, Duration timeout) {
  auto reservation = context.service.get_query_service().reserve_memory(bytes);
  if (reservation.ok() || timeout <= 0) return done(std::move(reservation));
  context.workers.run_after(
      kReservationRetryInterval,
      std::bind_front(reserve_query_memory, std::ref(context), bytes,
                      std::move(done), timeout - kReservationRetryInterval));
}

bool reserve_read_memory(ApiContext& context, const Responder& responder,
                         std::size_t bytes, Quota::Reservation& reservation) {
  reservation.reset();
  if (bytes <= kUnreservedReadBytes) return true;
  responder.on_result<Quota::Reservation>([&](Quota::Reservation granted) {
    reservation = std::move(granted);
  })(context.service.get_query_service().reserve_point_memory(bytes));
  return reservation != nullptr;
}

void write_query_metrics(ApiContext& context, MetricWriter& writer) {
  QueryService& queries = context.service.get_query_service();
  for (const auto& [name, scheduler] :
       {std::pair("point", &queries.get_point_scheduler()),
        std::pair("plant", &queries.get_plant_scheduler())}) {
    const MetricLabels labels = {{"class", name}};
    writer.add_gauge("queued_queries",
                     "Queries that have segments to read on this node.",
                     scheduler->get_job_count(), labels);
    writer.add_counter(
        "query_seconds_total",
        "Time that counted against the share of the work class.",
        static_cast<double>(scheduler->get_charged_duration()) / kSecond,
        labels);
  }
}

void add_reduction_route(
    ApiContext& context, const std::string& name,
    const SnapshotFunction& function,
    const std::function<nlohmann::json(const PlantAnswer& answer)>& reduce,
    ReductionParameters parameters, const SnapshotOptions& options) {
  const auto render = [reduce](const PlantAnswer& answer) {
    nlohmann::json body = reduce(answer);
    body.update(describe_consistency(answer));
    return create_json_response(body);
  };
  add_whole_plant_route(context, name, function, render, std::move(parameters),
                        options);
}

void add_whole_plant_route(
    ApiContext& context, const std::string& name,
    const SnapshotFunction& function,
    const std::function<HttpResponse(const PlantAnswer& answer)>& render,
    ReductionParameters parameters, const SnapshotOptions& options) {
  parameters.names.insert(parameters.names.begin(), {"at", "consistency"});
  register_snapshot_function(context, name, function, options);
  const auto send_answer = [&context, render](
                               const Responder& responder,
                               std::optional<plant::AreaIndex> area,
                               PlantAnswer answer) {
    // A later revision that adds the area must not change a committed answer.
    if (area && !answer.commit_point &&
        *area >= answer.plant->get_definition().areas.size()) {
      return responder.send_error(
          create_unknown_area_error(context.get_plant()->areas[*area]));
    }
    if (const absl::Status status = reserve_answer_memory(context, answer);
        !status.ok())
      return responder.send_error(status);
    context.query_worker.respond_from_worker(
        responder,
        [answer = std::move(answer), render] { return render(answer); });
  };
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/" + name,
       .role = Role::kRead,
       .query_parameters = std::move(parameters.names),
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = [&context, name, send_answer,
                   parse_argument = std::move(parameters.parse_argument)](
                      HttpRequest& request, const Responder& responder) {
         TWINWARP_ASSIGN_OR_RETURN(const TimeSelection selection,
                                   parse_time_selection(request));
         TWINWARP_ASSIGN_OR_RETURN(std::string argument,
                                   parse_argument(request));
         TWINWARP_ASSIGN_OR_RETURN(const auto area,
                                   parse_area(context, request));
         query_plant(context, responder.get_client(), selection,
                     {name, std::move(argument)},
                     responder.on_result<PlantAnswer>(
                         std::bind_front(send_answer, responder, area)));
         return absl::OkStatus();
       }});
}

Time get_history_start(const ApiContext& context) {
  const pb::Genesis& genesis = context.service.get_genesis();
  const Duration retention = genesis.settings().retention();
  const Time start_time =
      std::max(genesis.start_time(), genesis.settings().retention_floor());
  const Time commit_point = context.service.get_statistics().commit_point;
  if (retention == 0 || commit_point < start_time) return start_time;
  // The floor skips a downtime at once, so the margin applies to commit_point.
  return std::max(
      start_time,
      get_retention_floor(
          genesis.settings(),
          commit_point + std::min(retention / 4, kMaxRetentionMargin)));
}

absl::Status confirm_interval(
    ApiContext& context, const HttpRequest& request, Duration default_length,
    const Responder& responder,
    std::function<absl::Status(Interval)> on_success) {
  TWINWARP_ASSIGN_OR_RETURN(const auto from,
                            parse_time_parameter(request, "from"));
  TWINWARP_ASSIGN_OR_RETURN(auto to, parse_time_parameter(request, "to"));
  if (from && to && *from > *to) {
    return absl::InvalidArgumentError(fmt::format(
        "from={} is after to={}", format_time(*from), format_time(*to)));
  }
  const Time start_time = context.service.get_genesis().start_time();
  confirm_time(
      context, to, "to",
      responder.on_result<Time>([=, &context](Time end_time) {
        if (from > end_time) {
          return responder.send_error(absl::FailedPreconditionError(
              fmt::format("from={} is after commit_point={}",
                          format_time(*from), format_time(end_time))));
        }
        const Time default_from =
            default_length == kMaxTime
                ? start_time
                : std::clamp(get_history_start(context),
                             end_time - default_length, end_time);
        const absl::Status status = on_success(
            {std::max(from.value_or(default_from), start_time), end_time});
        if (!status.ok()) responder.send_error(status);
      }));
  return absl::OkStatus();
}

absl::StatusOr<bool> parse_full_detail(const HttpRequest& request) {
  const auto detail = request.find_query("detail");
  if (!detail || *detail == "full") return detail.has_value();
  return absl::InvalidArgumentError(
      fmt::format(R"(detail={} must be "full")", quote_text(*detail)));
}

absl::StatusOr<std::optional<plant::AreaIndex>> parse_area(
    const ApiContext& context, const HttpRequest& request) {
  const auto name = request.find_query("area");
  if (!name) return std::nullopt;
  if (const auto area =
          plant::find_name<plant::AreaIndex>(context.get_plant()->areas, *name))
    return area;
  return create_unknown_area_error(*name);
}

absl::StatusOr<ObjectIndex> resolve_object(const ApiContext& context,
                                           std::string_view name,
                                           Interval interval) {
  const auto plant = context.get_plant();
  for (std::uint32_t end = plant->find_revision(interval.to) + 1;
       end > plant->find_revision(interval.from); --end) {
    if (const auto object = plant->find_object(name, end - 1)) return *object;
  }
  return create_unknown_name_error(context, "object", name);
}

absl::Status create_unknown_name_error(const ApiContext& context,
                                       std::string_view field,
                                       std::string_view name) {
  return absl::NotFoundError(
      fmt::format("{}={} is not in the plant{}", field, quote_text(name),
                  context.get_plant()->revision > 0 ? " at that time" : ""));
}

Time get_live_time(const ApiContext& context) {
  const Time commit_point = context.service.get_statistics().commit_point;
  return commit_point == kMinTime ? kMaxTime : commit_point + 1;
}

}  // namespace twinwarp

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "absl/strings/str_split.h"
#include "api/access/area_limit.h"
#include "api/ingest/heartbeat_table.h"
#include "api/ingest/series_claims.h"
#include "api/request_guard.h"
#include "api/routes.h"
#include "formats/inflate.h"
#include "formats/line_protocol/line_protocol_decoder.h"
#include "formats/series/influx_series.h"
#include "http/request_parsing.h"
#include "ingest/sequence_assigner.h"
#include "plant/definition/sensors.h"

// The write endpoint of InfluxDB v2. Telegraf resends a batch in halves after
// 413, repeats it after 401, 403, 429 or 5xx, and drops it after any other 4xx.
namespace twinwarp {
namespace {

// What the requests to one node share.
struct WriteEndpoint {
  explicit WriteEndpoint(const TagMap& map) : tag_map(map) {}

  void log_context_warnings() {
    for (const std::string& warning : context_monitor.take_warnings())
      spdlog::warn("line protocol: {}", warning);
  }

  const TagMap& tag_map;
  // Those that the cluster has confirmed.
  SeriesBindings bindings;
  ContextMonitor context_monitor;
  // The others are only for the protocol thread.
  IgnoredCounts ignored;
  HeartbeatTable heartbeats;
  std::shared_ptr<KnownLines> known_lines;
  std::weak_ptr<const plant::PlantDefinition> known_lines_plant;
};

struct WriteOptions {
  std::chrono::steady_clock::time_point header_time;
  SharedToken token;
  std::string source;
  std::optional<Duration> max_disorder;
  bool is_compressed = false;
  bool resends_late_states = false;
  // The sensors for which the cluster has not decided among several series.
  std::vector<SeriesBinding> contested_bindings;
  LineProtocolOptions format;
};

struct ParsedWrite {
  IngestRequest request;
  IgnoredCounts ignored;
  std::vector<SeriesBinding> unconfirmed_bindings;
};

absl::StatusOr<FieldOptions> parse_field_options(const HttpRequest& request) {
  FieldOptions fields{
      .quality = std::string(request.find_query("quality_field").value_or("")),
      .ignored = absl::StrSplit(
          std::string(request.find_query("ignore_fields").value_or("")), ',',
          absl::SkipEmpty())};
  if (const auto codes = request.find_query("quality_codes")) {
    TWINWARP_ASSIGN_OR_RETURN(fields.quality_codes,
                              QualityCodes::parse_text(*codes));
  }
  return fields;
}

absl::StatusOr<WriteOptions> parse_options(const HttpRequest& request) {
  const std::map<std::string_view, Duration> precisions = {
      {"ns", 1}, {"us", kMicrosecond}, {"ms", kMillisecond}, {"s", kSecond}};
  const std::string_view name = request.find_query("precision").value_or("ns");
  if (!precisions.contains(name)) {
    return absl::InvalidArgumentError(
        fmt::format("precision={} must be ns, us, ms or s", quote_text(name)));
  }
  const std::string_view encoding =
      request.find_header("content-encoding").value_or("identity");
  if (encoding != "identity" && encoding != "gzip") {
    return absl::InvalidArgumentError(fmt::format(
        "Content-Encoding={} must be gzip or identity", quote_text(encoding)));
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::optional<Duration> max_disorder,
                            parse_duration_parameter(request, "max_disorder"));
  TWINWARP_ASSIGN_OR_RETURN(const bool resends_late_states,
                            parse_boolean_parameter(request, "resend_late",
                                                    max_disorder.has_value()));
  TWINWARP_ASSIGN_OR_RETURN(FieldOptions fields, parse_field_options(request));
  std::string key_prefix;
  for (const char* name : {"quality_field", "quality_codes", "ignore_fields"}) {
    const std::string_view text = request.find_query(name).value_or("");
    key_prefix += fmt::format("{}:{}", text.size(), text);
  }
  return WriteOptions{
      .source = std::string(request.find_query("source").value_or("")),
      .max_disorder = max_disorder,
      .is_compressed = encoding == "gzip",
      .resends_late_states = resends_late_states,
      .format = {.precision = precisions.at(name),
                 .fields = std::move(fields),
                 .max_item_count = kMaxReadingsPerRequest,
                 .key_prefix = std::move(key_prefix)}};
}

// Telegraf takes timestamps only from good values, so a node that has been bad
// since its start has Go's zero time. Such a reading gets `time`, or that of
// the sensor's next line if that is earlier.
void replace_zero_times(std::vector<ReadingBatch::Entry>& entries, Time time) {
  std::map<SensorIndex, Reading*> undated;
  for (ReadingBatch::Entry& entry : entries) {
    Reading& reading = entry.reading;
    if (reading.time < 0 && reading.value == Value::from_bad_quality()) {
      reading.time = time;
      undated[reading.sensor] = &reading;
    } else if (const auto earlier = undated.extract(reading.sensor)) {
      earlier.mapped()->time = std::min(time, reading.time);
    }
  }
}

IngestRequest create_ingest_request(const plant::PlantDefinition& plant,
                                    DecodedLines lines,
                                    const WriteOptions& options) {
  IngestRequest request{
      .source = options.source,
      // Telegraf gives a change of quality the timestamp of the last value.
      .resend_options = {.resends_late_states = options.resends_late_states,
                         .resends_quality_changes = true,
                         .is_ordered_by_arrival = true},
      .precision = options.format.precision};
  replace_zero_times(lines.batch.entries,
                     std::min(lines.heartbeat_time.value_or(kMaxTime),
                              options.format.arrival_time) -
                         options.max_disorder.value_or(0));
  std::ranges::stable_sort(
      lines.batch.entries, {}, [](const ReadingBatch::Entry& entry) {
        return std::pair(entry.reading.time, entry.reading.sensor);
      });
  for (const ReadingBatch::Entry& entry : lines.batch.entries) {
    request.readings.push_back(entry.reading);
    request.indexes.push_back(entry.index);
  }
  assign_occurrence_indexes(request.readings, [&](SensorIndex sensor) {
    if (sensor >= plant.sensors.size()) return false;
    const plant::SensorKind kind = plant.sensors[sensor].kind;
    return plant::is_gate(kind) || kind == plant::SensorKind::kVerdict;
  });
  for (ReadingBatch::Refusal& refusal : lines.batch.refusals) {
    request.refusals.push_back({refusal.index,
                                refusal.is_unknown_sensor
                                    ? RefusalCode::kUnknownSensor
                                    : RefusalCode::kInvalid,
                                std::move(refusal.message)});
  }
  if (lines.heartbeat_time >= 0) request.heartbeat_time = lines.heartbeat_time;
  // Without a time in the body, the watermark would follow this node's clock
  // and pass readings that the sender still buffers.
  if (!request.readings.empty() || request.heartbeat_time) {
    request.max_disorder = options.max_disorder;
  }
  return request;
}

absl::StatusOr<ParsedWrite> parse_write_request(
    const std::shared_ptr<const plant::PlantDefinition>& plant,
    WriteEndpoint& endpoint, const WriteOptions& options, std::string body) {
  if (options.is_compressed) {
    TWINWARP_ASSIGN_OR_RETURN(body, inflate_bytes(body, kMaxIngestBodyBytes));
  }
  SeriesBindings bindings(&endpoint.bindings);
  for (const SeriesBinding& binding : options.contested_bindings)
    bindings.bind_series(binding);
  // Stored claims have this offset.
  const std::uint64_t scope =
      std::hash<std::string_view>()("") + endpoint.tag_map.get_hash();
  const SeriesResolver resolver(
      *plant, endpoint.tag_map, bindings,
      {.binding_scope = scope,
       .binding_suffix = format_ignored_keys(options.format.fields.ignored),
       .is_same_series = is_same_influx_series});
  TWINWARP_ASSIGN_OR_RETURN(
      DecodedLines lines, decode_line_protocol(body, resolver, options.format));
  endpoint.log_context_warnings();
  ParsedWrite parsed{.ignored = lines.batch.ignored,
                     .unconfirmed_bindings = bindings.list_own_bindings()};
  if (parsed.unconfirmed_bindings.empty())
    options.format.known_lines->add_lines(std::move(lines.new_lines));
  std::erase_if(parsed.unconfirmed_bindings, [&](const SeriesBinding& binding) {
    const auto sensor = plant::find_sensor(*plant, binding.sensor);
    return binding.tag == kContestedTag ||
           (sensor && !may_write_sensor(options.token, *plant, *sensor));
  });
  parsed.request = create_ingest_request(*plant, std::move(lines), options);
  apply_area_limit(options.token, *plant, parsed.request);
  parsed.request.plant = plant;
  parsed.request.header_time = options.header_time;
  parsed.request.has_ignored_values = parsed.ignored.get_total_count() > 0;
  return parsed;
}

// Adds the top-level fields "code" and "message", which InfluxDB clients log.
HttpResponse add_influx_error(HttpResponse response, std::string_view code,
                              std::string_view message) {
  response.body.insert(1, fmt::format(R"("code":"{}","message":{},)", code,
                                      serialize_json(message)));
  return response;
}

HttpResponse create_write_error(const absl::Status& error) {
  const std::string message(error.message());
  if (absl::IsResourceExhausted(error)) {
    return add_influx_error(create_error_response(413, "too_large", message),
                            "request too large", message);
  }
  return add_influx_error(
      create_error_response(error),
      absl::IsInvalidArgument(error) ? "invalid" : "unavailable", message);
}

HttpResponse create_write_response(const IngestOutcome& outcome,
                                   std::uint64_t ignored_count) {
  HttpResponse response{.status = 204};
  if (!outcome.refusals.empty()) {
    const Refusal& first = outcome.refusals.front();
    const std::string resent_text =
        outcome.resends.empty()
            ? ""
            : fmt::format("; {} late states are stored at a later time",
                          outcome.resends.size());
    response = add_influx_error(
        create_ingest_response(outcome), "unprocessable entity",
        fmt::format("partial write: {} readings are stored and {} are refused; "
                    "line {}: {}: {}{}",
                    outcome.accepted_count + outcome.duplicate_count,
                    outcome.refusals.size(), first.index + 1,
                    get_refusal_name(first.code), first.message, resent_text));
  }
  response.headers.emplace_back("Twinwarp-Ignored",
                                std::to_string(ignored_count));
  return response;
}

void submit_write(ApiContext& context, WriteEndpoint& endpoint,
                  const WriteOptions& options, ParsedWrite parsed,
                  const Responder& responder) {
  endpoint.ignored.add_counts(parsed.ignored);
  parsed.request.identity = endpoint.heartbeats.record_request(
      options.source, parsed.request.heartbeat_time,
      options.format.arrival_time);
  parsed.request.is_abandoned = responder.get_client()->is_cancelled;
  context.admission.submit_request(
      std::move(parsed.request),
      [&context, responder, ignored_count = parsed.ignored.get_total_count()](
          absl::StatusOr<IngestOutcome> result) {
        if (!result.ok()) {
          return responder.send_response(create_write_error(result.status()));
        }
        // An InfluxDB client repeats a request only after a server error.
        if (!result->archive_status.ok()) {
          return responder.send_response(
              create_write_error(absl::UnavailableError(
                  "some late readings are not archived: " +
                  std::string(result->archive_status.message()))));
        }
        if (result->refusals.empty()) {
          return responder.send_response(
              create_write_response(*result, ignored_count));
        }
        context.ingest_workers.respond_from_worker(
            responder, [outcome = *std::move(result), ignored_count] {
              return create_write_response(outcome, ignored_count);
            });
      });
}

// Lines without a timestamp, and changes of quality, are ordered by their
// arrival. A request that the sender may have repeated elsewhere is refused.
absl::StatusOr<Time> get_arrival_time(const TwinService& service) {
  TWINWARP_RETURN_IF_ERROR(
      check_request_age(service, service.get_max_request_age()));
  return service.get_cluster_time();
}

// Parses `body` again if the cluster gives a sensor to another series.
void start_write(ApiContext& context,
                 const std::shared_ptr<WriteEndpoint>& endpoint,
                 WriteOptions options,
                 const std::shared_ptr<const std::string>& body,
                 const Responder& responder) {
  const auto plant = context.get_plant();
  if (endpoint->known_lines_plant.lock() != plant ||
      endpoint->known_lines->is_outdated()) {
    endpoint->known_lines = std::make_shared<KnownLines>();
    endpoint->known_lines_plant = plant;
  }
  options.format.known_lines = endpoint->known_lines;
  context.ingest_workers.run_task(
      [plant, endpoint, options, body] {
        return parse_write_request(plant, *endpoint, options, *body);
      },
      [=, &context](absl::StatusOr<ParsedWrite> parsed) {
        if (!parsed.ok()) {
          return responder.send_response(create_write_error(parsed.status()));
        }
        if (parsed->unconfirmed_bindings.empty()) {
          return submit_write(context, *endpoint, options, *std::move(parsed),
                              responder);
        }
        const Time deadline = options.format.arrival_time + kMaxRequestAge;
        const auto pending = std::make_shared<ParsedWrite>(*std::move(parsed));
        confirm_bindings(
            context.service, pending->unconfirmed_bindings,
            options.contested_bindings, endpoint->bindings,
            {plant, endpoint->context_monitor},
            [=, &context](
                const absl::StatusOr<std::vector<SeriesBinding>>& contested) {
              endpoint->log_context_warnings();
              absl::Status status = contested.status();
              if (context.service.get_cluster_time().value_or(kMaxTime) >
                  deadline) {
                status.Update(
                    absl::UnavailableError("the control nodes took too long to "
                                           "record the new series"));
              }
              if (!status.ok()) {
                return responder.send_response(create_write_error(status));
              }
              const auto is_owner = [&](const SeriesBinding& binding) {
                return endpoint->bindings.bind_series(binding) == binding.tag;
              };
              if (contested->empty() &&
                  std::ranges::all_of(pending->unconfirmed_bindings,
                                      is_owner)) {
                return submit_write(context, *endpoint, options,
                                    std::move(*pending), responder);
              }
              WriteOptions next_options = options;
              next_options.contested_bindings = *contested;
              start_write(context, endpoint, next_options, body, responder);
            });
      });
}

absl::Status post_write(ApiContext& context,
                        const std::shared_ptr<WriteEndpoint>& endpoint,
                        HttpRequest& request, const Responder& responder) {
  absl::StatusOr<WriteOptions> options = parse_options(request);
  const absl::StatusOr<Time> now = get_arrival_time(context.service);
  if (!options.ok() || !now.ok()) {
    responder.send_response(
        create_write_error(options.ok() ? now.status() : options.status()));
    return absl::OkStatus();
  }
  options->token = request.token;
  options->header_time = request.header_time;
  options->format.context_monitor = &endpoint->context_monitor;
  options->format.arrival_time = *now;
  start_write(context, endpoint, *options,
              std::make_shared<std::string>(std::move(request.body)),
              responder);
  return absl::OkStatus();
}

}  // namespace

void add_influx_routes(ApiContext& context, const TagMap& tag_map) {
  const auto endpoint = std::make_shared<WriteEndpoint>(tag_map);
  context.router.add_route(
      {.method = "POST",
       .pattern = "/api/v2/write",
       .role = Role::kIngest,
       .query_parameters = {"org", "orgID", "bucket", "precision", "source",
                            "max_disorder", "resend_late", "quality_field",
                            "quality_codes", "ignore_fields"},
       .max_body_bytes = kMaxIngestBodyBytes,
       .confirmation = Confirmation::kNone,
       .allows_late_execution = true,
       .audit = Audit::kNone,
       .handler = [&context, endpoint](HttpRequest& request,
                                       const Responder& responder) {
         return post_write(context, endpoint, request, responder);
       }});
  context.metric_sources.emplace_back([endpoint](MetricWriter& writer) {
    writer.add_gauge(
        "varying_tags",
        "Tags of line protocol that have differed between the values of one "
        "sensor; the node's log names them.",
        static_cast<double>(endpoint->context_monitor.get_warning_count()));
    for (const auto& [rule, count] : endpoint->ignored.get_counts_by_rule()) {
      writer.add_counter(
          "ignored_fields_total",
          "Fields and tags of line protocol that a rule ignored.",
          static_cast<double>(count), {{"rule", rule}});
    }
  });
}

}  // namespace twinwarp

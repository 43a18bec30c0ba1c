#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "base/compression.h"
#include "client/reading_json.h"
#include "http/request_parsing.h"
#include "model/revision/plant_source.h"

// The descriptions of a revision of the plant. They are streamed, since
// for 750,000 objects a few whole documents would exceed the memory budget.
namespace twinwarp {
namespace {

constexpr std::size_t kChunkBytes = 256 << 10;

// Returns the next chunk of one response, or "" at its end.
using ChunkGenerator = std::function<std::string()>;

// Generates an object that starts with `prefix` and ends with an array, which
// has append_entry(index, text) for each of `indexes`.
template <typename Function>
ChunkGenerator generate_document(std::string prefix,
                                 std::vector<std::uint32_t> indexes,
                                 Function append_entry) {
  return [prefix = std::move(prefix) + '[', indexes = std::move(indexes),
          append_entry, position = std::size_t{0}]() mutable {
    std::string chunk = std::exchange(prefix, {});
    for (; position < indexes.size() && chunk.size() < kChunkBytes;
         ++position) {
      if (position > 0) chunk += ',';
      append_entry(indexes[position], chunk);
    }
    if (position == indexes.size() && !chunk.empty()) chunk += "]}\n";
    return chunk;
  };
}

template <typename Entries, typename Predicate>
std::vector<std::uint32_t> list_indexes(const Entries& entries,
                                        Predicate is_listed) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < entries.size(); ++index) {
    if (std::invoke(is_listed, entries[index])) indexes.push_back(index);
  }
  return indexes;
}

std::size_t find_position(const std::vector<std::uint32_t>& indexes,
                          std::uint32_t index) {
  return std::ranges::lower_bound(indexes, index) - indexes.begin();
}

std::string format_revision_field(const plant::PlantDefinition& plant) {
  return plant.revision == 0 ? ""
                             : fmt::format(R"("revision":{},)", plant.revision);
}

// `unit_plant` is any revision of `plant`.
void append_sensor(const plant::PlantDefinition& plant,
                   const plant::PlantDefinition& unit_plant, SensorIndex index,
                   std::string& text) {
  const plant::SensorDefinition& sensor = plant.sensors[index];
  const plant::ObjectDefinition& object = plant.objects[sensor.object];
  text += R"({"name":)";
  append_json_string(text, sensor.name);
  text += R"(,"object":)";
  append_json_string(text, object.name);
  text += fmt::format(R"(,"kind":"{}","lp":{},"index":{})",
                      plant::get_kind_name(sensor.kind), object.lp, index);
  if (index < unit_plant.sensors.size() &&
      !unit_plant.sensors[index].is_removed &&
      !unit_plant.sensors[index].unit.empty()) {
    text += R"(,"unit":)";
    append_json_string(text, unit_plant.sensors[index].unit);
  }
  if (sensor.mode != plant::SignalMode::kAutomatic) {
    text += sensor.mode == plant::SignalMode::kLevel ? R"(,"mode":"level")"
                                                     : R"(,"mode":"event")";
  }
  if (sensor.min) text += fmt::format(R"(,"min":{})", *sensor.min);
  if (sensor.max) text += fmt::format(R"(,"max":{})", *sensor.max);
  const auto former_names = plant.sensor_history.list_former_names(index);
  if (!former_names.empty()) {
    text += R"(,"former_names":[)";
    for (const auto& [name, revision] : former_names) {
      text += R"({"name":)";
      append_json_string(text, name);
      text += fmt::format(R"(,"last_revision":{}}},)", revision);
    }
    text.back() = ']';
  }
  text += '}';
}

ChunkGenerator generate_sensors(const plant::PlantDefinition& plant) {
  return generate_document(
      "{" + format_revision_field(plant) + R"("sensors":)",
      list_indexes(plant.sensors,
                   std::not_fn(&plant::SensorDefinition::is_removed)),
      std::bind_front(append_sensor, std::cref(plant), std::cref(plant)));
}

void send_object_sensors(const ApiContext& context, const std::string& name,
                         const Responder& responder,
                         const SharedPlantVersion& version,
                         const SharedPlantVersion& unit_version) {
  const plant::PlantDefinition& plant = version->get_definition();
  const std::optional<ObjectIndex> object = plant.find_object(name);
  if (!object)
    return responder.send_error(
        create_unknown_name_error(context, "object", name));
  const auto& sensors = plant.objects[*object].sensors;
  const ChunkGenerator generator = generate_document(
      R"({"sensors":)", {sensors.begin(), sensors.end()},
      std::bind_front(append_sensor, std::cref(plant),
                      std::cref(unit_version->get_definition())));
  HttpResponse response;
  for (std::string chunk; !(chunk = generator()).empty();) {
    response.body += chunk;
  }
  responder.send_response(std::move(response));
}

// Its indexes count only the objects and areas of the plant file.
ChunkGenerator generate_layout(const plant::PlantDefinition& plant) {
  const auto objects =
      list_indexes(plant.objects, &plant::ObjectDefinition::is_declared);
  const auto areas =
      list_indexes(plant.area_profiles, &plant::AreaProfile::has_objects);
  const auto append_object = [&plant, objects, areas](ObjectIndex index,
                                                      std::string& text) {
    const plant::ObjectDefinition& object = plant.objects[index];
    text += R"({"name":)";
    append_json_string(text, object.name);
    text += fmt::format(R"(,"type":"{}","area":{},"x":{},"y":{},"next":[)",
                        plant::get_type_name(object.type),
                        find_position(areas, object.area), object.x, object.y);
    for (const plant::Link& link : object.outputs) {
      if (&link != object.outputs.data()) text += ',';
      text += std::to_string(find_position(objects, link.peer));
    }
    text += "]}";
  };
  nlohmann::json area_names = nlohmann::json::array();
  for (const plant::AreaIndex area : areas)
    area_names.push_back(plant.areas[area]);
  return generate_document(
      fmt::format(R"({{{}"areas":{},"variants":{},"colors":{},"objects":)",
                  format_revision_field(plant), serialize_json(area_names),
                  serialize_json(plant.variants), serialize_json(plant.colors)),
      objects, append_object);
}

using CompressedDocument = std::shared_ptr<const std::string>;

ChunkGenerator decompress_document(const CompressedDocument& compressed) {
  return [compressed,
          decoder =
              std::shared_ptr<ZSTD_DCtx>(ZSTD_createDCtx(), ZSTD_freeDCtx),
          input =
              ZSTD_inBuffer{compressed->data(), compressed->size()}]() mutable {
    std::string chunk(kChunkBytes, '\0');
    ZSTD_outBuffer output = {chunk.data(), chunk.size()};
    TWINWARP_CHECK(
        !ZSTD_isError(ZSTD_decompressStream(decoder.get(), &output, &input)));
    chunk.resize(output.pos);
    return chunk;
  };
}

using GeneratorFactory = ChunkGenerator (*)(const plant::PlantDefinition&);

// Returns what compress_bytes would, without holding the whole document.
std::string compress_document(const plant::PlantDefinition& plant,
                              GeneratorFactory create_generator) {
  std::size_t size = 0;
  ChunkGenerator generator = create_generator(plant);
  for (std::string chunk; !(chunk = generator()).empty();) size += chunk.size();
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> encoder(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(encoder.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_setPledgedSrcSize(encoder.get(), size);
  std::string compressed;
  std::string buffer(ZSTD_CStreamOutSize(), '\0');
  generator = create_generator(plant);
  for (bool is_last = false; !is_last;) {
    const std::string chunk = generator();
    is_last = chunk.empty();
    ZSTD_inBuffer input = {chunk.data(), chunk.size()};
    std::size_t unflushed_size = 0;
    do {
      ZSTD_outBuffer output = {buffer.data(), buffer.size()};
      unflushed_size = ZSTD_compressStream2(
          encoder.get(), &output, &input, is_last ? ZSTD_e_end : ZSTD_e_flush);
      TWINWARP_CHECK(!ZSTD_isError(unflushed_size));
      compressed.append(buffer, 0, output.pos);
    } while (unflushed_size > 0 || input.pos < input.size);
  }
  return compressed;
}

std::string compress_plant_file(const ModelSource& source) {
  if (source.deltas.empty()) return source.definition;
  // Loading the model has read the same bytes.
  return compress_bytes(read_revised_plant(source).value().file());
}

HttpResponse create_compressed_response(const CompressedDocument& compressed) {
  return {
      .headers = {{"Content-Encoding", "zstd"}, {"Vary", "Accept-Encoding"}},
      .chunk_source = [compressed,
                       rest = std::make_shared<std::string_view>(*compressed)](
                          const Callback<std::string>& done) {
        const std::string_view chunk = rest->substr(0, kChunkBytes);
        rest->remove_prefix(chunk.size());
        done(std::string(chunk));
      }};
}

absl::StatusOr<Time> get_revision_end_time(const ApiContext& context,
                                           std::uint64_t revision) {
  std::vector<Time> end_times = context.get_plant()->revision_end_times;
  end_times.push_back(kMaxTime);
  if (revision < end_times.size()) return end_times[revision];
  return absl::NotFoundError(fmt::format("revision={} is after the newest, {}",
                                         revision, end_times.size() - 1));
}

// Calls `done` with the revision that the query parameter "at" or "revision"
// selects, or else with the live one.
absl::Status select_revision(ApiContext& context, const HttpRequest& request,
                             const Responder& responder,
                             std::function<void(SharedPlantVersion)> done) {
  TWINWARP_ASSIGN_OR_RETURN(const auto time,
                            parse_time_parameter(request, "at"));
  TWINWARP_ASSIGN_OR_RETURN(
      const auto revision,
      parse_integer_parameter(request, "revision", 0, UINT32_MAX));
  if (time && revision)
    return absl::InvalidArgumentError("at excludes revision");
  const auto load =
      [&context,
       on_loaded = responder.on_result<SharedPlantVersion>(std::move(done))](
          Time selected) { load_plant_version(context, selected, on_loaded); };
  if (!revision) {
    confirm_time(context, time, "at",
                 responder.on_result<Time>([=, &context](Time) {
                   load(time.value_or(get_live_time(context)));
                 }));
    return absl::OkStatus();
  }
  TWINWARP_ASSIGN_OR_RETURN(const Time end_time,
                            get_revision_end_time(context, *revision));
  load(end_time);
  return absl::OkStatus();
}

// Serves one document. Many clients start together, so they share a compressed
// copy, which is kept for the highest revision that was requested.
class DocumentServer {
 public:
  // Without `create_generator`, the document is the plant file.
  DocumentServer(ApiContext& context, GeneratorFactory create_generator)
      : context_(context), create_generator_(create_generator) {}

  absl::Status serve_request(const HttpRequest& request,
                             const Responder& responder) {
    return select_revision(
        context_, request, responder,
        std::bind_front(&DocumentServer::add_waiter, this,
                        Waiter{responder, accepts_zstd(request)}));
  }

 private:
  struct Waiter {
    Responder responder;
    bool accepts_zstd = false;
  };

  void add_waiter(const Waiter& waiter, const SharedPlantVersion& version) {
    const std::uint32_t revision = version->get_definition().revision;
    if (cached_document_ && cached_revision_ == revision) {
      return send_document(waiter, cached_document_);
    }
    waiters_[revision].push_back(waiter);
    if (waiters_[revision].size() > 1) return;
    context_.workers.run_task(
        create_compression(version), [this, revision](std::string compressed) {
          const auto document =
              std::make_shared<const std::string>(std::move(compressed));
          if (revision >= cached_revision_) {
            cached_revision_ = revision;
            cached_document_ = document;
          }
          const auto waiters = waiters_.extract(revision);
          for (const Waiter& next : waiters.mapped())
            send_document(next, document);
        });
  }

  std::function<std::string()> create_compression(
      const SharedPlantVersion& version) const {
    if (create_generator_ != nullptr) {
      return [version, create_generator = create_generator_] {
        return compress_document(version->get_definition(), create_generator);
      };
    }
    const pb::Genesis& genesis = context_.service.get_genesis();
    ModelSource source =
        create_model_source(genesis, get_newest_revision_id(genesis));
    source.deltas.resize(version->get_definition().revision);
    return std::bind_front(compress_plant_file, std::move(source));
  }

  void send_document(const Waiter& waiter, const CompressedDocument& document) {
    if (waiter.accepts_zstd) {
      return waiter.responder.send_response(
          create_compressed_response(document));
    }
    const auto generator =
        std::make_shared<ChunkGenerator>(decompress_document(document));
    waiter.responder.send_response(
        {.chunk_source = [this, generator](Callback<std::string> done) {
          context_.workers.run_task([generator] { return (*generator)(); },
                                    std::move(done));
        }});
  }

  ApiContext& context_;
  const GeneratorFactory create_generator_;
  std::uint32_t cached_revision_ = 0;
  CompressedDocument cached_document_;
  std::map<std::uint32_t, std::vector<Waiter>> waiters_;
};

void add_document_route(ApiContext& context, const std::string& pattern,
                        Role role, GeneratorFactory create_generator) {
  context.router.add_route(
      {.method = "GET",
       .pattern = pattern,
       .role = role,
       .query_parameters = {"at", "revision"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = std::bind_front(
           &DocumentServer::serve_request,
           std::make_shared<DocumentServer>(context, create_generator))});
}

absl::Status get_object_sensors(ApiContext& context, HttpRequest& request,
                                const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(
      const auto unit_revision,
      parse_integer_parameter(request, "unit_revision", 0, UINT32_MAX));
  std::optional<Time> unit_time;
  if (unit_revision) {
    TWINWARP_ASSIGN_OR_RETURN(unit_time,
                              get_revision_end_time(context, *unit_revision));
  }
  return select_revision(
      context, request, responder,
      [&context, name = request.path_parameter, responder,
       unit_time](const SharedPlantVersion& version) {
        const auto send_sensors = std::bind_front(
            send_object_sensors, std::cref(context), name, responder, version);
        if (!unit_time) return send_sensors(version);
        load_plant_version(
            context, *unit_time,
            responder.on_result<SharedPlantVersion>(send_sensors));
      });
}

}  // namespace

void add_catalog_routes(ApiContext& context) {
  add_document_route(context, "/v1/sensors", Role::kAny, generate_sensors);
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/objects/{name}/sensors",
       .role = Role::kRead,
       .query_parameters = {"at", "revision", "unit_revision"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_object_sensors)});
  add_document_route(context, "/v1/layout", Role::kRead, generate_layout);
  add_document_route(context, "/v1/plant", Role::kRead, nullptr);
}

}  // namespace twinwarp

#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "api/routes.h"
#include "client/reading_json.h"

// The descriptions of the plant, which do not change. They are streamed, since
// for 750,000 objects a few whole documents would exceed the memory budget.
namespace twinwarp {
namespace {

constexpr std::size_t kChunkBytes = 256 << 10;

// Returns the next chunk of one response, or "" at its end.
using ChunkGenerator = std::function<std::string()>;

// Generates an object that starts with `prefix` and ends with an array.
template <typename Entry, typename Function>
ChunkGenerator generate_document(std::string prefix,
                                 std::span<const Entry> entries,
                                 Function append_entry) {
  return [prefix = std::move(prefix) + '[', entries, append_entry,
          index = std::size_t{0}]() mutable {
    std::string chunk = std::exchange(prefix, {});
    for (; index < entries.size() && chunk.size() < kChunkBytes; ++index) {
      if (index > 0) chunk += ',';
      append_entry(entries[index], chunk);
    }
    if (index == entries.size() && !chunk.empty()) chunk += "]}\n";
    return chunk;
  };
}

void append_sensor(const plant::PlantDefinition& plant,
                   const plant::SensorDefinition& sensor, std::string& text) {
  const plant::ObjectDefinition& object = plant.objects[sensor.object];
  text += R"({"name":)";
  append_json_string(text, sensor.name);
  text += R"(,"object":)";
  append_json_string(text, object.name);
  text += fmt::format(R"(,"kind":"{}","lp":{})",
                      plant::get_kind_name(sensor.kind), object.lp);
  if (!sensor.unit.empty()) {
    text += R"(,"unit":)";
    append_json_string(text, sensor.unit);
  }
  if (sensor.min) text += fmt::format(R"(,"min":{})", *sensor.min);
  if (sensor.max) text += fmt::format(R"(,"max":{})", *sensor.max);
  text += '}';
}

void append_object(const plant::ObjectDefinition& object, std::string& text) {
  text += R"({"name":)";
  append_json_string(text, object.name);
  text += fmt::format(R"(,"type":"{}","area":{},"x":{},"y":{},"next":[)",
                      plant::get_type_name(object.type), object.area, object.x,
                      object.y);
  for (const plant::Link& link : object.outputs) {
    if (&link != object.outputs.data()) text += ',';
    text += std::to_string(link.peer);
  }
  text += "]}";
}

ChunkGenerator generate_sensors(const ApiContext& context) {
  return generate_document(
      R"({"sensors":)", std::span(context.plant.sensors),
      std::bind_front(append_sensor, std::cref(context.plant)));
}

absl::Status get_object_sensors(ApiContext& context, HttpRequest& request,
                                const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const ObjectIndex object,
                            resolve_object(context, request.path_parameter));
  const plant::PlantDefinition& plant = context.plant;
  const auto append_entry = [&plant](SensorIndex sensor, std::string& text) {
    append_sensor(plant, plant.sensors[sensor], text);
  };
  const ChunkGenerator generator = generate_document(
      R"({"sensors":)", std::span(plant.objects[object].sensors), append_entry);
  HttpResponse response;
  for (std::string chunk; !(chunk = generator()).empty();) {
    response.body += chunk;
  }
  responder.send_response(std::move(response));
  return absl::OkStatus();
}

ChunkGenerator generate_layout(const ApiContext& context) {
  const plant::PlantDefinition& plant = context.plant;
  return generate_document(
      fmt::format(R"({{"areas":{},"variants":{},"colors":{},"objects":)",
                  serialize_json(plant.areas), serialize_json(plant.variants),
                  serialize_json(plant.colors)),
      std::span(plant.objects).first(plant.file_object_count), append_object);
}

ChunkGenerator generate_plant_file(const ApiContext& context) {
  const std::string& compressed = context.service.get_genesis().definition();
  return
      [decoder = std::shared_ptr<ZSTD_DCtx>(ZSTD_createDCtx(), ZSTD_freeDCtx),
       input = ZSTD_inBuffer{compressed.data(), compressed.size()}]() mutable {
        std::string chunk(kChunkBytes, '\0');
        ZSTD_outBuffer output = {chunk.data(), chunk.size()};
        // Loading the model has decompressed the same bytes.
        TWINWARP_CHECK(!ZSTD_isError(
            ZSTD_decompressStream(decoder.get(), &output, &input)));
        chunk.resize(output.pos);
        return chunk;
      };
}

using GeneratorFactory = ChunkGenerator (*)(const ApiContext&);

// Returns what compress_bytes would, without holding the whole document.
std::string compress_document(const ApiContext& context,
                              GeneratorFactory create_generator) {
  std::size_t size = 0;
  ChunkGenerator generator = create_generator(context);
  for (std::string chunk; !(chunk = generator()).empty();) size += chunk.size();
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> encoder(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(encoder.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_setPledgedSrcSize(encoder.get(), size);
  std::string compressed;
  std::string buffer(ZSTD_CStreamOutSize(), '\0');
  generator = create_generator(context);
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

// `compressed` must outlive the response.
HttpResponse create_compressed_response(std::string_view compressed) {
  return {
      .headers = {{"Content-Encoding", "zstd"}, {"Vary", "Accept-Encoding"}},
      .chunk_source = [rest = std::make_shared<std::string_view>(compressed)](
                          const Callback<std::string>& done) {
        const std::string_view chunk = rest->substr(0, kChunkBytes);
        rest->remove_prefix(chunk.size());
        done(std::string(chunk));
      }};
}

// A coding with a quality value counts as absent, which is always allowed.
bool accepts_zstd(const HttpRequest& request) {
  const std::string codings(
      request.find_header("accept-encoding").value_or(""));
  const std::vector<std::string> names = absl::StrSplit(codings, ',');
  return std::ranges::any_of(names, [](const std::string& name) {
    return absl::StripAsciiWhitespace(name) == "zstd";
  });
}

// Serves one document. Many clients start together, so those that accept zstd
// share one compressed copy. Generators run on worker threads.
class DocumentServer {
 public:
  DocumentServer(ApiContext& context, GeneratorFactory create_generator,
                 std::string_view compressed)
      : context_(context),
        create_generator_(create_generator),
        compressed_(compressed) {}

  void serve_request(const HttpRequest& request, const Responder& responder) {
    if (!accepts_zstd(request)) return stream_document(responder);
    waiters_.push_back(responder);
    if (!compressed_.empty()) return answer_waiters();
    if (waiters_.size() > 1) return;
    context_.workers.run_task(
        std::bind_front(compress_document, std::cref(context_),
                        create_generator_),
        [this](std::string compressed) {
          compressed_ = buffer_ = std::move(compressed);
          answer_waiters();
        });
  }

 private:
  void answer_waiters() {
    for (const Responder& responder : std::exchange(waiters_, {})) {
      responder.send_response(create_compressed_response(compressed_));
    }
  }

  void stream_document(const Responder& responder) {
    const auto generator =
        std::make_shared<ChunkGenerator>(create_generator_(context_));
    responder.send_response(
        {.chunk_source = [this, generator](Callback<std::string> done) {
          context_.workers.run_task([generator] { return (*generator)(); },
                                    std::move(done));
        }});
  }

  ApiContext& context_;
  const GeneratorFactory create_generator_;
  std::string buffer_;
  // Empty until it is known.
  std::string_view compressed_;
  std::vector<Responder> waiters_;
};

void add_document_route(ApiContext& context, const std::string& pattern,
                        Role role, GeneratorFactory create_generator,
                        std::string_view compressed = {}) {
  context.router.add_route(
      {.method = "GET",
       .pattern = pattern,
       .role = role,
       .handler = [server = std::make_shared<DocumentServer>(
                       context, create_generator, compressed)](
                      HttpRequest& request, const Responder& responder) {
         server->serve_request(request, responder);
         return absl::OkStatus();
       }});
}

}  // namespace

void add_catalog_routes(ApiContext& context) {
  add_document_route(context, "/v1/sensors", Role::kAny, generate_sensors);
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/objects/{name}/sensors",
       .role = Role::kRead,
       .handler = bind_context(context, get_object_sensors)});
  add_document_route(context, "/v1/layout", Role::kRead, generate_layout);
  add_document_route(context, "/v1/plant", Role::kRead, generate_plant_file,
                     context.service.get_genesis().definition());
}

}  // namespace twinwarp

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "client/reading_json.h"
#include "history/codec.h"

// The descriptions of the plant, which do not change. They are written as text
// because a document tree for 750,000 objects would exceed the memory budget.
namespace twinwarp {
namespace {

template <typename Entries, typename Function>
void append_array(std::string& text, const Entries& entries,
                  Function append_entry) {
  text += '[';
  for (const auto& entry : entries) {
    if (&entry != entries.data()) text += ',';
    append_entry(entry);
  }
  text += ']';
}

std::string format_sensors(const plant::PlantDefinition& plant) {
  std::string text = R"({"sensors":)";
  append_array(text, plant.sensors, [&](const plant::SensorDefinition& sensor) {
    const plant::ObjectDefinition& object = plant.objects[sensor.object];
    text += R"({"name":)";
    append_json_string(text, sensor.name);
    text += R"(,"object":)";
    append_json_string(text, object.name);
    text += fmt::format(R"(,"kind":"{}","lp":{})",
                        plant::get_kind_name(sensor.kind), object.lp);
    if (sensor.min) text += fmt::format(R"(,"min":{})", *sensor.min);
    if (sensor.max) text += fmt::format(R"(,"max":{})", *sensor.max);
    text += '}';
  });
  return text + "}\n";
}

std::string format_layout(const plant::PlantDefinition& plant) {
  std::string text =
      fmt::format(R"({{"areas":{},"variants":{},"colors":{},"objects":)",
                  serialize_json(plant.areas), serialize_json(plant.variants),
                  serialize_json(plant.colors));
  append_array(text, plant.objects, [&](const plant::ObjectDefinition& object) {
    text += R"({"name":)";
    append_json_string(text, object.name);
    text += fmt::format(
        R"(,"type":"{}","area":{},"x":{:.2f},"y":{:.2f},"next":)",
        plant::get_type_name(object.type), object.area, object.x, object.y);
    append_array(text, object.outputs, [&](const plant::Link& link) {
      text += std::to_string(link.peer);
    });
    text += '}';
  });
  return text + "}\n";
}

// `format_body` runs on a worker thread.
void add_document_route(ApiContext& context, const std::string& pattern,
                        Role role,
                        const std::function<std::string()>& format_body) {
  context.router.add_route(
      {.method = "GET",
       .pattern = pattern,
       .role = role,
       .handler = [&context, format_body](HttpRequest& /*request*/,
                                          const Responder& responder) {
         context.workers.respond_from_worker(responder, [format_body] {
           return HttpResponse{.body = format_body()};
         });
         return absl::OkStatus();
       }});
}

}  // namespace

void add_catalog_routes(ApiContext& context) {
  const plant::PlantDefinition& plant = context.plant;
  add_document_route(context, "/v1/sensors", Role::kAny,
                     [&plant] { return format_sensors(plant); });
  add_document_route(context, "/v1/layout", Role::kRead,
                     [&plant] { return format_layout(plant); });
  add_document_route(context, "/v1/plant", Role::kAny,
                     [&genesis = context.service.get_genesis()] {
                       // Loading the model has decompressed it before.
                       return decompress_bytes(genesis.definition()).value();
                     });
}

}  // namespace twinwarp

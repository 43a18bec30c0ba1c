#include "plant/generator/generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "plant/generator/line_builder.h"

namespace twinwarp::plant {
namespace {

struct Shop {
  std::string_view name;
  unsigned features = 0;
};

// In the order of the flow. Each shop has the same number of parallel lines.
constexpr std::array<Shop, 10> kShops = {{
    {"underbody", kRobotFeature},
    {"framing", kAssemblyFeature},
    {"respot", kSplitFeature},
    {"closures", kAssemblyFeature | kAgvFeature},
    {"pretreatment", 0},
    {"ecoat", kOvenFeature},
    {"sealer", kRobotFeature},
    {"primer", 0},
    {"topcoat", kPaintFeature | kOvenFeature},
    {"finish", kInspectionFeature},
}};

constexpr std::uint32_t kMaxObjectCount = 2000000;
constexpr std::uint32_t kObjectsPerLine = 20;
constexpr std::uint32_t kLinesPerArea = 38;
constexpr std::uint32_t kTransfersPerLine = 3;
// How far across a shop a transfer can lead, in lines.
constexpr std::uint32_t kTransferReach = 300;
// Keeps adjacent lines on one node, which halves the peers of a node. See
// journal/reference-plant.md.
constexpr int kAdjacencyWeight = 5;
// A smaller plant has shorter times, so that its flow shows within seconds.
constexpr std::uint32_t kRealTimeObjectCount = 2000;

constexpr std::string_view kFileHeader = R"({
"format":1,
"variants":{"sedan":50,"wagon":20,"suv":30},
"colors":{"white":30,"black":22,"gray":18,"silver":12,"blue":10,"red":8},
"calendars":[
{"name":"three-shifts","time_zone":"UTC","utc_offsets_zone":"UTC","utc_offsets":[[0,0]],"shifts":[{"start":"06:00","end":"06:00"}],"breaks":[{"start":"02:00","end":"02:30"},{"start":"10:00","end":"10:30"},{"start":"18:00","end":"18:30"}]}
],
)";

// Returns the offsets from a line to the lines of the previous shop that supply
// it. The first two connect all lines of the first shop.
std::vector<std::uint32_t> draw_offsets(GeneratedPlant& plant,
                                        std::uint32_t width,
                                        bool is_first_link) {
  std::vector<std::uint32_t> offsets = {0};
  if (is_first_link && width > 1) offsets.push_back(1);
  while (offsets.size() < std::min(width, kTransfersPerLine)) {
    const std::uint32_t offset =
        plant.draw_integer(1, std::min(width - 1, kTransferReach));
    if (std::count(offsets.begin(), offsets.end(), offset) == 0)
      offsets.push_back(offset);
  }
  return offsets;
}

void build_shops(GeneratedPlant& plant, std::uint32_t object_count) {
  const std::uint32_t max_line_count =
      std::max(1U, object_count / kObjectsPerLine);
  const std::uint32_t width = std::max<std::uint32_t>(
      max_line_count / kShops.size(), max_line_count >= 4 ? 2 : 1);
  const auto shop_count =
      std::min<std::uint32_t>(kShops.size(), max_line_count / width);
  std::uint32_t remaining_line_count = shop_count * width;
  const std::uint32_t shop_meters =
      6 * (object_count / remaining_line_count + 4);
  std::vector<ObjectIndex> exits;
  for (std::uint32_t shop = 0; shop < shop_count; ++shop) {
    // A small plant combines several shops into one.
    const std::size_t first = shop * kShops.size() / shop_count;
    unsigned features = 0;
    for (auto index = first; index < (shop + 1) * kShops.size() / shop_count;
         ++index) {
      features |= kShops[index].features;
    }
    const auto offsets = draw_offsets(plant, width, shop == 1);
    const std::vector<ObjectIndex> previous_exits = std::exchange(exits, {});
    for (std::uint32_t line = 0; line < width; ++line) {
      const std::uint32_t hall = line / kLinesPerArea;
      LinePlan plan = {
          .name = fmt::format("{}-{}", kShops[first].name, line + 1),
          .area = width <= kLinesPerArea
                      ? std::string(kShops[first].name)
                      : fmt::format("{}-hall-{}", kShops[first].name, hall + 1),
          .x = shop * shop_meters,
          .y = 8 * line + 16 * hall,
          .object_count = static_cast<std::uint32_t>(
              (object_count - plant.objects.size()) / remaining_line_count--),
          .features = features,
          .has_sink = shop + 1 == shop_count};
      for (const std::uint32_t offset : offsets) {
        if (shop > 0)
          plan.predecessors.push_back(previous_exits[(line + offset) % width]);
      }
      exits.push_back(build_line(plant, plan));
      if (line == 0) continue;
      plant.couplings.push_back(
          {exits[line - 1], exits[line], kMaxTime, kAdjacencyWeight});
    }
  }
}

std::string format_plant(const GeneratedPlant& plant,
                         const std::vector<std::uint32_t>& lps) {
  std::string text(kFileHeader);
  const auto output = std::back_inserter(text);
  text += "\"objects\":[";
  for (std::size_t index = 0; index < plant.objects.size(); ++index) {
    const GeneratedObject& object = plant.objects[index];
    fmt::format_to(
        output,
        R"({}{{"name":"{}","type":"{}","area":"{}","lp":{},"x":{},"y":{}{})",
        index == 0 ? "\n" : ",\n", object.name, get_type_name(object.type),
        object.area, lps[index], object.x, object.y, object.fields);
    std::vector<std::string_view> names;
    for (const ObjectIndex successor : object.successors) {
      names.emplace_back(plant.objects[successor].name);
    }
    if (!names.empty())
      fmt::format_to(output, R"(,"next":["{}"])", fmt::join(names, R"(",")"));
    text += '}';
  }
  text += "\n],\n\"sensors\":[";
  std::string_view separator = "\n";
  for (const GeneratedObject& object : plant.objects) {
    for (const GeneratedSensor& sensor : object.sensors) {
      fmt::format_to(output, R"({0}{{"name":"{1}.{2}","object":"{1}",{3}}})",
                     std::exchange(separator, ",\n"), object.name, sensor.name,
                     sensor.fields);
    }
  }
  return text + "\n]}\n";
}

}  // namespace

absl::StatusOr<std::string> generate_plant(const GeneratorOptions& options) {
  if (options.object_count < 3 || options.object_count > kMaxObjectCount) {
    return absl::InvalidArgumentError(
        fmt::format("objects={}: must be from 3 to {}", options.object_count,
                    kMaxObjectCount));
  }
  if (options.lp_count < 1 || options.lp_count > options.object_count) {
    return absl::InvalidArgumentError(
        fmt::format("lps={}: must be from 1 to objects={}", options.lp_count,
                    options.object_count));
  }
  if (std::isnan(options.reader_share) || options.reader_share < 0 ||
      options.reader_share > 1) {
    return absl::InvalidArgumentError(fmt::format(
        "reader-share={}: must be from 0 to 1", options.reader_share));
  }
  GeneratedPlant plant = {
      .options = options,
      .random = UniformSequence(
          draw_random_bits(options.seed, 0, Purpose::kRouting, 0)),
      .time_unit = 100 * kMillisecond *
                   std::clamp(10 * options.object_count / kRealTimeObjectCount,
                              1U, 10U)};
  plant.objects.reserve(options.object_count);
  build_shops(plant, options.object_count);
  return format_plant(plant,
                      partition_objects(options.object_count, plant.couplings,
                                        options.lp_count));
}

}  // namespace twinwarp::plant

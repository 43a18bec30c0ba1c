#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "plant/definition/names.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

constexpr std::size_t kMaxObjectCount = 4000000;
constexpr std::uint32_t kMaxCapacity = 1000000000;
constexpr std::size_t kMaxAttributeCount = 255;
constexpr std::size_t kMaxAttributeNameSize = 20;
constexpr double kMaxWeight = 1e9;
constexpr double kMaxMeters = 1e9;

// Reads {NAME: WEIGHT}; a name that is left out has weight 0.
std::vector<double> read_weights(FieldReader& parent, std::string_view field,
                                 const std::vector<std::string>& names) {
  const std::optional<JsonElement> element = parent.read_element(field);
  if (!element) return {};
  FieldReader reader = parent.read_nested(field, *element);
  std::vector<double> weights;
  weights.reserve(names.size());
  for (const std::string& name : names) {
    weights.push_back(reader.read_number(name, 0, kMaxWeight).value_or(0));
  }
  reader.reject_unread_fields();
  if (element->is_object() &&
      std::accumulate(weights.begin(), weights.end(), 0.0) == 0) {
    parent.add_error(field, "must have a positive weight");
  }
  return weights;
}

// Reads the top-level field that declares the variants or the colors. The
// `names` of earlier revisions stay, with weight 0 if the file lacks them.
void read_attribute(FieldReader& file, std::string_view field,
                    std::vector<std::string>& names,
                    std::vector<double>& weights,
                    std::vector<std::uint32_t>& removed_indexes) {
  const std::optional<JsonElement> element = file.read_element(field);
  std::vector<std::string_view> keys;
  if (element) keys = file.read_nested(field, *element).list_fields();
  if (element && element->is_object() &&
      (keys.empty() || keys.size() > kMaxAttributeCount ||
       std::any_of(keys.begin(), keys.end(), [](std::string_view key) {
         return key.size() > kMaxAttributeNameSize;
       }))) {
    file.add_error(field,
                   "must map 1 to 255 names of at most 20 bytes to weights");
    keys.clear();
  }
  const bool is_default = keys.empty();
  if (is_default) keys = {"default"};
  const std::vector<std::string> former_names = names;
  for (const std::string_view key : keys) {
    if (!find_name<std::size_t>(former_names, key)) names.emplace_back(key);
  }
  for (std::uint32_t index = 0; index < former_names.size(); ++index) {
    if (std::ranges::count(keys, names[index]) == 0)
      removed_indexes.push_back(index);
  }
  if (names.size() > kMaxAttributeCount) {
    file.add_error(field, "exceeds 255 names, with those of earlier revisions");
  }
  for (const std::string& name : names) weights.push_back(name == "default");
  if (!is_default) weights = read_weights(file, field, names);
}

class ObjectReader {
 public:
  ObjectReader(PlantDraft& draft, ObjectIndex index)
      : reader_(draft.object_section.parse_entry(index), {"objects", index},
                draft.errors),
        plant_(draft.plant),
        object_(draft.plant.objects[index]),
        parameters_(object_.parameters),
        draft_(draft.objects[index]),
        index_(index) {}

  // Returns the name of the area.
  std::string_view read_object(std::uint16_t default_calendar) {
    if (!reader_.read_name().empty())
      object_.name = plant_.object_names.get_name(index_);
    if (!object_.name.empty() && plant_.find_object(object_.name) != index_) {
      reader_.add_error("name", "is already the name of another object");
    }
    if (const auto name = reader_.read_string("renamed_from")) {
      plant_.object_history.declared_renames[index_] = *name;
    }
    reader_.require_field("type");
    const auto type = reader_.read_choice("type", kTypeNames);
    if (!type) return "plant";
    object_.type = static_cast<ObjectType>(*type);
    if (object_.type == ObjectType::kRobot) {
      object_.station =
          read_object_name(reader_, "station", plant_).value_or(kNoObject);
    }
    const auto calendar = read_calendar_name(reader_, plant_);
    object_.has_station_calendar = object_.is_device() && !calendar;
    parameters_.calendar = calendar.value_or(
        follows_shifts(object_.type) ? default_calendar : kNoIndex);
    read_location();
    if (can_fail(object_.type)) read_failures();
    if (is_pool(object_.type)) {
      read_pool();
    } else if (object_.type != ObjectType::kRobot ||
               !reader_.has_field("station")) {
      read_links();
      read_processing();
    }
    const std::string_view area = reader_.read_string("area").value_or("plant");
    reader_.reject_unread_fields();
    return area;
  }

 private:
  void read_location() {
    const auto lp = reader_.read_integer("lp", 0, kMaxCapacity);
    object_.lp = lp.value_or(0);
    draft_.has_lp = lp.has_value();
    const auto x = reader_.read_number("x", -kMaxMeters, kMaxMeters);
    const auto y = reader_.read_number("y", -kMaxMeters, kMaxMeters);
    if (x || y) reader_.require_field(x ? "y" : "x");
    object_.x = x.value_or(0);
    object_.y = y.value_or(0);
    draft_.has_position = x.has_value();
  }

  void read_failures() {
    const auto mtbf = reader_.read_distribution("mtbf");
    const auto mttr = reader_.read_distribution("mttr");
    if (mtbf) reader_.require_field("mttr");
    if (mtbf && mtbf->mean == 0) reader_.add_error("mtbf", "must be positive");
    if (mttr && mttr->mean == 0) reader_.add_error("mttr", "must be positive");
    parameters_.mtbf = mtbf.value_or(Distribution{});
    parameters_.mttr = mttr.value_or(Distribution{});
    object_.repair_crew =
        read_object_name(reader_, "repair_crew", plant_).value_or(kNoObject);
  }

  void read_pool() {
    const bool is_fleet = object_.type == ObjectType::kAgvFleet;
    reader_.require_field("count");
    parameters_.capacity =
        reader_
            .read_integer("count", 0,
                          is_fleet ? kMaxVehicleCount : kMaxInstantCapacity)
            .value_or(1);
    if (object_.type == ObjectType::kCrew) return;
    object_.return_time = reader_.read_duration("return_time").value_or(0);
    if (!is_fleet) return;
    draft_.speed = reader_.read_number("speed", 0.01, 100).value_or(1);
    object_.approach_time = reader_.read_duration("approach_time").value_or(0);
    object_.battery_time = reader_.read_duration("battery_time").value_or(0);
    object_.charge_time = reader_.read_duration("charge_time").value_or(0);
    if (object_.battery_time > 0) reader_.require_field("charge_time");
    if (object_.charge_time > 0) reader_.require_field("battery_time");
  }

  std::vector<ObjectIndex> read_object_names(std::string_view field) {
    std::vector<ObjectIndex> objects;
    const std::vector<std::string_view> names = reader_.read_strings(field);
    if (names.size() > kMaxLinkCount) {
      reader_.add_error(field, fmt::format("exceeds {} names", kMaxLinkCount));
      return {};
    }
    for (const std::string_view name : names) {
      const std::optional<ObjectIndex> object = plant_.find_object(name);
      if (!object) {
        reader_.add_error(field,
                          fmt::format("no object is named \"{}\"", name));
      } else if (std::count(objects.begin(), objects.end(), *object) > 0) {
        reader_.add_error(field, fmt::format("lists \"{}\" twice", name));
      } else {
        objects.push_back(*object);
      }
    }
    return objects;
  }

  void read_links() {
    if (object_.type != ObjectType::kSource) {
      draft_.merge_priority = read_object_names("merge_priority");
    }
    draft_.successors = read_object_names("next");
    const std::vector<std::string_view> names = reader_.read_strings("next");
    if (object_.type == ObjectType::kSink) {
      if (!names.empty()) reader_.add_error("next", "a sink has no successors");
      return;
    }
    if (names.empty()) {
      reader_.add_error("next", "must name at least one successor");
    }
    object_.routing = static_cast<Routing>(
        reader_.read_choice("routing", kRoutingNames).value_or(0));
    if (object_.routing == Routing::kPercentage) {
      reader_.require_field("shares");
      object_.output_weights =
          read_weights(reader_, "shares", {names.begin(), names.end()});
    } else if (object_.routing >= Routing::kVariant) {
      read_routes(names);
    }
  }

  // Reads {VARIANT or COLOR: SUCCESSOR}; the default is the first successor.
  void read_routes(const std::vector<std::string_view>& successors) {
    if (!reader_.require_field("routes")) return;
    FieldReader routes =
        reader_.read_nested("routes", *reader_.read_element("routes"));
    for (const std::string& value :
         object_.routing == Routing::kColor ? plant_.colors : plant_.variants) {
      object_.attribute_outputs.push_back(
          routes.read_choice(value, successors).value_or(0));
    }
    routes.reject_unread_fields();
  }

  void read_process_time(std::string_view field) {
    parameters_.process_time =
        reader_.read_distribution(field).value_or(Distribution{});
  }

  void read_processing() {
    if (object_.type == ObjectType::kSource) {
      read_process_time("interval");
      object_.variant_weights =
          read_weights(reader_, "variant_mix", plant_.variants);
      object_.color_weights = read_weights(reader_, "color_mix", plant_.colors);
      return;
    }
    if (object_.type == ObjectType::kSink) {
      parameters_.capacity = kMaxCapacity;
      return;
    }
    if (is_station(object_.type)) {
      read_station();
    } else {
      read_queue();
    }
    object_.initial_part_count =
        reader_
            .read_integer("initial_parts", 0,
                          std::min(parameters_.capacity, kMaxInstantCapacity))
            .value_or(0);
  }

  void read_station() {
    reader_.require_field("cycle_time");
    read_process_time("cycle_time");
    read_variant_cycle_times();
    read_changeover();
    object_.pool =
        read_object_name(reader_, "load_carrier", plant_).value_or(kNoObject);
    object_.unloads_carrier =
        reader_.read_boolean("unload_carrier").value_or(false);
    if (object_.type == ObjectType::kAssembly) {
      reader_.require_field("components");
      draft_.components = read_object_names("components");
      read_component_variants();
    } else if (object_.type == ObjectType::kInspection) {
      read_inspection();
    }
  }

  // Reads {VARIANT: DURATION}; a variant that is left out has cycle_time.
  void read_variant_cycle_times() {
    const auto element = reader_.read_element("variant_cycle_times");
    if (!element) return;
    const Duration mean = parameters_.process_time.mean;
    if (mean == 0) {
      return reader_.add_error("variant_cycle_times",
                               "requires a positive cycle_time");
    }
    FieldReader times = reader_.read_nested("variant_cycle_times", *element);
    for (const std::string& variant : plant_.variants) {
      const Duration time = times.read_duration(variant).value_or(mean);
      if (time == 0) times.add_error(variant, "must be positive");
      object_.variant_time_factors.push_back(static_cast<double>(time) /
                                             static_cast<double>(mean));
    }
    times.reject_unread_fields();
    object_.has_variant_times = true;
  }

  // Reads {COMPONENT: [VARIANT]}; every variant takes one that is left out.
  void read_component_variants() {
    const auto element = reader_.read_element("component_variants");
    if (!element) return;
    FieldReader lists = reader_.read_nested("component_variants", *element);
    for (const ObjectIndex component : draft_.components) {
      const std::string_view name = plant_.object_names.get_name(component);
      const std::vector<std::string_view> variants = lists.read_strings(name);
      if (!lists.has_field(name)) continue;
      for (const std::string_view variant : variants) {
        if (find_name<std::size_t>(plant_.variants, variant)) continue;
        lists.add_error(name,
                        fmt::format("no variant is named \"{}\"", variant));
      }
      for (std::size_t variant = 0; variant < plant_.variants.size();
           ++variant) {
        if (find_name<std::size_t>(variants, plant_.variants[variant]))
          continue;
        object_.unused_components.emplace_back(component, variant);
      }
    }
    lists.reject_unread_fields();
    std::ranges::sort(object_.unused_components);
    object_.has_component_variants = true;
  }

  void read_inspection() {
    parameters_.scrap_rate =
        reader_.read_number("scrap_rate", 0, 1).value_or(0);
    parameters_.rework_rate =
        reader_
            .read_number("rework_rate", 0, 1 - parameters_.scrap_rate + 1e-12)
            .value_or(0);
    if (parameters_.rework_rate > 0) reader_.require_field("rework");
    const auto rework = read_object_name(reader_, "rework", plant_);
    if (!rework) return;
    if (std::count(draft_.successors.begin(), draft_.successors.end(),
                   *rework) > 0) {
      return reader_.add_error("rework", "must not also be in next");
    }
    draft_.successors.push_back(*rework);
    object_.has_rework_output = true;
  }

  void read_changeover() {
    const std::optional<JsonElement> element =
        reader_.read_element("changeover");
    if (!element) return;
    FieldReader reader = reader_.read_nested("changeover", *element);
    constexpr std::array<std::string_view, 2> kAttributes = {"variant",
                                                             "color"};
    reader.require_field("by");
    object_.has_changeover = true;
    Changeover& changeover = object_.changeover;
    changeover.is_by_color =
        reader.read_choice("by", kAttributes).value_or(1) == 1;
    const auto& names =
        changeover.is_by_color ? plant_.colors : plant_.variants;
    changeover.default_time = reader.read_duration("time").value_or(0);
    if (const std::optional<JsonElement> rows = reader.read_element("matrix")) {
      FieldReader matrix = reader.read_nested("matrix", *rows);
      for (std::size_t from = 0; from < names.size(); ++from) {
        const std::optional<JsonElement> cells =
            matrix.read_element(names[from]);
        if (!cells) continue;
        FieldReader row = matrix.read_nested(names[from], *cells);
        for (std::size_t to = 0; to < names.size(); ++to) {
          if (const auto time = row.read_duration(names[to]))
            changeover.times.push_back({{from, to}, *time});
        }
        row.reject_unread_fields();
      }
      matrix.reject_unread_fields();
    }
    reader.reject_unread_fields();
  }

  void read_queue() {
    const ObjectType type = object_.type;
    reader_.require_field("capacity");
    parameters_.capacity =
        reader_
            .read_integer("capacity", type == ObjectType::kBuffer ? 0 : 1,
                          kMaxQueueCapacity)
            .value_or(kMaxQueueCapacity);
    if (type == ObjectType::kConveyor || type == ObjectType::kOven) {
      object_.pitch = reader_.read_duration("pitch").value_or(0);
      object_.has_pitch = object_.pitch > 0;
    }
    if (type == ObjectType::kBuffer) {
      parameters_.batch_size =
          reader_.read_integer("batch_size", 1, 1000).value_or(1);
    } else if (type == ObjectType::kOven) {
      reader_.require_field("dwell_time");
      read_process_time("dwell_time");
      object_.max_dwell_time =
          reader_.read_duration("max_dwell_time").value_or(0);
      draft_.reserves_exit = reader_.read_boolean("reserve_exit");
    } else if (type == ObjectType::kAgv) {
      reader_.require_field("fleet");
      object_.pool =
          read_object_name(reader_, "fleet", plant_).value_or(kNoObject);
      reader_.require_field("length");
      object_.length = reader_.read_number("length", 0.01, 1e6).value_or(1);
    } else if (type == ObjectType::kTransfer) {
      reader_.require_field("travel_time");
      draft_.link_delay = reader_.read_duration("travel_time").value_or(0);
    } else {
      reader_.require_field("travel_time");
      read_process_time("travel_time");
    }
  }

  FieldReader reader_;
  PlantDefinition& plant_;
  ObjectDefinition& object_;
  Parameters& parameters_;
  ObjectDraft& draft_;
  ObjectIndex index_;
};

}  // namespace

std::optional<ObjectIndex> read_object_name(FieldReader& reader,
                                            std::string_view field,
                                            const PlantDefinition& plant) {
  const std::optional<std::string_view> name = reader.read_string(field);
  if (!name) return std::nullopt;
  const std::optional<ObjectIndex> object = plant.find_object(*name);
  if (!object) reader.add_error(field, "no object has this name");
  return object;
}

void read_objects(FieldReader& file, PlantDraft& draft) {
  PlantDefinition& plant = draft.plant;
  read_attribute(file, "variants", plant.variants, plant.variant_weights,
                 plant.removed_variants);
  read_attribute(file, "colors", plant.colors, plant.color_weights,
                 plant.removed_colors);
  // Checks the type of the field.
  file.read_array("objects");
  const std::size_t object_count = draft.object_section.entries.size();
  if (object_count == 0 || object_count > kMaxObjectCount) {
    return file.add_error(
        "objects", fmt::format("must list 1 to {} objects", kMaxObjectCount));
  }
  plant.objects.reserve(object_count + plant.spare_count);
  plant.objects.resize(object_count);
  draft.objects.resize(object_count);
  for (ObjectIndex index = 0; index < object_count; ++index) {
    if (!plant.objects[index].is_declared()) {
      plant.object_names.append_hidden_name(plant.objects[index].name);
      plant.objects[index].name = plant.object_names.get_last_name();
      continue;
    }
    std::string_view name;
    // read_object reports a missing name.
    if (simdjson::dom::object fields;
        draft.object_section.parse_entry(index).get(fields) ==
        simdjson::SUCCESS) {
      for (const auto [key, value] : fields) {
        if (key == "name" && value.get(name) == simdjson::SUCCESS) break;
      }
    }
    plant.object_names.append_name(name);
  }
  absl::flat_hash_map<std::string, AreaIndex> area_indexes;
  for (const std::string& area : plant.areas) {
    area_indexes.emplace(area, area_indexes.size());
  }
  for (ObjectIndex index = 0; index < object_count; ++index) {
    if (!plant.objects[index].is_declared()) continue;
    const std::string_view area =
        ObjectReader(draft, index).read_object(plant.default_calendar);
    const auto entry =
        area_indexes.emplace(std::string(area), plant.areas.size());
    if (entry.second) plant.areas.emplace_back(area);
    plant.objects[index].area = entry.first->second;
  }
  for (ObjectDefinition& object : plant.objects) {
    if (!object.has_station_calendar) continue;
    object.parameters.calendar =
        plant.objects[object.station].parameters.calendar;
  }
}

}  // namespace twinwarp::plant

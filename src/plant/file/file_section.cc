#include "plant/file/file_section.h"

#include <nlohmann/json.hpp>

#include "absl/container/flat_hash_map.h"

namespace twinwarp::plant {
namespace {

constexpr std::string_view kShortestEntry = R"({"name":"a","type":"sink"})";

nlohmann::ordered_json convert_to_tree(JsonElement element) {
  using simdjson::dom::element_type;
  switch (element.type()) {
    case element_type::OBJECT: {
      nlohmann::ordered_json::object_t fields;
      // The lookup of ordered_json is linear.
      absl::flat_hash_map<std::string_view, std::size_t> indexes;
      const simdjson::dom::object object = element;
      fields.reserve(object.size());
      for (const auto [name, value] : object) {
        const auto [entry, is_new] = indexes.emplace(name, fields.size());
        if (is_new) fields.emplace_back(name, nullptr);
        auto& kept = (fields.begin() + entry->second)->second;
        if (kept.is_null()) kept = convert_to_tree(value);
      }
      return fields;
    }
    case element_type::ARRAY: {
      auto items = nlohmann::ordered_json::array();
      for (const JsonElement item : element)
        items.push_back(convert_to_tree(item));
      return items;
    }
    case element_type::STRING:
      return element.get_string().value_unsafe();
    case element_type::INT64:
      return element.get_int64().value_unsafe();
    case element_type::UINT64:
      return element.get_uint64().value_unsafe();
    case element_type::DOUBLE:
      return element.get_double().value_unsafe();
    case element_type::BOOL:
      return element.get_bool().value_unsafe();
    default:
      return nullptr;
  }
}

}  // namespace

JsonElement parse_json_text(std::string_view text, std::size_t max_depth,
                            simdjson::dom::parser& parser) {
  if (parser.max_depth() != max_depth) {
    if (const auto code = parser.allocate(text.size(), max_depth)) {
      throw simdjson::simdjson_error(code);
    }
  }
  return parser.parse(text.data(), text.size());
}

nlohmann::ordered_json parse_json_tree(std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  simdjson::dom::parser parser;
  return convert_to_tree(parse_json_text(text, kMaxNestingDepth, parser));
}

std::string extract_sections(std::string_view text, FileSection& objects,
                             FileSection& sensors,
                             std::size_t max_error_count) {
  using simdjson::ondemand::json_type;
  const simdjson::padded_string padded(text);
  simdjson::ondemand::parser parser;
  simdjson::ondemand::document document = parser.iterate(padded);
  if (document.type() != json_type::object) return std::string(text);
  std::string rest;
  PlantErrorList short_entries(max_error_count);
  // The end of the last extracted entry.
  std::size_t offset = 0;
  for (auto field : document.get_object()) {
    const std::string_view name = field.unescaped_key();
    auto& entries = (name == "objects" ? objects : sensors).entries;
    if ((name != "objects" && name != "sensors") || !entries.empty() ||
        field.value().type() != json_type::array) {
      continue;
    }
    for (simdjson::ondemand::value value : field.value().get_array()) {
      const std::string_view entry = simdjson::to_json_string(value);
      if (entry.size() < kShortestEntry.size() && max_error_count < SIZE_MAX) {
        short_entries.add_error({.section = std::string(name),
                                 .index = entries.size(),
                                 .value = std::string(entry),
                                 .reason = "lacks a valid name, type or kind"});
      }
      const std::size_t begin = entry.data() - padded.data();
      if (entries.empty()) rest += text.substr(offset, begin - offset);
      entries.push_back(text.substr(begin, entry.size()));
      offset = begin + entries.back().size();
    }
  }
  return rest += text.substr(offset);
}

}  // namespace twinwarp::plant

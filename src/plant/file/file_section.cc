#include "plant/file/file_section.h"

namespace twinwarp::plant {

JsonElement parse_json_text(std::string_view text, std::size_t max_depth,
                            simdjson::dom::parser& parser) {
  if (parser.max_depth() != max_depth) {
    if (const auto code = parser.allocate(text.size(), max_depth)) {
      throw simdjson::simdjson_error(code);
    }
  }
  return parser.parse(text.data(), text.size());
}

std::string extract_sections(std::string_view text, FileSection& objects,
                             FileSection& sensors) {
  using simdjson::ondemand::json_type;
  const simdjson::padded_string padded(text);
  simdjson::ondemand::parser parser;
  simdjson::ondemand::document document = parser.iterate(padded);
  if (document.type() != json_type::object) return std::string(text);
  std::string rest;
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
      const std::size_t begin = entry.data() - padded.data();
      if (entries.empty()) rest += text.substr(offset, begin - offset);
      entries.push_back(text.substr(begin, entry.size()));
      offset = begin + entries.back().size();
    }
  }
  return rest += text.substr(offset);
}

}  // namespace twinwarp::plant

#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "plant/file/field_reader.h"

// The parsed form of a whole plant file would take four times its size, so its
// two long arrays are parsed one entry at a time. The functions throw
// simdjson::simdjson_error for invalid JSON.
namespace twinwarp::plant {

inline constexpr std::size_t kMaxNestingDepth = 32;

// The result is valid until the next use of `parser`.
JsonElement parse_json_text(std::string_view text, std::size_t max_depth,
                            simdjson::dom::parser& parser);

struct FileSection {
  // The result is valid until the next call.
  JsonElement parse_entry(std::size_t index) {
    return parse_json_text(entries[index], kMaxNestingDepth - 2, parser);
  }

  // Parts of the file's text.
  std::vector<std::string_view> entries;
  simdjson::dom::parser parser;
};

// Returns `text` without the entries of its arrays "objects" and "sensors".
std::string extract_sections(std::string_view text, FileSection& objects,
                             FileSection& sensors);

}  // namespace twinwarp::plant

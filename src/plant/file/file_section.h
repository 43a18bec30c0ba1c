#pragma once

#include <cstddef>
#include <nlohmann/json_fwd.hpp>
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

// For code that compares or rewrites a file. Of a repeated field it keeps what
// FieldReader reads: the first value that is not null.
nlohmann::ordered_json parse_json_tree(std::string_view text);

struct FileSection {
  // The result is valid until the next call.
  JsonElement parse_entry(std::size_t index) {
    return parse_json_text(entries[index], kMaxNestingDepth - 2, parser);
  }

  // Parts of the file's text.
  std::vector<std::string_view> entries;
  simdjson::dom::parser parser{};
};

// Returns `text` without the entries of its arrays "objects" and "sensors".
// Throws PlantErrorList::LimitReached if `max_error_count` entries are too
// short to be valid, because each would take a hundred times its size.
std::string extract_sections(std::string_view text, FileSection& objects,
                             FileSection& sensors,
                             std::size_t max_error_count = SIZE_MAX);

}  // namespace twinwarp::plant

#pragma once

#include <simdjson.h>

#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "formats/series/field_names.h"

// Assigns roles to the members of one object of a JSON payload.
namespace twinwarp {

struct JsonMember {
  std::string key;
  simdjson::dom::element value;
  FieldRole role = FieldRole::kNone;
  // Whether the tag map or the plant knows it as a series.
  bool is_known = false;
  // Whether it comes from a nested object such as "metadata", and so is no
  // series.
  bool is_metadata = false;
};

// Returns a string's content, or any other element as JSON.
std::string convert_to_text(simdjson::dom::element element);

// Whether `key` names a list or map of values, such as "readings" or "Payload".
bool is_container_key(std::string_view key);

// Returns the members of `object`, and those of nested objects that hold
// metadata or a path of `fields`, such as "header.ts".
std::vector<JsonMember> list_json_members(
    simdjson::dom::object object, const FieldOptions& fields,
    absl::FunctionRef<bool(const std::string& key)> is_known_key);

}  // namespace twinwarp

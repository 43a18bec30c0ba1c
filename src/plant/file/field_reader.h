#pragma once

#include <simdjson.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "plant/file/plant_error_list.h"

namespace twinwarp::plant {

using JsonElement = simdjson::dom::element;

// Reads the fields of one JSON object of a plant file. A function that meets a
// mistake appends it to the error list and returns nothing, as it does for an
// optional field that is absent or null.
class FieldReader {
 public:
  // `location` gives the section and the index of the errors.
  FieldReader(JsonElement element, PlantError location, PlantErrorList& errors);
  // Reads `element`, the value of `field`, with errors for "field.subfield".
  FieldReader read_nested(std::string_view field, JsonElement element);

  // Reads the required field "name", which later errors include.
  std::string read_name();

  std::optional<JsonElement> read_element(std::string_view field);
  std::optional<std::string_view> read_string(std::string_view field);
  std::optional<bool> read_boolean(std::string_view field);
  std::optional<double> read_number(std::string_view field, double min,
                                    double max);
  std::optional<std::uint32_t> read_integer(std::string_view field,
                                            std::uint32_t min,
                                            std::uint32_t max);
  std::optional<Duration> read_duration(std::string_view field);
  // A duration, a string such as "uniform 1s 2s", or an object.
  std::optional<Distribution> read_distribution(std::string_view field);
  // Returns the index of the value in `choices`.
  std::optional<std::size_t> read_choice(
      std::string_view field, std::span<const std::string_view> choices);
  std::vector<JsonElement> read_array(std::string_view field);
  // An array of strings, or one string.
  std::vector<std::string_view> read_strings(std::string_view field);

  std::vector<std::string_view> list_fields() const;
  bool has_field(std::string_view field) const;
  // Returns has_field(field), after adding an error if it is false.
  bool require_field(std::string_view field);
  // Adds an error for each field that no call has asked for.
  void reject_unread_fields();
  void add_error(std::string_view field, std::string reason);

 private:
  struct Field {
    std::string_view name;
    JsonElement value;
    bool is_read = false;
  };

  absl::InlinedVector<Field, 16> fields_;
  absl::InlinedVector<std::string_view, 32> known_names_;
  bool is_object_ = true;
  std::string prefix_;
  // The field of the last error, whose value may be long and have many errors.
  std::optional<std::string> error_field_;
  std::string error_value_;
  PlantError location_;
  PlantErrorList& errors_;
};

}  // namespace twinwarp::plant

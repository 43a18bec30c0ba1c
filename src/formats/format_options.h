#pragma once

#include <string>

#include "formats/csv/csv_time.h"
#include "formats/series/field_names.h"
#include "formats/series/tag_map.h"

namespace twinwarp {

// What the user says about the input of a connector.
struct FormatOptions {
  TagMap tag_map;
  FieldOptions fields;
  TimeFormat time_format;
  // ".", "," or empty.
  std::string decimal_separator;
};

}  // namespace twinwarp

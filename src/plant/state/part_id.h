#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "kernel/event.h"

namespace twinwarp::plant {

// Either generated, with the text "P<origin object>-<serial number>", or an
// external tag such as a VIN. Equal IDs have equal text, and conversely.
struct PartId {
  static constexpr std::uint64_t kGeneratedFlag = std::uint64_t{1} << 63;
  static constexpr std::string_view kSyntax =
      "1 to 20 letters, digits or characters of -_.:/";

  static PartId generate_id(ObjectIndex origin, std::uint64_t serial_number) {
    return {kGeneratedFlag | origin, serial_number};
  }
  // Returns nothing unless `text` is a generated ID or follows kSyntax.
  static std::optional<PartId> parse_text(std::string_view text);

  std::string format_text() const;
  bool is_generated() const { return (high & kGeneratedFlag) != 0; }
  // These require is_generated().
  ObjectIndex get_origin() const { return static_cast<ObjectIndex>(high); }
  std::uint64_t get_serial_number() const { return low; }

  bool operator==(const PartId&) const = default;

  std::uint64_t high = 0;
  std::uint64_t low = 0;
};

}  // namespace twinwarp::plant

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace twinwarp {

// The meaning of a source's quality codes. Names such as "Good" and
// "BadTimeout" mean the same in every convention.
struct QualityCodes {
  enum class Convention : std::uint8_t {
    // Accepts only the codes on which all known conventions agree.
    kUnknown,
    kOpcDa,
    kOpcUa,
    // `good_values` are good, and all other codes are bad.
    kList,
    // For a field that may instead hold the state of a machine: only OPC's
    // names, or also OPC UA's status codes, are qualities.
    kNames,
    kNamesOrOpcUa,
  };

  // Parses "opc-da", "opc-ua" or a list of the good values, such as "0,133".
  static absl::StatusOr<QualityCodes> parse_text(std::string_view text);

  // Whether a field with these codes holds a quality if its content is `text`.
  bool is_quality(std::string_view text) const;

  Convention convention = Convention::kUnknown;
  // Results of canonicalize_name.
  std::vector<std::string> good_values;
  // Whether the field may be the quality rate of OEE.
  bool may_be_percentage = true;
  // The result of has_oee_figures. No percentage is then a certain code.
  bool is_beside_oee = false;
};

// Returns whether a name such as "Good" or "Bad_Timeout" is a good quality, or
// nothing if `text` is not such a name.
std::optional<bool> parse_quality_name(std::string_view text);

// Returns the only convention that has the code `text`, or kUnknown.
QualityCodes::Convention infer_quality_convention(std::string_view text);

// Parses a name, boolean or code. Text that is empty or no quality is good, and
// an uncertain quality is not. Fails if `codes` does not determine the meaning
// of `text`.
absl::StatusOr<bool> parse_is_good_quality(std::string_view text,
                                           const QualityCodes& codes);

}  // namespace twinwarp

#include "formats/mqtt/opc_ua_json.h"

#include <array>

#include "formats/mqtt/json_members.h"

namespace twinwarp {
namespace {

// The numeric types follow Boolean, and Double is the last of them.
constexpr std::uint64_t kBooleanType = 1;
constexpr std::uint64_t kDoubleType = 11;
constexpr std::uint64_t kStatusCodeType = 19;

bool has_member(simdjson::dom::object object, std::string_view key) {
  return object[key].error() == simdjson::SUCCESS;
}

}  // namespace

bool is_opc_ua_control_message(simdjson::dom::object object) {
  constexpr auto kDataTypes = std::to_array<std::string_view>(
      {"ua-data", "ua-keyframe", "ua-deltaframe", "ua-event"});
  std::string_view type;
  return object["MessageType"].get(type) == simdjson::SUCCESS &&
         type.starts_with("ua-") && !contains_name(kDataTypes, type);
}

std::optional<std::string> find_opc_ua_status(simdjson::dom::element element) {
  simdjson::dom::object object;
  if (element.get(object) != simdjson::SUCCESS) return std::nullopt;
  // A good code is omitted.
  if (object.size() == 0) return "Good";
  std::optional<std::string> status;
  for (const auto [key, value] : object) {
    const std::string name = canonicalize_name(key);
    const bool is_code = name == "code" || name == "value";
    if (!is_code && name != "symbol" && name != "name") continue;
    std::string text = convert_to_text(value);
    const std::optional<bool> is_good = parse_quality_name(text);
    if (is_good == false) return text;
    if (is_code || (!status && (is_good || name == "symbol")))
      status = std::move(text);
  }
  return status;
}

std::optional<OpcUaVariant> parse_opc_ua_variant(simdjson::dom::object object) {
  // The non-reversible encoding omits the type of a status code.
  if (object.size() == 2 && has_member(object, "Code") &&
      has_member(object, "Symbol")) {
    return OpcUaVariant{.is_bad = true};
  }
  const bool has_body = has_member(object, "Body");
  // "Type" is too common a name to identify a Variant among other members.
  const auto type_member =
      object[has_body || (object.size() == 1 && has_member(object, "Type"))
                 ? "Type"
                 : "UaType"];
  std::uint64_t type = 0;
  if (std::string_view name;
      has_body && type_member.get(name) == simdjson::SUCCESS) {
    return OpcUaVariant{.is_bad = name == "StatusCode"};
  }
  if (type_member.get(type) != simdjson::SUCCESS) return std::nullopt;
  OpcUaVariant variant{type == kStatusCodeType, Value::from_bad_quality()};
  if (type == kBooleanType) {
    variant.default_value = Value::from_boolean(false);
  } else if (type > kBooleanType && type <= kDoubleType) {
    variant.default_value = Value::from_number(0);
  }
  return variant;
}

}  // namespace twinwarp

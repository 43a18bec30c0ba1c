#pragma once

#include <simdjson.h>

#include <optional>
#include <string>

#include "kernel/reading.h"

// The JSON encodings of OPC UA 1.04 and 1.05, and that of node-opcua's objects.
namespace twinwarp {

// Whether `object` is a PubSub message without values, such as a keep-alive.
bool is_opc_ua_control_message(simdjson::dom::object object);

// Returns the code or name in a status object such as {"Code": N, "Symbol": S}.
std::optional<std::string> find_opc_ua_status(simdjson::dom::element element);

// What the built-in type of a Variant says about its value.
struct OpcUaVariant {
  // Whether it has a status code in place of a value.
  bool is_bad = false;
  // What it means if the value is omitted.
  std::optional<Value> default_value;
};

// Returns nothing if `object` is not a Variant.
std::optional<OpcUaVariant> parse_opc_ua_variant(simdjson::dom::object object);

}  // namespace twinwarp

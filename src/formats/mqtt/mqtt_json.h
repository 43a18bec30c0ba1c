#pragma once

#include <optional>

#include "formats/batch_builder.h"
#include "formats/format_options.h"
#include "formats/mqtt/mqtt_message.h"

namespace twinwarp {

// Adds the values of a JSON or plain-text payload to `builder`; docs/mqtt.md
// has the rules. A numeric time without a unit in `options` has the unit that
// its magnitude suggests. A value without a time gets `default_time`, and is
// refused if that is absent.
void decode_json_message(const MqttMessage& message,
                         const FormatOptions& options,
                         std::optional<Time> default_time,
                         BatchBuilder& builder);

}  // namespace twinwarp

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "api/ingest/admission.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// Parses the body of POST /v1/readings. An invalid reading becomes a refusal;
// any other error fails the request. The refusals' messages beyond a total of
// `max_message_bytes` are omitted. Thread-safe.
absl::StatusOr<IngestRequest> parse_readings_request(
    const std::string& body, const plant::PlantDefinition& plant,
    std::size_t max_message_bytes = SIZE_MAX);

// Returns the field `source` from a short fragment of such a body, or an empty
// string if the fragment lacks it.
std::string find_source_name(std::string_view body_fragment);

}  // namespace twinwarp

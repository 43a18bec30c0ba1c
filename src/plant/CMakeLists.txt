twinwarp_add_layer(plant DEPENDS
  ${METIS_LIBRARY}
  absl::flat_hash_map
  absl::strings
  absl::time
  fmt::fmt
  nlohmann_json::nlohmann_json
  simdjson::simdjson
  twinwarp_kernel
)

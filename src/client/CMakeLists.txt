twinwarp_add_layer(client DEPENDS
  nlohmann_json::nlohmann_json
  simdjson::simdjson
  twinwarp_kernel
)

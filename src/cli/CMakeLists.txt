twinwarp_add_layer(cli DEPENDS
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  twinwarp_base
  twinwarp_connectors
  twinwarp_phold
  twinwarp_scenario
  twinwarp_transport
  twinwarp_node
)
add_executable(twinwarp twinwarp_main.cc)
target_link_libraries(twinwarp PRIVATE twinwarp_cli)

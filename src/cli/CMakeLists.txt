twinwarp_add_layer(cli DEPENDS
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  twinwarp_base
  twinwarp_loadgen
  twinwarp_plant_import
  twinwarp_phold
  twinwarp_scenario
  twinwarp_transport
  twinwarp_node
)
add_executable(twinwarp twinwarp_main.cc)
target_link_libraries(twinwarp PRIVATE twinwarp_cli)

if(TWINWARP_BUILD_TESTS)
  add_executable(twinwarp_next twinwarp_main.cc next_wire_version_main.cc)
  target_link_libraries(twinwarp_next PRIVATE twinwarp_cli)
  add_executable(twinwarp_next_model twinwarp_main.cc next_wire_version_main.cc
                                     next_model_version_main.cc)
  target_link_libraries(twinwarp_next_model PRIVATE twinwarp_cli)
endif()

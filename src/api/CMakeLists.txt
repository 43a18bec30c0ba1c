find_package(prometheus-cpp REQUIRED)
twinwarp_add_layer(api DEPENDS
  prometheus-cpp::core
  twinwarp_connectors
  twinwarp_plant
  twinwarp_scenario
  twinwarp_twin
)

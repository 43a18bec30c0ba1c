twinwarp_add_layer(scenario DEPENDS
  Boost::headers
  Threads::Threads
  spdlog::spdlog
  twinwarp_plant
  twinwarp_twin
)

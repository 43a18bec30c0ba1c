twinwarp_add_layer(simulator DEPENDS twinwarp_scenario)
add_executable(twinwarp_simulator_main simulator_main.cc)
set_target_properties(twinwarp_simulator_main PROPERTIES
                      OUTPUT_NAME twinwarp_simulator)
target_link_libraries(twinwarp_simulator_main PRIVATE
                      CLI11::CLI11 twinwarp_simulator)

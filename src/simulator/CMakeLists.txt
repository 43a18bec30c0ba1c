twinwarp_add_layer(simulator DEPENDS twinwarp_scenario TEST_COST 100)
add_executable(twinwarp_simulator_main simulator_main.cc)
set_target_properties(twinwarp_simulator_main PROPERTIES
                      OUTPUT_NAME twinwarp_simulator)
target_link_libraries(twinwarp_simulator_main PRIVATE
                      CLI11::CLI11 twinwarp_simulator)
if(NOT TWINWARP_SANITIZE)
  target_link_libraries(twinwarp_simulator_main PRIVATE tcmalloc_minimal)
endif()

if(TWINWARP_BUILD_TESTS)
  # 2,000 fixed seeds, in groups so that CTest runs them in parallel.
  set(group_size 100)
  if(TWINWARP_SANITIZE)
    set(group_size 10)
  endif()
  foreach(first_seed RANGE 0 1900 100)
    add_test(NAME simulator.seeds_from_${first_seed}
             COMMAND twinwarp_simulator_main --seed ${first_seed}
                     --count ${group_size})
    set_tests_properties(simulator.seeds_from_${first_seed}
                         PROPERTIES LABELS simulator COST 100)
  endforeach()
  math(EXPR zone_seed_count "${group_size} / 2")
  add_test(NAME simulator.zone_seeds
           COMMAND twinwarp_simulator_main --zones --count ${zone_seed_count})
  set_tests_properties(simulator.zone_seeds PROPERTIES LABELS simulator COST 100)
endif()

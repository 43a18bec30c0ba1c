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
    set(seed_count ${group_size})
    # Seed 1399 is the expected failure below.
    if(first_seed EQUAL 1300 AND NOT TWINWARP_SANITIZE)
      set(seed_count 99)
    endif()
    add_test(NAME simulator.seeds_from_${first_seed}
             COMMAND twinwarp_simulator_main --seed ${first_seed}
                     --count ${seed_count})
    set_tests_properties(simulator.seeds_from_${first_seed}
                         PROPERTIES LABELS simulator)
  endforeach()
  # For an open bug. Any change of timing changes a seed's run, so it may also
  # pass, but not fail with another message than `pattern`.
  function(add_expected_failure seed pattern)
    set(name simulator.expected_failure_of_seed_${seed})
    add_test(NAME ${name} COMMAND twinwarp_simulator_main --seed ${seed})
    set_tests_properties(
      ${name} PROPERTIES LABELS simulator PASS_REGULAR_EXPRESSION
                         "${pattern};passed=1 failed=0")
  endfunction()
  if(NOT TWINWARP_SANITIZE)
    # See journal/bugs/refused_reading_holds_commit.md.
    add_expected_failure(
      1399 "without any fault, the commit lag exceeded 2s.*memory_budget")
  endif()
  math(EXPR zone_seed_count "${group_size} / 2")
  add_test(NAME simulator.zone_seeds
           COMMAND twinwarp_simulator_main --zones --count ${zone_seed_count})
  set_tests_properties(simulator.zone_seeds PROPERTIES LABELS simulator)
endif()

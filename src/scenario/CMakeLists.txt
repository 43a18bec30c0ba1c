twinwarp_add_layer(scenario DEPENDS
  Boost::headers
  Threads::Threads
  spdlog::spdlog
  twinwarp_plant
  twinwarp_twin
)

if(TWINWARP_BUILD_TESTS)
  target_compile_definitions(scenario_test PRIVATE
    TWINWARP_EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
  add_executable(run_benchmark EXCLUDE_FROM_ALL run/run_benchmark_main.cc)
  target_link_libraries(run_benchmark PRIVATE twinwarp_scenario)
  add_executable(time_warp_benchmark EXCLUDE_FROM_ALL
    run/time_warp_benchmark_main.cc)
  target_link_libraries(time_warp_benchmark PRIVATE
    twinwarp_scenario tcmalloc_minimal)
endif()

# The event handler is one translation unit, so that its rules can be
# instantiated for each Profile and inlined. See journal/plant-handler-speed.md.
set_source_files_properties(
  resources/availability.cc flow/flow.cc flow/jobs.cc handler/plant_model.cc
  flow/routing.cc
  PROPERTIES UNITY_GROUP handler)

# Boost.Graph hides the overloads of get() that boost::disjoint_sets needs.
set_source_files_properties(definition/flow_graph.cc file/exit_marks.cc
  PROPERTIES UNITY_GROUP boost_graph)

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

# Packing fields into vector registers only adds instructions to the handler.
target_compile_options(twinwarp_plant PRIVATE -fno-tree-slp-vectorize)
# gnu::flatten does not inline the clones that these passes of GCC 12 create.
target_compile_options(twinwarp_plant PRIVATE
  "$<$<CXX_COMPILER_ID:GNU>:-fno-ipa-sra;-fno-ipa-cp;-fno-partial-inlining>")

if(TWINWARP_BUILD_TESTS)
  add_executable(twinwarp_bottleneck_benchmark kpi/bottleneck_benchmark_main.cc)
  target_link_libraries(twinwarp_bottleneck_benchmark PRIVATE twinwarp_plant)
  foreach(target plant_test twinwarp_bottleneck_benchmark)
    target_compile_definitions(${target} PRIVATE
      TWINWARP_EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
  endforeach()
endif()

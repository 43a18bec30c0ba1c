twinwarp_add_layer(loadgen DEPENDS twinwarp_connectors)
if(TARGET loadgen_test)
  target_compile_definitions(loadgen_test PRIVATE
    TWINWARP_EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
endif()

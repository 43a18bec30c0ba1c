# See model_version.h.
set_property(SOURCE model_version.cc PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
twinwarp_add_layer(model DEPENDS twinwarp_history twinwarp_plant)

if(TWINWARP_BUILD_TESTS)
  target_compile_definitions(model_test PRIVATE
    TWINWARP_EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
endif()

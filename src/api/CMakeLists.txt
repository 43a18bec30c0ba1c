find_package(prometheus-cpp REQUIRED)
set_property(SOURCE static_routes.cc PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
twinwarp_add_layer(api DEPENDS
  prometheus-cpp::core
  twinwarp_formats
  twinwarp_http
  twinwarp_late_archive
  twinwarp_plant
  twinwarp_scenario
  twinwarp_table
  twinwarp_twin
)

set(embedded_files
  ${PROJECT_SOURCE_DIR}/docs/openapi.json
  ${PROJECT_SOURCE_DIR}/web/index.html
  ${PROJECT_BINARY_DIR}/web/dashboard.css
  ${PROJECT_BINARY_DIR}/web/dashboard.js)
set_property(SOURCE static_routes.cc PROPERTY OBJECT_DEPENDS ${embedded_files})
set_property(SOURCE static_routes.cc PROPERTY COMPILE_DEFINITIONS
  TWINWARP_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
  TWINWARP_BINARY_DIR="${PROJECT_BINARY_DIR}")
add_dependencies(twinwarp_api dashboard)

if(TWINWARP_BUILD_TESTS)
  target_compile_definitions(api_test PRIVATE
    TWINWARP_EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
endif()

# Only these include the headers of the protocol layers, which change often.
set_property(SOURCE node_incarnation.cc node_process.cc operator_routes.cc
                    restore.cc
             PROPERTY UNITY_GROUP protocol)
# See wire_version.h.
set_property(SOURCE wire_version.cc PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
twinwarp_add_layer(node DEPENDS
  twinwarp_api twinwarp_client twinwarp_plant twinwarp_scenario twinwarp_twin
  nlohmann_json::nlohmann_json OpenSSL::Crypto)
target_compile_definitions(twinwarp_node
  PUBLIC TWINWARP_VERSION="${PROJECT_VERSION}")

# Replaces malloc in the program; see journal/ingest-cost.md. The sanitizers
# have their own allocators.
if(NOT TWINWARP_SANITIZE)
  find_library(TCMALLOC_LIBRARY tcmalloc_minimal REQUIRED)
  target_link_libraries(twinwarp_node PUBLIC ${TCMALLOC_LIBRARY})
  target_compile_definitions(twinwarp_node PRIVATE TWINWARP_USES_TCMALLOC)
endif()

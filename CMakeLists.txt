cmake_minimum_required(VERSION 3.25)
project(twinwarp VERSION 0.6.0 LANGUAGES C CXX)

option(TWINWARP_BUILD_TESTS "Build the tests" ON)
option(TWINWARP_UNITY_BUILD "Compile each directory as one translation unit" ON)
option(TWINWARP_FUZZ "Link the libFuzzer targets; requires Clang" OFF)
set(TWINWARP_SANITIZE "" CACHE STRING
    "Value of -fsanitize, such as address,undefined or thread")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/unity.cmake)
include(cmake/layer.cmake)

add_subdirectory(web)

# Lowest layer first. A layer may depend only on layers listed before it.
foreach(layer
    base kernel phold plant storage transport rpc history model flow cluster
    consensus placement membership clock sources commit control
    replication ingest query twin late_archive table scenario
    client formats plant_import connectors loadgen
    http api node scripted simulator cli)
  add_subdirectory(src/${layer})
endforeach()

if(TWINWARP_BUILD_TESTS AND NOT TWINWARP_SANITIZE)
  add_subdirectory(spec)
endif()

include(cmake/package.cmake)

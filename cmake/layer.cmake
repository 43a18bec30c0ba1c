# twinwarp_add_layer(NAME [DEPENDS ...] [TEST_DEPENDS ...] [TEST_COST NUMBER])
#
# Builds the *.cc files below the current directory, and its *.proto files, into
# twinwarp_NAME, and the *_test.cc files into the executable NAME_test. Files
# named *_main.cc are left to the caller. Each *_fuzzer.cc is a libFuzzer target
# that is linked only under TWINWARP_FUZZ; see tools/fuzz. CTest starts the tests
# with the highest TEST_COST first.
function(twinwarp_add_layer name)
  cmake_parse_arguments(LAYER "" "TEST_COST" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE headers CONFIGURE_DEPENDS *.h)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
  file(GLOB_RECURSE fuzzers CONFIGURE_DEPENDS *_fuzzer.cc)
  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "_(test|main|fuzzer)\\.cc$")

  set(generated_root ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_root})
  foreach(proto ${protos})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${proto})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_root}/${stem})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src
              --cpp_out ${generated_root} ${proto}
      DEPENDS ${proto})
    list(APPEND generated_files ${stem}.cc ${stem}.h)
  endforeach()

  add_library(twinwarp_${name} STATIC ${generated_files} ${headers})
  twinwarp_add_unity_sources(twinwarp_${name} ${sources})
  set_target_properties(twinwarp_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(twinwarp_${name}
    PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_include_directories(twinwarp_${name}
    SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_root}>)
  target_link_libraries(twinwarp_${name} PUBLIC ${LAYER_DEPENDS})
  if(protos)
    target_link_libraries(twinwarp_${name} PUBLIC protobuf::libprotobuf)
    # In the library's own target, protoc and so every compiler run would wait
    # until the lower layers are archived.
    add_custom_target(twinwarp_${name}_protos DEPENDS ${generated_files})
    add_dependencies(twinwarp_${name} twinwarp_${name}_protos)
  endif()

  foreach(source ${fuzzers})
    cmake_path(GET source STEM fuzzer)
    if(TWINWARP_FUZZ)
      add_executable(${fuzzer} ${source})
      target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    else()
      add_library(${fuzzer} OBJECT ${source})
      target_compile_options(${fuzzer} PRIVATE -O0 -g0)
    endif()
    target_link_libraries(${fuzzer} PRIVATE twinwarp_${name})
  endforeach()

  if(TWINWARP_BUILD_TESTS AND tests)
    add_executable(${name}_test)
    twinwarp_add_unity_sources(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE
      twinwarp_${name} ${LAYER_TEST_DEPENDS} GTest::gmock GTest::gtest_main)
    set(properties LABELS ${name})
    if(LAYER_TEST_COST)
      list(APPEND properties COST ${LAYER_TEST_COST})
    endif()
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 60 PROPERTIES ${properties})
  endif()
endfunction()

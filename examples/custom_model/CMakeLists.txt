# Builds outside the twinwarp tree, against the installed library:
#   cmake -S . -B build && cmake --build build && build/token_ring
cmake_minimum_required(VERSION 3.25)
project(token_ring LANGUAGES CXX)

find_package(twinwarp REQUIRED)
add_executable(token_ring token_ring_main.cc)
target_link_libraries(token_ring PRIVATE twinwarp::kernel)

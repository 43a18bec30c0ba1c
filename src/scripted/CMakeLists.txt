if(TWINWARP_BUILD_TESTS)
  twinwarp_add_layer(scripted DEPENDS twinwarp_late_archive twinwarp_table)
endif()

find_library(CSV_LIBRARY csv REQUIRED)
pkg_check_modules(mosquitto REQUIRED IMPORTED_TARGET libmosquitto)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)

twinwarp_add_layer(connectors DEPENDS
  ${CSV_LIBRARY}
  PkgConfig::mosquitto
  PkgConfig::re2
  twinwarp_client
  twinwarp_history
  twinwarp_plant
)

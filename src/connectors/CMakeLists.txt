pkg_check_modules(mosquitto REQUIRED IMPORTED_TARGET libmosquitto)

twinwarp_add_layer(connectors DEPENDS
  OpenSSL::SSL
  PkgConfig::mosquitto
  ZLIB::ZLIB
  twinwarp_cluster
  twinwarp_formats
  twinwarp_ingest
  twinwarp_query
)

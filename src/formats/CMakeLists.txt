find_library(CSV_LIBRARY csv REQUIRED)
pkg_check_modules(re2 REQUIRED IMPORTED_TARGET re2)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET libutf8proc)

twinwarp_add_layer(formats DEPENDS
  ${CSV_LIBRARY}
  PkgConfig::re2
  PkgConfig::utf8proc
  ZLIB::ZLIB
  twinwarp_client
  twinwarp_plant
)

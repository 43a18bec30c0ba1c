twinwarp_add_layer(history DEPENDS twinwarp_kernel twinwarp_storage PkgConfig::zstd)

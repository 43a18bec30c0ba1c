twinwarp_add_layer(history DEPENDS
  Boost::headers twinwarp_kernel twinwarp_storage)

twinwarp_add_layer(flow DEPENDS twinwarp_base)

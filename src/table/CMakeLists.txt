twinwarp_add_layer(table DEPENDS twinwarp_twin)

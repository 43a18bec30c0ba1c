twinwarp_add_layer(transport DEPENDS twinwarp_base Boost::headers OpenSSL::SSL)

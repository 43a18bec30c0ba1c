# Beast takes as long to compile as all other sources of the layer.
set_property(SOURCE handshake_queue.cc http_connection.cc http_server.cc
             PROPERTY UNITY_GROUP beast)
twinwarp_add_layer(http DEPENDS twinwarp_client twinwarp_flow)

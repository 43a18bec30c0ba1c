twinwarp_add_layer(storage DEPENDS twinwarp_base ${ROCKSDB_LIBRARY})

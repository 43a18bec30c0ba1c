twinwarp_add_layer(base DEPENDS
  absl::btree absl::flat_hash_map absl::flat_hash_set absl::function_ref
  absl::status absl::statusor absl::strings absl::time fmt::fmt
  PkgConfig::zstd spdlog::spdlog Threads::Threads)
